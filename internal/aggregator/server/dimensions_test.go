package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
)

func buildUTCCatalog(storeCount int) *chain.Catalog {
	store := chain.Store{Calendar: calendar.Calendar{{TimeZone: "UTC"}}}
	return &chain.Catalog{Regions: []chain.Named{{ID: "north"}}, Stores: slices.Repeat([]chain.Store{store}, storeCount)}
}

func TestLatestDayAndTodaySurviveOutagesAndFastClocks(t *testing.T) {
	now := time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
	for name, test := range map[string]struct {
		releaseOffsetDays []int
		expected          string
	}{
		"healthy":          {[]int{0, 0, 0}, "2027-01-07 2027-01-07"},
		"majority outage":  {[]int{-2, -2, 0}, "2027-01-07 2027-01-07"},
		"total outage":     {[]int{-2, -2, -2}, "2027-01-07 2027-01-05"},
		"one fast clock":   {[]int{0, 0, 30}, "2027-01-07 2027-01-07"},
		"slow local clock": {[]int{3, 3, 3}, "2027-01-10 2027-01-10"},
	} {
		catalog := buildUTCCatalog(len(test.releaseOffsetDays))
		var progress []storeProgress
		for code, offset := range test.releaseOffsetDays {
			progress = append(progress, storeProgress{&catalog.Stores[code], now.AddDate(0, 0, offset).Unix()})
		}
		reply := buildDimensionsReply(catalog, progress, now, nil)
		if actual := fmt.Sprint(reply.Ranges["today"].Last, reply.LatestDay); actual != test.expected {
			t.Errorf("%s: today and latest_day are %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestFiscalPeriodsAreWholeAndContiguous(t *testing.T) {
	catalog := buildUTCCatalog(1)
	periods := buildDimensionsReply(catalog, nil, time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC), nil).FiscalPeriods
	if len(periods) < 25*12 {
		t.Fatalf("%d periods, expected at least 25 years", len(periods))
	}
	for index, period := range periods {
		first := chain.FiscalDate{Year: period.Year, Quarter: period.Quarter, Period: period.Period, Week: period.FirstWeek}
		isWhole := catalog.GetFiscalDate(period.First) == first &&
			catalog.GetFiscalDate(period.First-1).Period != period.Period &&
			catalog.GetFiscalDate(period.Last+1).Period != period.Period
		if !isWhole || index > 0 && periods[index-1].Last+1 != period.First {
			t.Errorf("period %d is %+v", index, period)
		}
	}
}
