package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
)

// describeCoverage returns the status followed by every cause and qualification that the result has.
func describeCoverage(result *model.Result) string {
	coverage, text := &result.Coverage, result.Status
	addIf := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			text += " " + fmt.Sprintf(format, arguments...)
		}
	}
	addIf(result.IsExact, "exact")
	addIf(!coverage.HasEnded, "open")
	addIf(len(coverage.Behind) > 0, "behind=%v", result.ListStoreIDs(coverage.Behind))
	addIf(len(coverage.Withholding) > 0, "withholding=%v", result.ListStoreIDs(coverage.Withholding))
	addIf(len(coverage.Unavailable) > 0, "unavailable=%v", result.ListStoreIDs(coverage.Unavailable))
	addIf(len(coverage.PostedLate) > 0, "posted_late=%v", result.ListStoreIDs(coverage.PostedLate))
	addIf(len(coverage.Gaps) > 0, "gaps=%v", coverage.Gaps)
	addIf(len(coverage.Unverified) > 0, "unverified=%v", coverage.UnverifiedDays)
	addIf(coverage.NoDataBefore != "", "no_data_before=%s", coverage.NoDataBefore)
	return text
}

// coverageFixture is five stores on five nodes, whose days in Chicago end at 06:00 UTC. Its dates are in January 2027.
type coverageFixture struct {
	*testCluster
	t *testing.T
}

// parseJanuaryTime parses text such as "07 14:05", in UTC.
func parseJanuaryTime(t testing.TB, text string) time.Time {
	instant, err := time.Parse("2006-01-02 15:04", "2027-01-"+text)
	if err != nil {
		t.Fatal(err)
	}
	return instant
}

// newCoverageFixture sets the clock to now. Store i has recorded since 2 January, and released up to releases[i].
func newCoverageFixture(t *testing.T, edit func(*chainfile.File), now string, releases ...string) coverageFixture {
	f := coverageFixture{newSmallCluster(t, 5, edit), t}
	f.now = parseJanuaryTime(t, now)
	for code, released := range releases {
		f.publish(chain.StoreCode(code), f.buildSummary(released), nil)
	}
	return f
}

// newCurrentFixture returns a healthy chain at 14:20 UTC on 7 January.
func newCurrentFixture(t *testing.T, edit func(*chainfile.File)) coverageFixture {
	return newCoverageFixture(t, edit, "07 14:20", "07 14:00", "07 14:00", "07 14:00", "07 14:00", "07 14:00")
}

func (f coverageFixture) buildSummary(released string) *wire.Summary {
	return &wire.Summary{
		ReleasedThrough: parseJanuaryTime(f.t, released).Unix(), RecordingSince: parseJanuaryTime(f.t, "02 23:00").Unix(),
	}
}

func (f coverageFixture) getDay(dayOfMonth int) int32 {
	return int32(parseDay(f.t, "2027-01-01")) + int32(dayOfMonth-1)
}

func buildJanuaryQuery(first, last int, stores ...string) *model.Query {
	return &model.Query{
		From: fmt.Sprintf("2027-01-%02d", first), To: fmt.Sprintf("2027-01-%02d", last),
		Filter: model.Filter{Store: stores}, CoverageDetails: true,
	}
}

// assertCoverage checks every node's answer, and returns one.
func (f coverageFixture) assertCoverage(query *model.Query, expected string) (result *model.Result) {
	f.t.Helper()
	for nodeIndex := range f.nodes {
		result = f.execute(nodeIndex, query)
		assertEqual(f.t, describeCoverage(result), expected)
	}
	return result
}

