package client

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// batchReply is the JSON reply of POST /v1/batch?format=packed.
type batchReply struct {
	ChainRevision uint64   `json:"chain_revision"`
	StoreIDs      []string `json:"store_ids"`
	Coverage      struct {
		UnverifiedDays []StoreDays `json:"unverified_days"`
	}
	PackedStores   []byte   `json:"packed_stores"`
	PackedCaveats  []byte   `json:"packed_caveats"`
	CompactStores  []byte   `json:"compact_stores"`
	CompactCaveats []byte   `json:"compact_caveats"`
	VersionBaseID  string   `json:"version_base_id"`
	VersionBase    []byte   `json:"version_base"`
	GapReasons     []string `json:"gap_reasons"`
	Results        []batchEntry

	// base is that of VersionBaseID, or nil.
	base *versionBase
}

type batchEntry struct {
	Error                   *Error
	Status, From, To        string
	IsExact                 bool `json:"is_exact"`
	Through                 time.Time
	HasEnded                bool                           `json:"has_ended"`
	NoDataBefore            string                         `json:"no_data_before"`
	PendingReturnStoreCount int                            `json:"pending_return_store_count"`
	RowCount                int                            `json:"row_count"`
	PackedDimensions        orderedObject[packedDimension] `json:"packed_dimensions"`
	PackedMeasures          orderedObject[[]byte]          `json:"packed_measures"`
}

// orderedObject is a JSON object that keeps the order of its members.
type orderedObject[T any] []objectMember[T]

type objectMember[T any] struct {
	name  string
	value T
}

func (o *orderedObject[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	for decoder.PeekKind() != '}' {
		key, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		*o = append(*o, objectMember[T]{name: key.String()})
		if err := json.UnmarshalDecode(decoder, &(*o)[len(*o)-1].value); err != nil {
			return err
		}
	}
	_, err := decoder.ReadToken()
	return err
}

// decodeReply sets Results and Errors, and returns the directory and the base that they use.
func (b *Batch) decodeReply(text []byte, known knownParts) (knownParts, error) {
	directory := known.revisionDirectory
	var reply batchReply
	// An aggregator repeats no name, and checking that takes a set for each object.
	err := json.Unmarshal(text, &reply, json.MatchCaseInsensitiveNames(true), jsontext.AllowDuplicateNames(true))
	if err != nil {
		return knownParts{}, err
	}
	if ids := reply.StoreIDs; ids != nil {
		directory = &revisionDirectory{Directory: NewDirectory(ids, make([]uint32, len(ids))), revision: reply.ChainRevision}
	}
	if directory.Directory == nil || directory.revision != reply.ChainRevision {
		return knownParts{}, fmt.Errorf("the reply lacks the store_ids of chain revision %d", reply.ChainRevision)
	}
	if err := reply.expandCompactMembers(known.bases, len(directory.GetStoreIDs())); err != nil {
		return knownParts{}, err
	}
	shared, err := reply.unpackShared(directory)
	if err != nil {
		return knownParts{}, err
	}
	shared.ChainRevision, shared.Directory = reply.ChainRevision, directory.Directory
	b.Results, b.Errors = make([]*Result, len(reply.Results)), make([]*Error, len(reply.Results))
	for index, entry := range reply.Results {
		if entry.Error != nil {
			entry.Error.Status = http.StatusBadRequest
			b.Errors[index] = entry.Error
			continue
		}
		b.Results[index] = entry.newResult(shared)
		if err := entry.unpackColumns(b.Results[index]); err != nil {
			return knownParts{}, err
		}
	}
	used := knownParts{revisionDirectory: directory}
	if reply.base != nil {
		used.bases = versionBases{reply.base}
	}
	return used, nil
}

// packVersions returns the only segment of a Result. versions is aligned with stores.
func (d *revisionDirectory) packVersions(stores StoreSet, versions []int64) []VersionSegment {
	var codes []uint32 // Nil stands for every store.
	if len(versions) < len(d.GetStoreIDs()) {
		codes = slices.AppendSeq(make([]uint32, 0, len(versions)), stores.IterateCodes())
	}
	packed := make([]byte, 0, 2*len(versions))
	for _, version := range versions {
		packed = binary.AppendUvarint(packed, uint64(version))
	}
	return []VersionSegment{{Stores: codes, Packed: packed}}
}

// gapGroup is a Gap that the stores with the given codes share.
type gapGroup struct {
	Gap
	codes []uint32
}

// expandGaps returns one Gap for each store of each group, ordered by store code with a counting sort.
func expandGaps(groups []gapGroup, storeIDs []string) []Gap {
	if len(groups) == 0 {
		return nil
	}
	offsets := make([]int32, len(storeIDs)+1)
	for _, group := range groups {
		for _, code := range group.codes {
			offsets[code+1]++
		}
	}
	for code := range storeIDs {
		offsets[code+1] += offsets[code]
	}
	// Only these small indexes are written out of order.
	groupIndexes := make([]int32, offsets[len(storeIDs)])
	for index := range groups {
		for _, code := range groups[index].codes {
			groupIndexes[offsets[code]] = int32(index)
			offsets[code]++
		}
	}
	gaps, position := make([]Gap, len(groupIndexes)), int32(0)
	for code, id := range storeIDs {
		for ; position < offsets[code]; position++ {
			gap, group := &gaps[position], &groups[groupIndexes[position]]
			gap.Store, gap.From, gap.To, gap.Reason = id, group.From, group.To, group.Reason
		}
	}
	return gaps
}

// newResult returns the shared result with the scalars of e.
func (e *batchEntry) newResult(result Result) *Result {
	result.Status, result.IsExact, result.From, result.To, result.RowCount = e.Status, e.IsExact, e.From, e.To, e.RowCount
	coverage := &result.Coverage
	coverage.Through, coverage.HasEnded, coverage.NoDataBefore = e.Through, e.HasEnded, e.NoDataBefore
	coverage.PendingReturnStoreCount = e.PendingReturnStoreCount
	return &result
}
