package checker

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// The indexes of S1, S5 and S6 in chain.yaml.
const reliableIndex, unreliableIndex, clearingIndex = 0, 4, 5

// historyEditor plants one error in a correct history.
type historyEditor struct {
	*History
	t *testing.T
}

// findAnswer returns the last answer that matches.
func (e historyEditor) findAnswer(matches func(*answer) bool) *answer {
	for _, candidate := range slices.Backward(e.Answers) {
		if matches(candidate) {
			return candidate
		}
	}
	e.t.Fatal("the history has no suitable answer")
	return nil
}

// repeatAnswer appends a copy of the first answer that reports store S1, as a stale replica or a wrong 304 would.
func (e historyEditor) repeatAnswer() {
	stale := *e.Answers[slices.IndexFunc(e.Answers, func(a *answer) bool { return a.Versions["S1"] > 0 })]
	stale.Start, stale.End = time.Now(), time.Now()
	e.Answers = append(e.Answers, &stale)
}

func (e historyEditor) editDeltas(storeIndex int, edit func(*wire.Delta)) {
	for index, sent := range e.Stores[storeIndex].Pushes {
		var delta wire.Delta
		if err := proto.Unmarshal(sent.Delta, &delta); err != nil {
			e.t.Fatal(err)
		}
		edit(&delta)
		e.Stores[storeIndex].Pushes[index].Delta = encodeMessage(e.t, &delta)
	}
}

func (e historyEditor) editTransactions(storeIndex int, edit func(*transaction)) {
	for _, sent := range e.Stores[storeIndex].Batches {
		for index := range sent.Transactions {
			edit(&sent.Transactions[index])
		}
	}
}

// addLostSale adds a confirmed sale that no version holds.
func (e historyEditor) addLostSale(storeIndex int) {
	first := e.Stores[storeIndex].Batches[0]
	lost := first.Transactions[0]
	lost.ID = "lost"
	extra := *first
	extra.Transactions = []transaction{lost}
	e.Stores[storeIndex].Batches = append(e.Stores[storeIndex].Batches, &extra)
}

// appendCell sends one more version of store S1, with a cell in an hour without trade.
func (e historyEditor) appendCell(salesCents, shopperCount int64) {
	var last *wire.Summary
	e.editDeltas(reliableIndex, func(delta *wire.Delta) {
		if delta.Summary.Version > last.GetVersion() {
			last = delta.Summary
		}
	})
	row := binary.AppendVarint(binary.AppendVarint([]byte{0, 0b1001}, salesCents), shopperCount)
	delta := &wire.Delta{FromVersion: last.Version, Summary: last, Blocks: []*wire.Block{{Day: firstDay, Cells: row}}}
	last.Version++
	record := &e.Stores[reliableIndex]
	record.Pushes = append(record.Pushes, push{Delta: encodeMessage(e.t, delta), SeenAt: time.Now()})
}

func isWithholding(a *answer) bool { return !a.IsBatched && len(a.Coverage.Withholding) > 0 }

func hasPostedLate(a *answer) bool { return !a.IsBatched && len(a.Coverage.PostedLate) > 0 }

type plantedError struct {
	name, expectedCheck string
	plant               func(historyEditor)
}

