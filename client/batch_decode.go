package client

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// batchReply is the JSON reply of POST /v1/batch. It has the packed members, or the plain ones from an aggregator that
// lacks format=packed.
type batchReply struct {
	ChainRevision uint64   `json:"chain_revision"`
	StoreIDs      []string `json:"store_ids"`
	Stores        codeRanges
	Versions      integerList
	Coverage      struct {
		Behind, Withholding, Unavailable codeRanges
		BehindSince                      []time.Time `json:"behind_since"`
		PostedLate                       codeRanges  `json:"posted_late"`
		Gaps                             []struct {
			Gap
			Stores codeRanges
		}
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
	HasEnded                bool   `json:"has_ended"`
	NoDataBefore            string `json:"no_data_before"`
	PendingReturnStoreCount int    `json:"pending_return_store_count"`
	RowCount                int    `json:"row_count"`
	Dimensions              orderedObject[[]any]
	Measures                orderedObject[integerList]
	Total, Unallocated      map[string]*int64
	PackedDimensions        orderedObject[packedDimension] `json:"packed_dimensions"`
	PackedMeasures          orderedObject[[]byte]          `json:"packed_measures"`
}

// integerList holds the integers of a JSON array and of the arrays in it, with Null for null. It decodes several times
// faster than []*int64.
type integerList []int64

// codeRanges holds the first and the last store code of each of a list of ranges.
type codeRanges = integerList

// UnmarshalJSON requires valid JSON, which the decoder has checked.
func (l *integerList) UnmarshalJSON(text []byte) error {
	const maxSafeDigits = 18
	values := make(integerList, 0, bytes.Count(text, []byte(","))+1)
	for start, end := 0, 0; start < len(text); start = end {
		end++
		switch char := text[start]; {
		case char == ',', char == '[', char == ']', char <= ' ':
		case char == 'n':
			values, end = append(values, Null), start+len("null")
		default:
			value := int64(char - '0')
			for ; end < len(text) && isDigit(text[end]); end++ {
				value = 10*value + int64(text[end]-'0')
			}
			if !isDigit(char) || end-start > maxSafeDigits {
				parsed, err := strconv.ParseInt(string(text[start:end]), 10, 64)
				if err != nil {
					return err
				}
				value = parsed
			}
			values = append(values, value)
		}
	}
	*l = values
	return nil
}

func isDigit(char byte) bool { return '0' <= char && char <= '9' }

// areValidRanges reports whether ranges ascend without overlap, and have only codes below storeCount.
func areValidRanges(ranges codeRanges, storeCount int) bool {
	nextCode := int64(0)
	for bounds := range slices.Chunk(ranges, 2) {
		if len(bounds) < 2 || bounds[0] < nextCode || bounds[1] < bounds[0] || bounds[1] >= int64(storeCount) {
			return false
		}
		nextCode = bounds[1] + 1
	}
	return true
}

// iterateCodes yields the store codes of valid ranges.
func iterateCodes(ranges codeRanges) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := 0; index < len(ranges); index += 2 {
			for code := ranges[index]; code <= ranges[index+1]; code++ {
				if !yield(uint32(code)) {
					return
				}
			}
		}
	}
}

func decodeStores(ranges codeRanges) (stores StoreSet) {
	for code := range iterateCodes(ranges) {
		stores.Add(code)
	}
	return stores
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
	decodeShared, decodeColumns := reply.decodeShared, (*batchEntry).decodeColumns
	if reply.PackedStores != nil {
		decodeShared, decodeColumns = reply.unpackShared, (*batchEntry).unpackColumns
	}
	shared, err := decodeShared(directory)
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
		if err := decodeColumns(&entry, b.Results[index]); err != nil {
			return knownParts{}, err
		}
	}
	used := knownParts{revisionDirectory: directory}
	if reply.base != nil {
		used.bases = versionBases{reply.base}
	}
	return used, nil
}

// decodeShared returns the part of a Result that all queries share.
func (r *batchReply) decodeShared(directory *revisionDirectory) (Result, error) {
	if !r.hasValidRanges(len(directory.GetStoreIDs())) {
		return Result{}, errors.New("a store set does not have ascending ranges of the codes of store_ids")
	}
	groups := make([]gapGroup, len(r.Coverage.Gaps))
	for index, group := range r.Coverage.Gaps {
		groups[index] = gapGroup{group.Gap, slices.Collect(iterateCodes(group.Stores))}
	}
	stores := decodeStores(r.Stores)
	coverage := Coverage{
		Behind: decodeStores(r.Coverage.Behind), Withholding: decodeStores(r.Coverage.Withholding),
		Unavailable: decodeStores(r.Coverage.Unavailable), PostedLate: decodeStores(r.Coverage.PostedLate),
		Gaps: expandGaps(groups, directory.GetStoreIDs()),
	}
	for _, since := range r.Coverage.BehindSince {
		coverage.BehindSince = append(coverage.BehindSince, max(0, since.Unix()))
	}
	if stores.Count() != len(r.Versions) || len(coverage.BehindSince) != coverage.Behind.Count() {
		return Result{}, errors.New("a store set does not match versions or behind_since")
	}
	return Result{Versions: directory.packVersions(stores, r.Versions), Coverage: coverage}, nil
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

func (r *batchReply) hasValidRanges(storeCount int) bool {
	c := &r.Coverage
	sets := []codeRanges{r.Stores, c.Behind, c.Withholding, c.Unavailable, c.PostedLate}
	for _, group := range c.Gaps {
		sets = append(sets, group.Stores)
	}
	return !slices.ContainsFunc(sets, func(ranges codeRanges) bool { return !areValidRanges(ranges, storeCount) })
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

func (e *batchEntry) decodeColumns(result *Result) error {
	isValid := true
	for _, member := range e.Dimensions {
		isValid = isValid && len(member.value) == e.RowCount
		result.Dimensions = append(result.Dimensions, decodeDimension(member.name, member.value))
	}
	getValue := func(value *int64) int64 { return *cmp.Or(value, new(Null)) }
	for _, member := range e.Measures {
		isValid = isValid && len(member.value) == e.RowCount
		result.Measures = append(result.Measures, MeasureColumn{
			Name: member.name, Values: member.value,
			Total: getValue(e.Total[member.name]), Unallocated: getValue(e.Unallocated[member.name]),
		})
	}
	if !isValid {
		return fmt.Errorf("a column does not have row_count (%d) values", e.RowCount)
	}
	return nil
}

func decodeDimension(name string, values []any) DimensionColumn {
	column := DimensionColumn{Name: name, Codes: make([]uint32, len(values))}
	codes := make(map[string]uint32, len(values))
	for rowIndex, value := range values {
		if value == nil {
			column.Codes[rowIndex] = NullCode
			continue
		}
		label := fmt.Sprint(value)
		if _, found := codes[label]; !found {
			codes[label] = uint32(len(column.Labels))
			column.Labels = append(column.Labels, label)
		}
		column.Codes[rowIndex] = codes[label]
	}
	return column
}