func TestMajorityOutageIsListedWhole(t *testing.T) {
	f := newCoverageFixture(t, nil, "07 14:20", "06 19:00", "06 19:00", "06 19:00", "07 14:00", "07 14:00")
	coverage := f.assertCoverage(buildJanuaryQuery(6, 7), "partial open behind=[S0 S1 S2]").Coverage
	assertEqual(t, coverage.Through, parseJanuaryTime(t, "07 14:00"))
	assertEqual(t, coverage.BehindSince[2], parseJanuaryTime(t, "06 19:00").Unix())
	f.assertCoverage(buildJanuaryQuery(6, 6), "partial behind=[S0 S1 S2]")
	f.assertCoverage(buildJanuaryQuery(3, 5), "complete exact")
	f.assertCoverage(buildJanuaryQuery(8, 8), "partial open")
}

func TestStoreIsBehindAfterTheAllowanceInItsOwnZone(t *testing.T) {
	useHalfHourZone := func(file *chainfile.File) { file.Stores[0].TimeZone = "America/St_Johns" }
	f := newCoverageFixture(t, useHalfHourZone, "07 14:14", "07 13:30", "07 13:00", "07 14:00", "07 14:00", "07 14:00")
	today := buildJanuaryQuery(7, 7)
	assertEqual(t, f.assertCoverage(today, "partial open").Coverage.Through, parseJanuaryTime(t, "07 13:00"))
	f.now = parseJanuaryTime(t, "07 14:44")
	assertEqual(t, f.assertCoverage(today, "partial open behind=[S1]").Coverage.Through, parseJanuaryTime(t, "07 14:00"))
	f.now = parseJanuaryTime(t, "07 14:45")
	f.assertCoverage(today, "partial open behind=[S0 S1]")
}

func TestRangeIsNotCompleteDuringTheAllowance(t *testing.T) {
	f := newCoverageFixture(t, nil, "07 06:10", "07 05:00", "07 06:00", "07 06:00", "07 06:00", "07 06:00")
	f.assertCoverage(buildJanuaryQuery(6, 6), "partial open")
	f.assertCoverage(buildJanuaryQuery(6, 6, "S1"), "complete exact")
}

func TestRangeEndsWithoutTheZoneOfAStoreOutsideItsDates(t *testing.T) {
	for _, testCase := range []struct{ opened, closed, expected string }{
		{"", "2027-01-05", "complete exact"}, {"2027-01-07", "", "complete exact"},
		{"", "2027-01-06", "partial open"}, {"2027-01-06", "", "partial open"},
	} {
		// 6 January ends at 06:00 UTC in Chicago, and at 10:00 in Honolulu.
		editWesternStore := func(file *chainfile.File) {
			store := &file.Stores[0]
			store.TimeZone, store.Opened, store.Closed = "Pacific/Honolulu", testCase.opened, testCase.closed
		}
		f := newCoverageFixture(t, editWesternStore, "07 07:20", "07 07:00", "07 07:00", "07 07:00", "07 07:00", "07 07:00")
		if coverage := f.assertCoverage(buildJanuaryQuery(3, 6), testCase.expected).Coverage; coverage.HasEnded {
			assertEqual(t, coverage.Through, parseJanuaryTime(t, "07 06:00"))
		}
		f.assertCoverage(buildJanuaryQuery(8, 8, "S0"), "partial open")
	}
}

func TestMedianStoreOverridesASlowAggregatorClock(t *testing.T) {
	f := newCoverageFixture(t, nil, "03 00:00", "07 15:00", "07 20:00", "07 20:00", "07 21:00")
	result := f.assertCoverage(buildJanuaryQuery(7, 7, "S0"), "partial open behind=[S0]")
	assertEqual(t, result.Coverage.Through, parseJanuaryTime(t, "07 20:00"))
	f.assertCoverage(buildJanuaryQuery(6, 6), "partial behind=[S4]")
}

func TestStoreWithAFastClockIsBehind(t *testing.T) {
	f := newCurrentFixture(t, nil)
	f.publish(1, f.buildSummary("14 09:00"), nil)
	result := f.assertCoverage(buildJanuaryQuery(6, 6, "S1"), "partial behind=[S1]")
	assertEqual(t, result.Coverage.BehindSince[0], 0)

	twoStores := newCoverageFixture(t, nil, "07 14:20", "07 14:00", "14 09:00")
	twoStores.assertCoverage(buildJanuaryQuery(6, 6, "S0", "S1"), "partial behind=[S1]")
}

