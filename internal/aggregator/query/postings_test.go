package query

import "testing"

func TestManySmallPostingsIntoOneDayLeaveItOutOfComparisons(t *testing.T) {
	f := newGatewayFixture(t, 1)
	for day := 1; day <= 6; day++ {
		f.advanceClock(formatJanuaryTime(day, 10))
		f.sendMilkSales(100, formatJanuaryTime(day, 10))
	}
	for day := 1; day <= 4; day++ {
		f.sendMilkSales(1, formatJanuaryTime(day, 10))
	}
	f.advanceClock("07 07:10")
	query := buildDayQuery(6, "sales_cents", "sales_cents_current")
	query.CompareDays = 1
	assertRows(t, f.execute(0, query), "[10400 ~]")
	query = buildDayQuery(2, "sales_cents", "sales_cents_current")
	query.CompareDays = 1
	assertRows(t, f.execute(0, query), "[10000 10000]")
}

func TestRepeatedPostingsFromOneDayAreSummed(t *testing.T) {
	f := newGatewayFixture(t, 1)
	for day := 1; day <= 5; day++ {
		f.advanceClock(formatJanuaryTime(day, 10))
		f.sendMilkSales(100, formatJanuaryTime(day, 10))
		if day > 3 {
			f.sendMilkSales(2, "02 10:10")
			f.advanceClock(formatJanuaryTime(day+1, 7))
			f.restartGateway(0)
		}
	}
	query := buildDayQuery(2, "sales_cents_current")
	query.CompareDays = 1
	assertRows(t, f.execute(0, query), "[~]")
}

func TestShareOfAPostingFollowsTheSizeOfItsDay(t *testing.T) {
	f := newGatewayFixture(t, 1)
	for index, saleCount := range []int{100, 20, 100} {
		f.advanceClock(formatJanuaryTime(1+index, 10))
		f.sendMilkSales(saleCount, formatJanuaryTime(1+index, 10))
	}
	f.sendMilkSales(1, "02 10:10")
	f.advanceClock("04 07:10")
	query := buildDayQuery(2, "footfall_current_total")
	query.CompareDays = 1
	assertEqual(t, formatTotals(f.execute(0, query)), "[footfall_current_total=~/~]")
	f.restartGateway(0)
	f.sendMilkSales(80, "02 10:10")
	f.advanceClock("04 09:10")
	assertRows(t, f.execute(0, query), "[100]")
}

func TestDayThatAwaitsPostingIsLeftOutOfTheTotalComparison(t *testing.T) {
	f := newGatewayFixture(t, 2)
	for index, saleCounts := range [][]int{{20, 20}, {20, 9}} {
		tillTime := formatJanuaryTime(1+index, 10)
		f.advanceClock(tillTime)
		for code, saleCount := range saleCounts {
			f.sendTransactions(code, f.buildSales(saleCount, tillTime, buildLine("milk", 100)))
		}
	}
	f.advanceClock("03 09:10")
	query := buildDayQuery(2, "sales_cents_total_change")
	query.CompareDays = 1
	assertRows(t, f.execute(0, query), "[0]")
}
