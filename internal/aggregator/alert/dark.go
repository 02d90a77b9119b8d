package alert

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	defaultDarkHours = 2
	// darkPeriod is the only key of progress.Reported, since an outage has no range.
	darkPeriod       = "dark"
	silenceGapReason = "no_transactions"
)

func checkDarkRule(rule *model.Rule, _ *chain.Catalog) error {
	filter, groupBy := rule.Query.Filter, rule.Query.GroupBy
	filter.Department, filter.Category, filter.HourOfDay = nil, nil, nil
	if len(groupBy) > 1 || len(groupBy) == 1 && groupBy[0] != model.DimensionStore && groupBy[0] != model.DimensionRegion {
		return newInvalidError("group_by is %.80q; a rule of kind dark takes store or region", groupBy)
	}
	allowed := model.Rule{Query: model.Query{Filter: filter, GroupBy: groupBy}, DarkHours: rule.DarkHours}
	return checkFields(rule, allowed, "dark_hours, and in its query group_by and filters of stores")
}

func listDarkChecks(e *evaluation) []check {
	today := e.getToday()
	e.progress.Day = e.FirstDay // The rule has no range to catch up with, so it saves none.
	// These days contain the present of every time zone.
	days := cell.DayRange{First: today - 1, Last: today + 1}
	query := buildDatedQuery(model.Query{Filter: e.Query.Filter, Columns: []string{model.MeasureSalesCents}}, days)
	return []check{{query: query, isSeparable: true, judge: func(_ context.Context, r *reading, stores selection) error {
		judgeDarkness(e, today, r, stores)
		return nil
	}}}
}

// outage is a store that is behind or, with isSilent, whose gateway reports that its tills have sent nothing today.
type outage struct {
	store    *chain.Store
	isSilent bool
	// since is the Unix time up to which the store has released, or 0.
	since int64
}

// listOutages ascends by store code.
func (r *reading) listOutages(now time.Time) []outage {
	return deriveOnce(r, "outages", func() (outages []outage) {
		for position, code := range slices.Collect(r.Coverage.Behind.IterateCodes()) {
			outages = append(outages, outage{store: &r.index.catalog.Stores[code], since: r.Coverage.BehindSince[position]})
		}
		for _, gap := range r.Coverage.Gaps {
			store := &r.index.catalog.Stores[r.index.Stores[gap.Store]]
			if today, _ := store.Calendar.GetSlot(now); gap.Reason == silenceGapReason && gap.To >= today.String() {
				outages = append(outages, outage{store: store, isSilent: true})
			}
		}
		slices.SortStableFunc(outages, func(a, b outage) int { return cmp.Compare(a.store.Code, b.store.Code) })
		return slices.CompactFunc(outages, func(a, b outage) bool { return a.store == b.store })
	})
}

// selectOutages returns a new list. A manager's rule costs as little in a storm as on another day.
func selectOutages(all []outage, stores selection) (outages []outage) {
	if stores.isWhole {
		return slices.Clone(all)
	}
	compareCode := func(o outage, code uint32) int { return cmp.Compare(o.store.Code, code) }
	for _, code := range stores.codes {
		if index, found := slices.BinarySearchFunc(all, code, compareCode); found {
			outages = append(outages, all[index])
		}
	}
	return outages
}

func (o outage) describeCause() string {
	switch {
	case o.isSilent:
		return "no transactions in hours that usually have some"
	case o.since == 0:
		return "has never reported, or has a wrong clock"
	}
	since := time.Unix(o.since, 0)
	day, _ := o.store.Calendar.GetSlot(since)
	return "no data since " + since.In(o.store.Calendar.GetLocation(day)).Format("2006-01-02 15:04") + " local time"
}

// darkRegion is a region of which at least half of the rule's trading stores are dark.
type darkRegion struct{ index, darkCount, storeCount int }

func listDarkRegions(r *reading, stores selection, outages []outage, today cell.Day) (regions []darkRegion) {
	countStores := func() map[int]int {
		counts := map[int]int{}
		for _, code := range stores.codes {
			if store := &r.index.catalog.Stores[code]; store.IsWithinDates(today) {
				counts[store.Region]++
			}
		}
		return counts
	}
	darkCounts, storeCounts := map[int]int{}, map[int]int(nil)
	if stores.isWhole {
		storeCounts = deriveOnce(r, "stores by region", countStores)
	} else {
		storeCounts = countStores()
	}
	for _, o := range outages {
		darkCounts[o.store.Region]++
	}
	for index, darkCount := range darkCounts {
		if 2*darkCount >= storeCounts[index] {
			regions = append(regions, darkRegion{index, darkCount, max(darkCount, storeCounts[index])})
		}
	}
	slices.SortFunc(regions, func(a, b darkRegion) int { return cmp.Compare(a.index, b.index) })
	return regions
}

func judgeDarkness(e *evaluation, today cell.Day, r *reading, stores selection) {
	latestSince := e.clock.now.Add(-time.Duration(cmp.Or(e.DarkHours, defaultDarkHours)) * time.Hour).Unix()
	outages := slices.DeleteFunc(selectOutages(r.listOutages(e.clock.now), stores),
		func(o outage) bool { return o.since > latestSince })
	level, count := model.DimensionStore, len(outages)
	getKey := func(index int) uint64 {
		return xxh3.HashString(fmt.Sprint(outages[index].store.ID, " ", outages[index].isSilent, outages[index].since))
	}
	describe := func(index int) model.Finding {
		id := outages[index].store.ID
		return model.Finding{
			Labels: map[string]string{level: id}, Text: r.index.formatLabel(level, id) + ": " + outages[index].describeCause(),
		}
	}
	if slices.Contains(e.Query.GroupBy, model.DimensionRegion) {
		regions := listDarkRegions(r, stores, outages, today)
		level, count = model.DimensionRegion, len(regions)
		getID := func(index int) string { return r.index.catalog.Regions[regions[index].index].ID }
		getKey = func(index int) uint64 { return xxh3.HashString(getID(index)) }
		describe = func(index int) model.Finding {
			return model.Finding{
				Labels: map[string]string{level: getID(index)}, Value: new(int64(regions[index].darkCount)),
				Text: fmt.Sprintf("%s: %d of %s", r.index.formatLabel(level, getID(index)),
					regions[index].darkCount, formatCount(regions[index].storeCount, "store")),
			}
		}
	}
	reported := e.progress.Reported[darkPeriod]
	indexes, keys, newKeys := selectNewFindings(reported, count, getKey)
	if len(stores.filterCodes(r.Coverage.Unavailable)) > 0 { // Nothing shows that those have returned.
		keys = mergeKeys(reported, keys)
	}
	e.progress.setReported(darkPeriod, keys)
	if len(indexes) > 0 {
		summary := formatCount(len(indexes), level) + " went dark"
		if count > len(indexes) {
			summary += fmt.Sprintf(", %d in all", count)
		}
		// The version tells this outage of a region from its next one, and the date does after a restore.
		e.addNotification(buildNotification(cell.DayRange{First: today, Last: today}, summary, indexes, describe),
			stores, e.version, today, newKeys)
	}
}
