// Package image keeps the store image: every store's sums over all products, on every node. docs/internals/image.md
// describes it.
//
// Each shard has running totals by day (totals.go, column.go), the hours of some days (hours.go), and the summaries
// from which sums.PairingState derives its comparisons under this node's catalog. A frame's section has the changes of
// a cut (section.go). They are added in place (shard.go), and a read at an earlier cut subtracts them again (read.go).
// Maintain loads a shard, and the hours that the presets need, from its replicas (maintain.go, load.go).
package image
