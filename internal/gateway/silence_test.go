package gateway

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

var (
	silenceStoreCount = flag.Int("silence-stores", 1, "stores of each size in TestOrdinaryTrafficIsNeverSilent")
	silenceDayCount   = flag.Int("silence-days", 16, "days of each store in TestOrdinaryTrafficIsNeverSilent")
)

// salesByKind has, for each letter of a pattern, a day's sale counts at 09:00 and at 15:00.
var salesByKind = map[rune][2]int{'T': {30, 30}, 'm': {30, 0}, 'a': {0, 30}, 'q': {5, 5}, '1': {1, 0}, '.': {}}

func (s *testStore) sendDay(prefix string, offset int, kind rune) {
	start, counts := time.Duration(offset)*oneDay, salesByKind[kind]
	s.sendForCodes(true, slices.Concat(newSales(fmt.Sprint(prefix, offset, "m"), counts[0], start+9*time.Hour),
		newSales(fmt.Sprint(prefix, offset, "a"), counts[1], start+15*time.Hour))...)
}

// tradePattern has one letter for each day, and restarts the gateway after each.
func (s *testStore) tradePattern(pattern string) {
	for offset, kind := range pattern {
		s.sendDay("day", offset, kind)
		s.advanceTo(time.Duration(offset+1)*oneDay + time.Hour)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
	}
}

func TestSilenceIsAGapUntilItsSalesArrive(t *testing.T) {
	for pattern, expected := range map[string]string{
		"TTmT":                                 "2..2",
		"Tm.aT":                                "1..3",
		"T......":                              "1..6",
		"1.":                                   "1..1", // Without history, a whole day counts.
		"1a":                                   "",
		"qqqq..q":                              "", // The run usually has 20 sales.
		"qqqq...q":                             "4..6",
		"TTTTTT.TTTTTT.TTTTTT.TTTTTT.":         "6..6 13..13 20..20 27..27",
		"TTTTTTmTTTTTTmTTTTTTmTTTTTTm":         "6..6 13..13", // The weekday has its own hours.
		"TTTTTTTTTTTTTTTTTTTTTmTTTTTTmTTTTTTm": "21..21 28..28 35..35",
		"TT" + strings.Repeat(".", 45):         "2..46",
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			s := newTestStore(t)
			s.tradePattern(pattern)
			if actual := strings.NewReplacer("no_transactions ", "", ",", "").Replace(s.formatGaps()); actual != expected {
				t.Errorf("gaps are %q, expected %q", actual, expected)
			}
			for offset, kind := range pattern {
				if kind != 'T' {
					s.sendDay("late", offset, 'T')
				}
			}
			s.settle()
			s.requireGaps("")
		})
	}
}

func TestClosureAndDayCloseExplainSilence(t *testing.T) {
	s := newTestStore(t)
	s.tradePattern("TTTmTT.TTTTTT.")
	s.requireGaps("no_transactions 3..3, no_transactions 6..6, no_transactions 13..13")
	s.editStore(func(store *chain.Store) {
		store.WeeklyClosures = []chain.WeeklyClosure{{DayRange: cell.DayRange{Last: cell.MaxDay}, Weekday: time.Sunday}}
	})
	_, err := s.CloseDay(getTestDay(3), ControlTotals{Footfall: new(int64(30))}, CloseOptions{})
	s.requireNoError(err)
	s.requireGaps("")
}

func TestClosureDaysAreNoReferenceDays(t *testing.T) {
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) {
		store.Closures = []cell.DayRange{{First: getTestDay(2), Last: getTestDay(6)}}
	})
	s.tradePattern("TT11111T.T")
	s.requireGaps("no_transactions 8..8")
}

func TestNewDiskListsTheSilenceOfARemovedClosure(t *testing.T) {
	for _, isRemovedFirst := range []bool{false, true} {
		s := newTestStore(t)
		closure := cell.DayRange{First: getTestDay(2), Last: getTestDay(2)}
		s.editStore(func(store *chain.Store) { store.Closures = []cell.DayRange{closure} })
		s.tradePattern("TT.T")
		s.advanceTo(4*oneDay + 7*time.Hour)
		s.syncCentral()
		removeClosure := func(store *chain.Store) { store.Closures = nil }
		if isRemovedFirst {
			s.editStore(removeClosure)
		}
		s.replaceDisk(nil)
		s.syncCentral()
		s.editStore(removeClosure)
		s.advanceTo(4*oneDay + 9*time.Hour)
		s.requireGaps("gateway_replaced 4..4, no_transactions 2..2")
	}
}

