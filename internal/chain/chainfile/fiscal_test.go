package chainfile

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestFiscalDates(t *testing.T) {
	const apple = "{pattern: 5-4-4, year_end_month: 9, year_end: last, year_name: end}"
	for _, test := range []struct {
		settings, day string
		expected      chain.FiscalDate
	}{
		// nrf.com/resources/4-5-4-calendar lists 2012, 2017 and 2023 as years of 53 weeks.
		{"{}", "2013-02-02", chain.FiscalDate{Year: 2012, Quarter: 4, Period: 12, Week: 53}},
		{"{}", "2018-02-03", chain.FiscalDate{Year: 2017, Quarter: 4, Period: 12, Week: 53}},
		{"{}", "2023-01-28", chain.FiscalDate{Year: 2022, Quarter: 4, Period: 12, Week: 52}},
		{"{}", "2023-01-29", chain.FiscalDate{Year: 2023, Quarter: 1, Period: 1, Week: 1}},
		{"{}", "2024-02-03", chain.FiscalDate{Year: 2023, Quarter: 4, Period: 12, Week: 53}},
		{"{}", "2024-02-04", chain.FiscalDate{Year: 2024, Quarter: 1, Period: 1, Week: 1}},
		{"{}", "2024-03-03", chain.FiscalDate{Year: 2024, Quarter: 1, Period: 2, Week: 5}},
		{"{}", "2024-04-06", chain.FiscalDate{Year: 2024, Quarter: 1, Period: 2, Week: 9}},
		{"{}", "2024-05-05", chain.FiscalDate{Year: 2024, Quarter: 2, Period: 4, Week: 14}},
		{"{}", "2026-02-01", chain.FiscalDate{Year: 2026, Quarter: 1, Period: 1, Week: 1}},
		{"{}", "2029-02-03", chain.FiscalDate{Year: 2028, Quarter: 4, Period: 12, Week: 53}},
		{"{pattern: 4-4-5}", "2024-04-06", chain.FiscalDate{Year: 2024, Quarter: 1, Period: 3, Week: 9}},
		{"{year_end_month: 12}", "2024-12-29", chain.FiscalDate{Year: 2025, Quarter: 1, Period: 1, Week: 1}},
		{apple, "2022-09-25", chain.FiscalDate{Year: 2023, Quarter: 1, Period: 1, Week: 1}},
		{apple, "2022-10-29", chain.FiscalDate{Year: 2023, Quarter: 1, Period: 1, Week: 5}},
		{apple, "2023-09-30", chain.FiscalDate{Year: 2023, Quarter: 4, Period: 12, Week: 53}},
	} {
		catalog := mustCompile(t, exampleFile+"fiscal_calendar: "+test.settings, nil)
		if date := catalog.GetFiscalDate(*parseOptionalDay(test.day)); date != test.expected {
			t.Errorf("%s under %s is %+v, expected %+v", test.day, test.settings, date, test.expected)
		}
	}
}

func TestResolveRange(t *testing.T) {
	catalog := mustCompile(t, exampleFile, nil)
	expected := map[string]string{
		"today": "{2027-01-07 2027-01-07}", "yesterday": "{2027-01-06 2027-01-06}",
		"week_to_date": "{2027-01-03 2027-01-07}", "last_week": "{2026-12-27 2027-01-02}",
		"month_to_date": "{2027-01-01 2027-01-07}", "last_month": "{2026-12-01 2026-12-31}",
		"period_to_date": "{2027-01-03 2027-01-07}", "last_period": "{2026-11-29 2027-01-02}",
		"quarter_to_date": "{2026-11-01 2027-01-07}", "last_quarter": "{2026-08-02 2026-10-31}",
		"year_to_date": "{2026-02-01 2027-01-07}", "last_year": "{2025-02-02 2026-01-31}",
		"last_7_days": "{2026-12-31 2027-01-06}", "last_4_weeks": "{2026-12-06 2027-01-02}",
	}
	for _, name := range append([]string{"last_7_days", "last_4_weeks"}, chain.RangeNames...) {
		if days, err := catalog.ResolveRange(name, *parseOptionalDay("2027-01-07")); fmt.Sprint(days) != expected[name] {
			t.Errorf("%s is %v (error %v), expected %s", name, days, err, expected[name])
		}
	}
	for _, name := range []string{"tomorrow", "last_0_days", "last_1000_weeks"} {
		_, err := catalog.ResolveRange(name, 0)
		expectError(t, err, "expected one of today")
	}
}
