// Package tilltotals decides whether the reports in a watched directory are the control totals of a whole business
// day. It has no I/O. Its errors name tills, files and lines, and quote no amount, so a relay may serve them.
//
// The expected tills are configured, and never learned: a till whose journal and report are both missing leaves no
// trace in the files.
package tilltotals

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/importer/dayreport"
)

// WholeStore is the till of a row that names none.
const WholeStore = ""

// Row is one report.
type Row struct {
	Till string
	// Totals is nil if the row is invalid.
	Totals dayreport.Totals
	// Location names its file and line.
	Location string
}

// Day has the reports of one business day, which outlast their files. Each method takes configuredTills, which is
// only WholeStore if no till is configured.
type Day struct {
	// Reports has nil for a till whose last rows were invalid or ambiguous.
	Reports map[string]dayreport.Totals `json:"reports,omitzero"`
	// Tills is set by FixTills.
	Tills []string `json:"tills,omitzero"`
}

// listTills returns the tills whose reports are summed: the fixed ones, and each added one that has reported.
func (d *Day) listTills(configuredTills []string) []string {
	if d.Tills == nil {
		return configuredTills
	}
	tills := slices.Clone(d.Tills)
	for _, till := range configuredTills {
		if _, hasReported := d.Reports[till]; hasReported && tills[0] != WholeStore && !slices.Contains(tills, till) {
			tills = append(tills, till)
		}
	}
	return tills
}

// FixTills keeps the day's expected tills, so that a till that is added or retired later does not change its sum.
func (d *Day) FixTills(configuredTills []string) {
	d.Tills = slices.Clone(d.listTills(configuredTills))
}

// ApplyRows replaces the report of each till that rows has. Two rows that differ can be a correction or two shifts, so
// their till then has no valid report. That of an unlisted till is kept too, since it shows that the list is outdated.
func (d *Day) ApplyRows(rows []Row, configuredTills []string) (problem error) {
	tills, firstRows := d.listTills(configuredTills), map[string]Row{}
	if d.Reports == nil {
		d.Reports = map[string]dayreport.Totals{}
	}
	for _, row := range rows {
		switch {
		case row.Till == WholeStore && len(tills) == 1:
			row.Till = tills[0]
		case row.Till == WholeStore: // It is a subtotal, or the report of an unknown till.
			continue
		case tills[0] == WholeStore:
			if configuredTills[0] == WholeStore {
				problem = fmt.Errorf("%s has totals of till %.40q, which --watch-tills does not list", row.Location, row.Till)
			}
			continue
		}
		first, isRepeat := firstRows[row.Till]
		switch {
		case row.Totals == nil:
			problem, d.Reports[row.Till] = fmt.Errorf("%s has invalid totals; the relay's log has the reason", row.Location), nil
		case !isRepeat:
			d.Reports[row.Till] = row.Totals
		case first.Totals != nil && !maps.Equal(first.Totals, row.Totals):
			problem, d.Reports[row.Till] = fmt.Errorf("%s and %s have different totals of %s; keep one row with its whole day",
				first.Location, row.Location, describeTill(row.Till)), nil
		}
		if !isRepeat {
			firstRows[row.Till] = row
		}
	}
	return problem
}

func isZero(totals dayreport.Totals) bool {
	return totals != nil && !slices.ContainsFunc(slices.Collect(maps.Values(totals)), func(n int64) bool { return n != 0 })
}

func describeTill(till string) string {
	if till == WholeStore {
		return "the store"
	}
	return fmt.Sprintf("till %.40q", till)
}

// SumReports returns the sum of each field that the reports of all expected tills have. Only a transaction_count shows
// a missing void of another day's sale, so needsCount is set if the files can have one.
func (d *Day) SumReports(configuredTills []string, needsCount bool) (sum dayreport.Totals, err error) {
	tills := d.listTills(configuredTills)
	for _, till := range slices.Sorted(maps.Keys(d.Reports)) {
		if till != WholeStore && tills[0] != WholeStore && !slices.Contains(tills, till) && !isZero(d.Reports[till]) {
			return nil, fmt.Errorf("till %.40q has reported, and --watch-tills does not list it; add it, "+
				"or replace its report by a row of zeros if no such till has traded", till)
		}
	}
	missingTills := slices.DeleteFunc(slices.Clone(tills), func(till string) bool { return d.Reports[till] != nil })
	switch {
	case len(missingTills) > 0 && len(tills) > 1:
		return nil, fmt.Errorf("no watched file has the totals of the tills %q; each row needs a till column", missingTills)
	case len(missingTills) > 0:
		return nil, errors.New("no watched file has the totals of " + describeTill(tills[0]))
	}
	sum = dayreport.Totals{}
	tillCounts := map[string]int{}
	for _, till := range tills {
		if _, hasCount := d.Reports[till][dayreport.TransactionCount]; needsCount && !hasCount {
			return nil, fmt.Errorf("the totals of %s lack %s, which files with linked refunds need",
				describeTill(till), dayreport.TransactionCount)
		}
		for key, value := range d.Reports[till] {
			sum[key] += value
			tillCounts[key]++
		}
	}
	maps.DeleteFunc(sum, func(key string, _ int64) bool { return tillCounts[key] < len(tills) })
	return sum, nil
}