var plantedErrors = []plantedError{
	{"version falls", checkMonotonic, historyEditor.repeatAnswer},
	{"acked version is lost", checkAckDurable, func(e historyEditor) {
		record := &e.Stores[reliableIndex]
		record.Acks = append(record.Acks, observation{Version: noVersion, Time: record.Acks[0].Time})
	}},
	{"total is wrong", checkAnswer, func(e historyEditor) {
		e.findAnswer((*answer).isComplete).Total = json.RawMessage(`{"sales_cents":1}`)
	}},
	{"batch omits rows", checkAnswer, func(e historyEditor) {
		// A comparison's rows may have only earlier sales, which another check covers.
		hasRows := func(a *answer) bool { return a.IsBatched && a.Query.CompareDays == 0 && string(a.Rows) != "[]" }
		e.findAnswer(hasRows).Rows = []byte("[]")
	}},
	{"version was never sent", checkAnswer, func(e historyEditor) {
		// A batch also reports the stores of its other queries.
		e.findAnswer(func(a *answer) bool { return !a.IsBatched && a.Versions["S1"] > 0 }).Versions["S1"] = noVersion
	}},
	{"store is silently absent", checkCoverage, func(e historyEditor) {
		clear(e.findAnswer((*answer).isComplete).Versions)
	}},
	{"open day is complete", checkCoverage, func(e historyEditor) {
		wrong := e.findAnswer(isWithholding)
		wrong.Status, wrong.Coverage = "complete", coverage{HasEnded: true, PostedLate: wrong.Coverage.PostedLate}
	}},
	{"partial has no cause", checkCoverage, func(e historyEditor) {
		wrong := e.findAnswer(func(a *answer) bool { return a.isComplete() && !a.IsBatched })
		wrong.Status, wrong.IsExact = "partial", false
	}},
	{"answer omits posted_late", checkCoverage, func(e historyEditor) {
		e.findAnswer(hasPostedLate).Coverage.PostedLate = nil
	}},
	{"late posting across the range is exact", checkMissingSales, func(e historyEditor) {
		for _, wrong := range e.Answers {
			wrong.IsExact = wrong.isComplete()
		}
	}},
	{"gateway omits posted_late", checkDayClose, func(e historyEditor) {
		e.editDeltas(reliableIndex, func(delta *wire.Delta) { delta.Summary.PostedLate = nil })
	}},
	{"day never closes", checkDayClose, func(e historyEditor) {
		e.editDeltas(reliableIndex, func(delta *wire.Delta) {
			delta.Summary.Withholding = []*wire.DayRange{{First: firstDay, Last: firstDay + 10}}
		})
	}},
	{"close omits a sale", checkDayClose, func(e historyEditor) { e.addLostSale(reliableIndex) }},
	{"fork loses a sale", checkMissingSales, func(e historyEditor) { e.addLostSale(unreliableIndex) }},
	{"forks leave no gap", checkMissingSales, func(e historyEditor) {
		for _, storeIndex := range []int{unreliableIndex, clearingIndex} {
			e.editDeltas(storeIndex, func(delta *wire.Delta) { delta.Summary.Gaps = nil })
		}
		for _, wrong := range e.Answers {
			wrong.Coverage.Gaps = nil
		}
	}},
	{"silence is not listed", checkGaps, func(e historyEditor) {
		for storeIndex := range unreliableIndex {
			e.editDeltas(storeIndex, func(delta *wire.Delta) { delta.Summary.Gaps = nil })
		}
	}},
	{"trading day is listed as silent", checkGaps, func(e historyEditor) {
		e.editDeltas(reliableIndex, func(delta *wire.Delta) {
			silence := &wire.Gap{First: firstDay, Last: firstDay, Reason: wire.Gap_NO_TRANSACTIONS}
			delta.Summary.Gaps = append(delta.Summary.Gaps, silence)
		})
	}},
	{"caveat has no cause", checkCoverage, func(e historyEditor) {
		e.editDeltas(reliableIndex, func(delta *wire.Delta) {
			caveat := &wire.Caveat{First: firstDay, Last: firstDay, Kind: wire.Caveat_UNLINKED_RETURNS}
			delta.Summary.Caveats = append(delta.Summary.Caveats, caveat)
		})
	}},
	{"replay ends a gap", checkGaps, func(e historyEditor) { e.Stores[unreliableIndex].Resolutions = nil }},
	{"gap is cleared without a request", checkGaps, func(e historyEditor) { e.Stores[clearingIndex].Resolutions = nil }},
	{"cleared gap is exact", checkCoverage, func(e historyEditor) {
		wrong := e.findAnswer(func(a *answer) bool {
			return a.isComplete() && !a.IsBatched && len(a.Coverage.Gaps) > 0 && a.Query.From == firstDay
		})
		wrong.IsExact = true
	}},
	{"cleared gap is not listed", checkCoverage, func(e historyEditor) {
		for _, wrong := range e.Answers {
			wrong.Coverage.Gaps = slices.DeleteFunc(wrong.Coverage.Gaps, func(next gap) bool { return isCleared(next.Reason) })
		}
	}},
	{"comparison reads another range", checkComparison, func(e historyEditor) {
		for _, wrong := range e.Answers {
			wrong.Query.CompareDays *= 2
		}
	}},
	{"upper bound omits folded sales", checkBounds, func(e historyEditor) {
		swapper := strings.NewReplacer("sales_cents_low", "sales_cents_high", "sales_cents_high", "sales_cents_low")
		for _, wrong := range e.Answers {
			wrong.Rows = []byte(swapper.Replace(string(wrong.Rows)))
		}
	}},
	{"comparison counts a day with a late posting", checkComparison, func(e historyEditor) {
		e.editDeltas(reliableIndex, func(delta *wire.Delta) {
			delta.Summary.PostedLate = &wire.PostedLate{FirstDay: firstDay, Days: bytes.Repeat([]byte{0xff}, 64)}
		})
	}},
	{"answer ignores a category's move", checkAnswer, func(e historyEditor) {
		for _, wrong := range e.Answers {
			// The two catalogs differ only by the move. The few answers before it may all omit that category.
			switch e.findCatalog(wrong.ChainRevision) {
			case e.Catalogs[0]:
				wrong.ChainRevision = e.Catalogs[1].Revision
			case e.Catalogs[1]:
				wrong.ChainRevision = e.Catalogs[0].Revision
			}
		}
	}},
	{"revision has two contents", checkCatalog, func(e historyEditor) {
		e.Revisions.Contents[1].Revision = e.Revisions.Contents[0].Revision
	}},
	{"acknowledged edit is lost", checkCatalog, func(e historyEditor) {
		e.Revisions.addEdit(ackedEdit{Name: "lost", Revision: e.Catalogs[1].Revision})
	}},
	{"replay counts a sale twice", checkExactlyOnce, func(e historyEditor) {
		first := e.Stores[unreliableIndex].Batches[0]
		first.Transactions = first.Transactions[1:]
	}},
	{"posted_late hides amounts that are booked early", checkExactlyOnce, func(e historyEditor) {
		e.Answers = nil
		e.editTransactions(unreliableIndex, func(entry *transaction) { entry.Time = entry.Time.AddDate(0, 0, 1) })
	}},
	{"version has two contents", checkOneContent, func(e historyEditor) {
		record := &e.Stores[reliableIndex]
		original := record.Pushes[0]
		e.editDeltas(reliableIndex, func(delta *wire.Delta) { delta.Summary.Digest++ })
		record.Pushes = append(record.Pushes, original)
	}},
	{"cell states 9 shoppers", checkThreshold, func(e historyEditor) { e.appendCell(1, minShoppers-1) }},
	{"cell is no sum of lines", checkPartition, func(e historyEditor) { e.appendCell(1, minShoppers) }},
	{"anonymous baskets count as shoppers", checkThreshold, func(e historyEditor) {
		e.editTransactions(reliableIndex, func(entry *transaction) { entry.Shopper = "" })
	}},
	{"one shopper's sales are released", checkIncrements, func(e historyEditor) {
		e.editTransactions(reliableIndex, func(entry *transaction) { entry.Shopper = "one" })
	}},
	{"returns are linked to the wrong cell", checkPartition, func(e historyEditor) {
		e.editTransactions(reliableIndex, func(entry *transaction) {
			if entry.isReturn() && len(entry.Lines) > 1 {
				entry.OriginalID = ""
			}
		})
	}},
	{"coupons are dropped", checkExactlyOnce, func(e historyEditor) {
		e.editTransactions(unreliableIndex, func(entry *transaction) {
			if entry.Type == typeSale {
				entry.Lines = append(entry.Lines, transactionLine{entry.Lines[0].Category, 0, -1})
			}
		})
	}},
	{"closure is compared like for like", checkComparison, func(e historyEditor) {
		for _, chain := range e.Catalogs {
			store := chain.Stores[reliableIndex]
			store.closures = append(store.closures, closureRule{From: firstDay, To: firstDay + 30, Weekday: -1})
		}
	}},
	{"one returner's category is shown", checkRefunds, func(e historyEditor) {
		e.editTransactions(reliableIndex, func(entry *transaction) {
			if entry.isReturn() {
				entry.Shopper = "one"
			}
		})
	}},
}

