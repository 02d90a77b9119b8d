// Package scan computes the rows of one query. It starts no goroutine and knows no other node. Sums stay in columns,
// in pooled memory, from their source to the result. The steps, with their files:
//
//  1. Planner.ResolveQuery validates a query, and divides it into a spec for every node and a Presentation for the
//     coordinator (resolve.go, columns.go). Its measures are those that the catalog defines (measures.go).
//  2. Planner.GetPlan derives from the spec which sums to read, and the column that each one goes to (plan.go,
//     products.go, time_keys.go). GroupPlans joins the plans that read the same rows.
//  3. A Scanner adds each side of a Source to a Table for each plan (scanner.go, weeks.go, table_writer.go). A Source
//     is the reader's cohorts (cohorts.go), its store image (image_sums.go, image_source.go), or this node's shards
//     (shard_source.go), whose reads Group.ListTasks divides (tasks.go). The top stores are read by their sort keys
//     (ranking.go, sort_keys.go, candidates.go).
//  4. Table.Merge combines the tables. Table.PruneRecords, EncodeTable and DecodeTable carry one between nodes.
//  5. BuildResult lists and orders the rows (rows.go, order.go), and computes their columns (evaluator.go, evaluate.go)
//     under the doubts of coverage (row_doubts.go, caveats.go, unbounded.go), into a Workspace.
package scan