func TestNewDiskKeepsTheSilenceAndTheUsualHours(t *testing.T) {
	s := newTestStore(t)
	s.tradePattern("TTmT")
	s.advanceTo(4*oneDay + 7*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.sendDay("day", 4, 'T')
	s.advanceTo(5 * oneDay)
	s.sendDay("day", 5, 'a')
	s.advanceTo(6 * oneDay)
	s.requireGaps("gateway_replaced 4..4, no_transactions 2..2, no_transactions 5..5")
}

// TestOrdinaryTrafficIsNeverSilent counts a day if any of its hourly versions lists it.
func TestOrdinaryTrafficIsNeverSilent(t *testing.T) {
	for _, basketsPerDay := range []int{5, 25, 100, 400, 1500} {
		t.Run(fmt.Sprint(basketsPerDay), func(t *testing.T) {
			t.Parallel()
			flaggedCount := 0
			for seed := range uint64(*silenceStoreCount) {
				s := newTestStore(t)
				feed := s.newFeed(seed, basketsPerDay)
				var flagged daySet
				for hour := range time.Duration(*silenceDayCount * cell.HoursPerDay) {
					s.runFeed(feed, time.Hour, (hour+1)*time.Hour+6*time.Minute)
					for _, gap := range s.GetStatus().Gaps {
						flagged.add(gap.First, gap.Last)
					}
				}
				flaggedCount += len(slices.Collect(flagged.iterateDays))
			}
			dayCount := *silenceStoreCount * *silenceDayCount
			t.Logf("%d of %d store-days were gaps", flaggedCount, dayCount)
			if 1000*flaggedCount >= dayCount {
				t.Error("expected under 0.1%")
			}
		})
	}
}

func BenchmarkFindSilentDaysInThreeYears(b *testing.B) {
	s := newTestStore(b)
	for offset := range 3 * 365 {
		for hour := 7; hour < 22; hour++ {
			s.engine.state.Activity.getCounts(getTestDay(-1 - offset))[hour] = 200
		}
	}
	for b.Loop() {
		s.engine.classifySilence()
	}
}

func TestLateUploadEndsAnAdoptedSilenceOnlyIfItFillsIt(t *testing.T) {
	const outageDay = 9
	for name, outage := range map[string][2]time.Duration{"unaligned": {625, 695}, "first hours": {540, 660}} {
		t.Run(name, func(t *testing.T) {
			s := newLaneStore(t)
			s.setLanes(chain.Lane{ID: "a", From: new(getTestDay(8))}, chain.Lane{ID: "b", From: new(getTestDay(8))})
			sendMinutes := func(day, first, end time.Duration) {
				var sales []simulate.Transaction
				for minute := first; minute < end; minute++ {
					sinceStart := day*oneDay + minute*time.Minute
					sales = append(sales, newSale(sinceStart.String(), sinceStart, 100))
					sales[len(sales)-1].Shopper = sinceStart.String()
				}
				if day < 8 {
					_, err := s.Ingest(encodeLines(t, sales), false)
					s.requireNoError(err)
				} else {
					s.confirmInRelay(s.a, s.a, s.clock.now.Sub(testStart), sales...)
				}
			}
			tradeDay := func(day time.Duration) {
				s.clock.now = testStart.Add(day*oneDay + 13*time.Hour)
				if day == outageDay {
					sendMinutes(day, 540, outage[0])
					sendMinutes(day, outage[1], 780)
				} else {
					sendMinutes(day, 540, 780)
				}
				s.reportUntil(day*oneDay+19*time.Hour, s.a, s.b)
				s.syncCentral()
			}
			for day := range time.Duration(outageDay + 1) {
				tradeDay(day)
			}
			s.takeOverAt(outageDay*oneDay + 20*time.Hour)
			sendMinutes(outageDay, 780, 800)
			tradeDay(10)
			s.requireGaps("no_transactions 9..9")
			sendMinutes(outageDay, outage[0], outage[1])
			tradeDay(11)
			s.requireGaps("")
		})
	}
}

// Hour 11 usually has 40 returns and no sale. The cells of the reference days have no footfall for it.
func TestTakeoverKeepsTheSilenceOfAnHourOfReturns(t *testing.T) {
	const outageDay = 9
	s := newLaneStore(t)
	s.setLanes(chain.Lane{ID: "a", From: new(getTestDay(9))}, chain.Lane{ID: "b", From: new(getTestDay(9))})
	tradeDay := func(day time.Duration) {
		var lines []simulate.Transaction
		for minute := 10 * time.Hour; minute < 13*time.Hour; minute += time.Minute {
			instant := day*oneDay + minute
			line := newSale(instant.String(), instant, 100)
			if minute.Truncate(time.Hour) == 11*time.Hour {
				line = newReturn(line.ID, (instant - time.Hour).String(), instant, 50)
			}
			line.Shopper = line.ID
			if line.OriginalID == "" || day != outageDay && minute%(3*time.Minute) != 0 {
				lines = append(lines, line)
			}
		}
		s.clock.now = testStart.Add(day*oneDay + 13*time.Hour)
		if day < outageDay {
			_, err := s.Ingest(encodeLines(t, lines), false)
			s.requireNoError(err)
		} else {
			s.confirmInRelay(s.a, s.a, day*oneDay+13*time.Hour, lines...)
		}
		s.reportUntil(day*oneDay+19*time.Hour, s.a, s.b)
		s.syncCentral()
	}
	for day := range time.Duration(outageDay + 1) {
		tradeDay(day)
	}
	if gaps := s.formatGaps(); gaps != "no_transactions 9..9" {
		t.Fatalf("the gaps before the takeover are %q, expected the silence of day 9", gaps)
	}
	s.recoverAt(outageDay*oneDay + 20*time.Hour)
	tradeDay(10)
	tradeDay(11)
	if !s.isFlagged(outageDay) {
		t.Error("day 9 is exact without its returns")
	}
}
