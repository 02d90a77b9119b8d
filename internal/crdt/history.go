package crdt

import (
	"slices"

	"github.com/storesum/storesum/internal/wire"
)

// A gateway that starts on an empty or old disk against empty replicas reuses epochs and versions. Its heads can
// therefore pass those of a backup from which its states do not descend.

// IsOtherHistory reports whether live, whose version is higher, cannot descend from saved. Within one history the epoch
// never falls, and the start of the recording never rises.
func IsOtherHistory(saved, live *wire.Summary) bool {
	since := saved.GetRecordingSince()
	return live.GetEpoch() < saved.GetEpoch() ||
		since != 0 && (live.GetRecordingSince() == 0 || live.GetRecordingSince() > since)
}

// DeletesDay reports whether delta, the reply to manifest, empties one of its days. A store is asked by manifest once
// its changes have failed to continue the saved state, so that day is on a branch that an old disk never had.
func DeletesDay(delta *wire.Delta, manifest *wire.Manifest) bool {
	return slices.ContainsFunc(delta.Blocks, func(block *wire.Block) bool {
		return block.Replace && len(block.Cells) == 0 && slices.Contains(manifest.GetDays(), block.Day)
	})
}

// AddsDay reports whether delta, the reply to manifest, has cells for a day that manifest lacks.
func AddsDay(delta *wire.Delta, manifest *wire.Manifest) bool {
	return slices.ContainsFunc(delta.Blocks, func(block *wire.Block) bool {
		return len(block.Cells) != 0 && !slices.Contains(manifest.GetDays(), block.Day)
	})
}