func TestDaysBeforeRecordingAreGaps(t *testing.T) {
	f := newCurrentFixture(t, func(file *chainfile.File) { file.Stores[1].Opened = "2027-01-02" })
	f.assertCoverage(buildJanuaryQuery(1, 1, "S0", "S1"),
		"partial gaps=[{S0 2027-01-01 2027-01-01 before_recording}] no_data_before=2027-01-02")
	f.assertCoverage(buildJanuaryQuery(2, 6), "complete exact")

	// Without RecordingSince, recording began on the first day with cells, or has not begun.
	for code, cells := range []map[cell.Key]cell.Values{{f.buildKey("2027-01-04", 9, "milk"): buildSale(1)}, nil} {
		f.publish(chain.StoreCode(2+code), buildSummary(t, "2027-01-07T14:00:00Z"), cells)
	}
	f.assertCoverage(buildJanuaryQuery(3, 5, "S2", "S3"), "partial gaps=[{S2 2027-01-03 2027-01-03 before_recording} "+
		"{S3 2027-01-03 2027-01-06 before_recording}] no_data_before=2027-01-04")
}

func TestStoreIsExpectedOnlyOnItsTradingDays(t *testing.T) {
	setDates := func(file *chainfile.File) { file.Stores[0].Closed, file.Stores[3].Opened = "2027-01-04", "2027-01-09" }
	f := newCoverageFixture(t, setDates, "07 14:20")
	f.catalog.Stores[4].Removed = true
	for code, released := range []string{"05 06:00", "04 06:00", "07 14:00"} {
		summary := f.buildSummary(released)
		if code > 0 {
			f.catalog.Stores[code].Closures = []cell.DayRange{{First: cell.Day(f.getDay(4)), Last: cell.Day(f.getDay(5))}}
		}
		if code == 2 {
			summary.Gaps = []*wire.Gap{{First: f.getDay(3), Last: f.getDay(6), Reason: wire.Gap_NO_TRANSACTIONS}}
		}
		f.publish(chain.StoreCode(code), summary, nil)
	}
	f.assertCoverage(buildJanuaryQuery(4, 5), "partial behind=[S1]")
	f.assertCoverage(buildJanuaryQuery(4, 5, "S0", "S2", "S3", "S4"), "complete exact")
	f.assertCoverage(buildJanuaryQuery(3, 6),
		"partial behind=[S1] gaps=[{S2 2027-01-03 2027-01-03 no_transactions} {S2 2027-01-06 2027-01-06 no_transactions}]")
}

func TestStoreIsNotExpectedOnItsWeeklyClosure(t *testing.T) {
	closeOnTuesdays := func(file *chainfile.File) {
		file.Closures = []chainfile.FileClosure{{Weekdays: []string{"tuesday"}}}
	}
	f := newCoverageFixture(t, closeOnTuesdays, "07 14:20")
	silent := f.buildSummary("07 14:00")
	silent.Gaps = []*wire.Gap{{First: f.getDay(4), Last: f.getDay(6), Reason: wire.Gap_NO_TRANSACTIONS}}
	f.publish(0, silent, nil)
	f.publish(1, f.buildSummary("05 06:00"), nil)
	f.publish(2, buildSummary(t, "2027-01-07T14:00:00Z"), nil)
	f.assertCoverage(buildJanuaryQuery(5, 5, "S0"), "complete exact")
	// S2 may have traded on that closure, and have lost every copy of it.
	f.assertCoverage(buildJanuaryQuery(5, 5, "S2"), "partial gaps=[{S2 2027-01-05 2027-01-06 before_recording}]")
	f.assertCoverage(buildJanuaryQuery(5, 5, "S1"), "partial behind=[S1]")
	f.assertCoverage(buildJanuaryQuery(4, 6, "S0", "S1"),
		"partial behind=[S1] gaps=[{S0 2027-01-04 2027-01-04 no_transactions} {S0 2027-01-06 2027-01-06 no_transactions}]")
}

