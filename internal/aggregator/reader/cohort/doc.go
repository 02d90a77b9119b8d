// Package cohort is the reader.Part that holds the sums of the whole chain for each cohort of stores, over the
// dashboard's presets. docs/internals/sums.md describes it. For every source, cohort and day, in every View:
//
//	sum over the shards' cuts = packed sums of the generation + changes of the frames + the layer of the chain's time
//
// No term depends on the number of shards or replica groups.
//
//	shape.go, membership.go   the sources, days and cohorts of a generation
//	catalog.go                the digests that tie sums to a catalog
//	seal.go, section.go       the sealer's changes between two cuts
//	view.go, changed_sums.go  following the frames
//	read.go                   what a View serves, and reading it
//	load.go, packing.go       loading a new generation
//	build.go, peer_copy.go    its sums: from a replica's shards, or from another reader's view
//	patches.go                what a new shard or an edit of its stores changes without a cut
//	layers.go                 what the chain's time changes for closed stores
package cohort
