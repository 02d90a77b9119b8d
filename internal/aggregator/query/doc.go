// Package query answers analysts' queries. A Coordinator validates a batch of queries, has one replica of each selected
// shard sum one snapshot, and merges the sums into rows, versions and coverage. docs/reference/queries.md defines the
// semantics.
//
// This package has the coordination, and three packages below it have the computation:
//
//   - layout derives tables from the catalog, and selects a query's stores and days.
//   - scan plans a query, adds one node's sums to a table, and turns the merged tables into rows.
//   - coverage finds what a result lacks, from the status of each shard.
//
// A batch runs through these files:
//
//	coordinator.go, batch.go, dependent.go    plan the queries, and run up to three rounds
//	execution.go, router.go, gather.go        assign a round's shards to replicas, hedge, and merge the outcomes
//	peer.go, peer_server.go                   carry an assignment to another node
//	local.go, snapshots.go, schedule.go       pass the read barrier, take snapshots, and run the scan's tasks
//	early_scan.go                             overlap the scan with the barrier
//	chain_statuses.go, store_lists.go         supply the inputs of coverage
//	versions.go                               list each store's version
//
// maintenance.go keeps the sums current, apart from any query, and presets.go tells it which comparisons are usual.
package query
