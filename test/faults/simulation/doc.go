// Package simulation runs the replication protocol, the aggregators' storage and a gateway in one goroutine, on a
// simulated clock, network and file system. A seed reproduces a run. See docs/internals/promises.md.
package simulation
