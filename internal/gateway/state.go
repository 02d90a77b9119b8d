package gateway

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/txlog"
)

const stateVersion = 11

// checkpointState is the part of a checkpoint that the transactions after it bring up to date.
type checkpointState struct {
	// Version is stateVersion, or lower in a directory that is not yet upgraded. Version 1 wrote 0.
	Version int    `json:"version"`
	ChainID string `json:"chain_id"`
	StoreID string `json:"store_id"`
	// Log runs from the first retained record to the first record that the checkpoint does not reflect.
	Log txlog.Range `json:"log"`
	// LostRanges is the log damage that has been handled.
	LostRanges []txlog.Range `json:"lost_ranges,omitempty"`
	// IsRebuilding is set from the start of --rebuild until the log has been recorded again.
	IsRebuilding bool `json:"is_rebuilding,omitempty"`
	// IsRefolded is set from the start of a rebuild until the next claim.
	IsRefolded bool `json:"is_refolded,omitempty"`
	// DroppedDays have lost their cells to damage, and no restore has followed.
	DroppedDays daySet `json:"dropped_days,omitempty"`
	// DroppedGaps are the damaged_log gaps that have no cause but DroppedDays or a rebuild, so that a restore ends them.
	DroppedGaps daySet `json:"dropped_gaps,omitempty"`

	Recorded cell.Values `json:"recorded"`
	// Magnitude is the sum of Record.GetMagnitude.
	Magnitude int64 `json:"magnitude"`
	// LatestTime is the latest transaction time, in Unix seconds.
	LatestTime int64 `json:"latest_time"`
	// Deleted sums the transactions whose raw data is gone. None is later than DeletedThrough, in Unix seconds.
	Deleted        dailyTotals `json:"deleted,omitempty"`
	DeletedThrough int64       `json:"deleted_through,omitempty"`
	// Digests has the digest of each version from the acked one on, as one entry per change.
	Digests    []versionDigest `json:"digests,omitempty"`
	Recovery   recovery        `json:"recovery,omitzero"`
	Quarantine *quarantine     `json:"quarantine,omitempty"`
	// Privacy has the settings under which the buffer was saved. A start can bring stricter ones.
	Privacy *chain.Privacy `json:"privacy,omitempty"`
	// Unsent is valid only as far as getUnsentReleases returns it.
	Unsent *unsentReleases `json:"unsent,omitempty"`
	// CalendarDigest is that of the last calendar and time zone rules against which the log was checked.
	CalendarDigest uint64    `json:"calendar_digest,omitempty"`
	Lanes          laneState `json:"lanes,omitzero"`
	coverageState
	caveatState

	// Epoch is the last one in which this disk was the store's writer, or 0 if that is not known.
	Epoch uint64 `json:"epoch,omitempty"`
	// FirstUnsent is the first version that was created after a start and before any claim since, or 0. Another copy of
	// the disk may have sent other content under that number and the later ones.
	FirstUnsent uint64 `json:"first_unsent,omitempty"`
	// UnverifiedSince is the start, in Unix seconds, of the first restart since the last claim.
	UnverifiedSince int64 `json:"unverified_since,omitempty"`
	// UnverifiedLogEnd is the end of the log at the first start since the last claim, or nil.
	UnverifiedLogEnd *txlog.Position `json:"unverified_log_end,omitempty"`
	// AdoptedVersion is the last central version that a restore adopted. The cells descend from it and its ancestors.
	AdoptedVersion uint64 `json:"adopted_version,omitempty"`
	// HasSeenCentralLoss is set from a claim at aggregators that have lost every acked version until the next restore.
	HasSeenCentralLoss bool `json:"has_seen_central_loss,omitempty"`
	// Writers has an entry for each of the latest claims, or none if it is not known which processes have sent versions.
	Writers []writerRange `json:"writers,omitempty"`

	ShopperKey         []byte `json:"shopper_key,omitempty"`
	PreviousShopperKey []byte `json:"previous_shopper_key,omitempty"`
}

type versionDigest struct {
	First  uint64 `json:"first"`
	Last   uint64 `json:"last"` // For the newest entry, the current version counts instead.
	Digest uint64 `json:"digest"`
}
