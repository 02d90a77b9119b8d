package coverage

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/internal/wire/querypb"
)

var errMalformedStatus = errors.New("malformed shard status")

// DecodeStatus decodes a peer's status of shard. known is nil, or the status that the request named.
func DecodeStatus(
	l *layout.Layout, shard chain.ShardCode, encoded, encodedGaps []byte, known *Status,
) (*Status, error) {
	message, gaps, storeCount := &querypb.ShardStatus{}, &querypb.GapList{}, len(l.Shards[shard].Stores)
	if err := errors.Join(proto.Unmarshal(encoded, message), proto.Unmarshal(encodedGaps, gaps)); err != nil {
		return nil, err
	}
	fingerprint := computeFingerprint(encoded)
	status := &Status{ShardStatus: message, GetEncoding: func() ([]byte, uint64) { return encoded, fingerprint }}
	hasValidIndexes := func(entries []int32, width int) bool {
		var previousIndex int32
		for entry := range slices.Chunk(entries, width) {
			if len(entry) != width || entry[0] < previousIndex || int(entry[0]) >= storeCount {
				return false
			}
			previousIndex = entry[0]
		}
		return true
	}
	isValid := len(message.Versions) == storeCount && len(message.ReleasedThrough) == storeCount &&
		len(message.FirstDays) == storeCount &&
		hasValidIndexes(message.Withholding, withholdingWidth) && hasValidIndexes(gaps.Entries, gapWidth) &&
		hasValidIndexes(gaps.Caveats, caveatWidth) &&
		hasValidIndexes(message.PendingReturns, 1) && hasValidIndexes(message.UndatedReturns, 1)
	if !isValid {
		return nil, errMalformedStatus
	}
	if len(encodedGaps) > 0 {
		status.gaps = newEncodedGapList(gaps.Entries, gaps.Caveats, encodedGaps)
		status.gaps.encoded = nil // Only a local status is sent on.
	} else if known != nil && message.GapFingerprint != 0 {
		status.gaps = known.gaps
	}
	if message.GapFingerprint != status.gaps.fingerprint {
		return nil, errMalformedStatus
	}
	indexStatus(l, shard, status)
	return status, nil
}

// GetEncodedGaps returns the encoded querypb.GapList of a local status.
func (s *Status) GetEncodedGaps() []byte { return s.gaps.encoded }

// HashStores is GetFingerprint for a part of the shard's stores.
func (s *Status) HashStores(storeIndexes model.StoreSet) uint64 {
	input := make([]byte, 0, binary.MaxVarintLen64*storeIndexes.Count())
	for index := range storeIndexes.IterateCodes() {
		input = binary.AppendUvarint(input, s.Versions[index])
	}
	// A conflict adds a gap without a new version.
	for gap := range slices.Chunk(s.gaps.entries, gapWidth) {
		if wire.Gap_Reason(gap[gapWidth-1]) == wire.Gap_SECOND_GATEWAY && storeIndexes.Contains(uint32(gap[0])) {
			input, _ = binary.Append(input, binary.LittleEndian, gap) // An []int32 always encodes.
		}
	}
	return xxh3.Hash(input)
}
