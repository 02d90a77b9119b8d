// Package query answers analysts' queries. A Coordinator validates a batch of queries, confirms one cut of each
// selected shard, and takes the sums at those cuts from this node's reader or else from their owners. It turns them
// into rows, versions and coverage. docs/reference/queries.md defines the semantics.
//
// This package has the coordination, and three packages below it have the computation:
//
//   - layout derives tables from the catalog, and selects a query's stores and days.
//   - scan plans a query, adds sums to a table, and turns the merged tables into rows.
//   - coverage finds what a result lacks, from the status of each shard.
//
// A batch runs through these files:
//
//	coordinator.go, batch.go, dependent.go  plan the queries, and run up to two rounds
//	cuts.go, confirmation.go, tag.go        confirm the cuts, and decide whether the answer has changed
//	round.go, parts.go, retained_stores.go  take from the reader's Parts the sums that they have
//	execution.go, router.go, gather.go      assign the rest to replicas, hedge, and merge the outcomes
//	peer.go, peer_server.go                 carry an assignment to another node
//	local.go, schedule.go, left_out.go      find the cuts on a replica, and run the scan's tasks
//	store_lists.go, versions.go             add coverage and each store's version
//
// maintenance.go keeps the sums current, apart from any query, and presets.go tells it which comparisons are usual.
package query