// sampleAnswers keeps about count answers, evenly spread, and the complete all-time answers of the agreement check.
func sampleAnswers(answers []*answer, count int) (sample []*answer) {
	for index, candidate := range answers {
		isAllTime := candidate.Query.From == firstDay && candidate.isComplete()
		if index%(len(answers)/count+1) == 0 || isAllTime {
			sample = append(sample, candidate)
		}
	}
	return sample
}

// testPlantedErrors saves a correct history, and requires that each check finds its error in an edited copy.
func testPlantedErrors(t *testing.T, correct *History) {
	correct.Answers = sampleAnswers(correct.Answers, 1500)
	path := filepath.Join(t.TempDir(), historyFileName)
	if err := correct.writeFile(path); err != nil {
		t.Fatal(err)
	}
	checkCopy := func(t *testing.T, plant func(historyEditor)) *Report {
		history, err := ReadHistory(path)
		if err != nil {
			t.Fatal(err)
		}
		plant(historyEditor{history, t})
		report := NewReport()
		history.Check(report)
		return report
	}
	if report := checkCopy(t, func(historyEditor) {}); !report.HasPassed() {
		t.Fatalf("the unedited copy failed:\n%v", report)
	}
	for _, planted := range slices.Concat(plantedErrors, plantedUnverifiedErrors) {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			if report := checkCopy(t, planted.plant); report.violationCounts[planted.expectedCheck] == 0 {
				t.Errorf("expected a violation of %s:\n%v", planted.expectedCheck, report)
			}
		})
	}
}
