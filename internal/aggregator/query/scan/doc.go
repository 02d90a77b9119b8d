// Package scan computes the rows of one query. It starts no goroutine and knows no other node. The steps are:
//
//  1. Planner.ResolveQuery validates a query, and divides it into a spec for every node and a
//     Presentation for the coordinator.
//  2. Planner.GetPlan derives from the spec which sums to read, and the accumulator that each one goes to.
//  3. GroupPlans joins the plans that read the same rows, Group.ListTasks divides their reads, and each Scanner adds
//     some tasks to Tables of its own.
//  4. Table.Merge combines the tables. EncodeTable and DecodeTable carry one between nodes.
//  5. BuildResult computes the columns of the merged table, and orders its rows.
package scan