func TestOpenDayIsWithheld(t *testing.T) {
	f := newCurrentFixture(t, nil)
	summary := f.buildSummary("07 14:00")
	summary.Withholding = []*wire.DayRange{{First: f.getDay(6), Last: f.getDay(7)}}
	f.publish(2, summary, nil)
	f.assertCoverage(buildJanuaryQuery(5, 6), "partial withholding=[S2]")
	f.assertCoverage(buildJanuaryQuery(5, 5), "complete exact")
}

func TestFencedGatewayIsAGapWithoutANewVersion(t *testing.T) {
	f, query := newCurrentFixture(t, nil), buildJanuaryQuery(5, 6)
	tag := f.executeBatch(0, 0, *query).Tag
	f.conflicts.Store(&replica.Conflicts{1: {First: cell.Day(f.getDay(6)), Last: cell.Day(f.getDay(7))}})
	f.assertCoverage(query, "partial gaps=[{S1 2027-01-06 2027-01-07 second_gateway}]")
	assertEqual(t, f.executeBatch(0, tag, *query).IsUnchanged, false)
}

func TestLatePostingIsCompleteAndExactOnlyInsideTheRange(t *testing.T) {
	for name, post := range map[string]func(f coverageFixture, summary *wire.Summary){
		"marks": func(f coverageFixture, summary *wire.Summary) {
			summary.PostedLate = &wire.PostedLate{FirstDay: f.getDay(3) - 7, Days: []byte{0x80, 1}, CrossedDayEnds: []byte{0x80}}
			f.publish(1, summary, nil)
		},
		"multi-day cell": func(f coverageFixture, summary *wire.Summary) {
			key := cell.Key{Day: cell.Day(f.getDay(3)), Span: 1, Slot: cell.NoSlot}
			f.publish(1, summary, map[cell.Key]cell.Values{key: buildSale(9)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCurrentFixture(t, nil)
			post(f, f.buildSummary("07 14:00"))
			f.assertCoverage(buildJanuaryQuery(2, 2), "complete exact")
			f.assertCoverage(buildJanuaryQuery(2, 3), "complete posted_late=[S1]")
			f.assertCoverage(buildJanuaryQuery(3, 4), "complete exact posted_late=[S1]")
			f.assertCoverage(buildJanuaryQuery(4, 6), "complete posted_late=[S1]")
			f.assertCoverage(buildJanuaryQuery(4, 6, "S0"), "complete exact")
			f.assertCoverage(buildJanuaryQuery(5, 6), "complete exact")
		})
	}
}

func TestUnallocatedSalesAreNotExact(t *testing.T) {
	f := newCurrentFixture(t, nil)
	f.publish(0, f.buildSummary("07 14:00"), map[cell.Key]cell.Values{f.buildKey("2027-01-04", 9, ""): buildSale(5)})
	query := buildJanuaryQuery(4, 4)
	f.assertCoverage(query, "complete exact")
	query.Filter.Category = []string{"milk"}
	f.assertCoverage(query, "complete")
}

func TestGatewayWithoutDayCloseNeverHidesMissingData(t *testing.T) {
	f := newCurrentFixture(t, nil)
	summary := buildSummary(t, "2027-01-07T14:00:00Z")
	summary.RecordedThrough = summary.ReleasedThrough - 30*cell.HoursPerDay*cell.SecondsPerHour
	summary.HasPendingReturns = true
	f.publish(0, summary, map[cell.Key]cell.Values{f.buildKey("2026-12-08", 7, ""): buildSale(5)})
	f.assertCoverage(buildJanuaryQuery(6, 6), "partial gaps=[{S0 2027-01-03 2027-01-06 no_transactions}]")
	query := buildJanuaryQuery(2, 2)
	query.RefundBasis = "return_date"
	f.assertCoverage(query, "partial withholding=[S0]")
}
