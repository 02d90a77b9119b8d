package alert

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

const (
	maxListedFindings = 50
	maxListedStores   = 10
	// maxTrackedFindings bounds a rule's progress. More findings at once count as one, until their number has doubled.
	maxTrackedFindings = 256
)

// selection is the part of a reading that one rule may read.
type selection struct {
	// codes ascends.
	codes   []uint32
	isWhole bool
}

// filterCodes returns the members of stores that s has.
func (s selection) filterCodes(stores model.StoreSet) []uint32 {
	if s.isWhole {
		return slices.Collect(stores.IterateCodes())
	}
	return slices.DeleteFunc(slices.Clone(s.codes), func(code uint32) bool { return !stores.Contains(code) })
}

// reading is the result of a query, with what the rules that share it derive only once.
type reading struct {
	*model.Result
	query *model.Query
	index *catalogIndex
	// withGaps has the stores that may lack sales, and incomplete also those whose data has not all arrived.
	withGaps, incomplete model.StoreSet
	getWholeSelection    func() selection
	derived              map[string]any
}

func newReading(index *catalogIndex, query *model.Query, result *model.Result) *reading {
	r := &reading{Result: result, query: query, index: index, derived: map[string]any{}}
	coverage := &result.Coverage
	for _, gap := range coverage.Gaps {
		if gap.Reason != model.GapClearedSilence {
			r.withGaps.Add(index.Stores[gap.Store])
		}
	}
	for _, stores := range []model.StoreSet{r.withGaps, coverage.Behind, coverage.Withholding, coverage.Unavailable} {
		r.incomplete.AddAll(stores)
	}
	r.getWholeSelection = sync.OnceValue(func() selection {
		stores := slices.Clone(coverage.Unavailable)
		for code := range result.IterateVersions() {
			stores.Add(code)
		}
		return selection{slices.Collect(stores.IterateCodes()), true}
	})
	return r
}

// deriveOnce returns the value that compute returned at the first call with name.
func deriveOnce[Value any](r *reading, name string, compute func() Value) Value {
	value, found := r.derived[name]
	if !found {
		value = compute()
		r.derived[name] = value
	}
	return value.(Value)
}

func (r *reading) selectStores(ids []string) selection {
	codes := make([]uint32, len(ids))
	for position, id := range ids {
		codes[position] = r.index.Stores[id]
	}
	slices.Sort(codes)
	return selection{codes: slices.Compact(codes)}
}

// listCaveats says what the figures of stores lack.
func (r *reading) listCaveats(stores selection) (caveats []string) {
	coverage := &r.Coverage
	var described model.StoreSet
	for _, cause := range []struct {
		text   string
		stores model.StoreSet
	}{
		{"Unavailable, and left out", coverage.Unavailable},
		{"Behind, with hours that have not arrived", coverage.Behind},
		{"May lack sales", r.withGaps},
		{"Day still open", coverage.Withholding},
		{"Not yet checked against till totals", coverage.Unverified},
	} {
		codes := slices.DeleteFunc(stores.filterCodes(cause.stores), described.Contains)
		described.AddAll(cause.stores)
		if len(codes) == 0 {
			continue
		}
		var ids []string
		for _, code := range codes[:min(len(codes), maxListedStores)] {
			ids = append(ids, r.index.catalog.Stores[code].ID)
		}
		if len(codes) > len(ids) {
			ids = append(ids, "...")
		}
		caveats = append(caveats, fmt.Sprintf("%s: %d of %s (%s).",
			cause.text, len(codes), formatCount(len(stores.codes), "store"), strings.Join(ids, ", ")))
	}
	return caveats
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

func formatDays(days cell.DayRange) string {
	if days.First == days.Last {
		return days.First.String()
	}
	return days.First.String() + " to " + days.Last.String()
}

// selectNewFindings returns the indexes of the count findings that reported lacks, and the keys of all and of those.
// getKey returns a hash that is the same in every evaluation.
func selectNewFindings(reported []uint64, count int, getKey func(int) uint64) (indexes []int, keys, newKeys []uint64) {
	if count > maxTrackedFindings {
		// The lower magnitudes are included, so that a falling number is no news.
		for magnitude := bits.Len(maxTrackedFindings); magnitude <= bits.Len(uint(count)); magnitude++ {
			keys = append(keys, uint64(magnitude))
		}
		if slices.Contains(reported, keys[len(keys)-1]) {
			return nil, keys, nil
		}
		for index := range count {
			indexes = append(indexes, index)
		}
		return indexes, keys, keys
	}
	for index := range count {
		keys = append(keys, getKey(index))
		if !slices.Contains(reported, keys[index]) {
			indexes, newKeys = append(indexes, index), append(newKeys, keys[index])
		}
	}
	slices.Sort(keys)
	slices.Sort(newKeys)
	return indexes, keys, newKeys
}

// mergeKeys returns the union of reported and keys or, if that would grow without a bound, keys.
func mergeKeys(reported, keys []uint64) []uint64 {
	union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(reported, keys))))
	if len(union) > 2*maxTrackedFindings {
		return keys
	}
	return union
}

// buildNotification returns a notification about days, with the first of the findings at indexes.
func buildNotification(
	days cell.DayRange, summary string, indexes []int, describe func(index int) model.Finding,
) model.Notification {
	notification := model.Notification{
		From: days.First.String(), To: days.Last.String(), Summary: summary, FindingCount: len(indexes),
	}
	for _, index := range indexes[:min(len(indexes), maxListedFindings)] {
		notification.Findings = append(notification.Findings, describe(index))
	}
	return notification
}

func (p *progress) setReported(period string, keys []uint64) {
	if p.Reported == nil {
		p.Reported = map[string][]uint64{}
	}
	p.Reported[period] = keys
	if len(keys) == 0 {
		delete(p.Reported, period)
	}
}
