package uplink

// An announcement or a partial version keeps days that the gateway does not send, and outranks every earlier version.
// Built on a replica that lags, is rebuilding or is damaged, it would make the intact replicas delete acked days. No
// replica can tell that it lags, so the gateway checks. See journal/decisions/base-of-reserved-versions.md.

import (
	"errors"

	"github.com/storesum/storesum/internal/wire"
)

// errReplicaMayLag makes the gateway claim a new epoch, whose grant comes from a replica with the majority's state.
var errReplicaMayLag = errors.New("the replica lacks the last pushed version, which a majority may have")

// baseState is the newest state that a majority may hold: that of the grant, or of the last push that was not rejected.
type baseState struct {
	// summary is nil if the majority has no state. previous replaces it if the outstanding push is rejected.
	summary, previous *wire.Summary
}

// recordPush counts summary as saved until a rejection, since its ack can be lost.
func (b *baseState) recordPush(summary *wire.Summary) { b.summary, b.previous = summary, b.summary }

// recordRepeat notes that the outstanding push is sent again, so that its rejection says nothing of the first attempt.
func (b *baseState) recordRepeat() { b.previous = b.summary }

func (b *baseState) recordRejection() { b.summary = b.previous }

// hasManifest reports whether a version may build on manifest. Without a state there is no acked day to lose, and
// manifest can list days that damage has left without a summary.
func (b *baseState) hasManifest(manifest *wire.Manifest) bool {
	return b.summary.GetVersion() == 0 || b.summary.Digest == sumDigests(manifest)
}

func sumDigests(manifest *wire.Manifest) (sum uint64) {
	for _, digest := range manifest.GetDigests() {
		sum += digest
	}
	return sum
}
