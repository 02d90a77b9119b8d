package watch

// Random histories of tills, rotations and faults, on a real watcher and directory.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// recordLines returns what a gateway would have: the cents of each second's transactions, and the days with a gap.
func (h *history) recordLines() (centsByTime map[int64][]int64, isGap map[cell.Day]bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	centsByTime, isGap = map[int64][]int64{}, map[cell.Day]bool{}
	linesByID := map[string][]byte{}
	for _, line := range h.lines {
		transaction, err := pos.Parse(line)
		if first := linesByID[transaction.ID]; err != nil || first != nil {
			var dated struct{ Time time.Time }
			h.requireSuccess(json.Unmarshal(line, &dated))
			day := h.getDay(dated.Time)
			isGap[day] = isGap[day] || err != nil || !bytes.Equal(first, line)
			continue
		}
		cents := int64(0)
		for _, item := range transaction.Items {
			cents += item.AmountCents
		}
		linesByID[transaction.ID] = line
		centsByTime[transaction.Time.Unix()] = append(centsByTime[transaction.Time.Unix()], cents)
	}
	return centsByTime, isGap
}

func (f *fixture) getDay(instant time.Time) cell.Day {
	day, _ := f.catalog.Stores[0].Calendar.GetSlot(instant)
	return day
}

func (f *fixture) listRefundGaps() map[cell.Day]bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isGap := map[cell.Day]bool{}
	for _, instant := range f.refundGapTimes {
		isGap[f.getDay(instant)] = true
	}
	return isGap
}

// checkReceipts requires that no receipt counts twice, and that each counts whole unless its day is a gap. Without
// faults, no day may be a gap.
func (h *history) checkReceipts() error {
	centsByTime, isGap := h.recordLines()
	for _, sold := range h.receipts {
		saved, isFlagged := centsByTime[sold.time.Unix()], isGap[h.getDay(sold.time)]
		isWhole := slices.Equal(saved, []int64{int64(sold.sumCents())})
		savedCents := int64(0)
		for _, cents := range saved {
			savedCents += cents
		}
		if savedCents > int64(sold.sumCents()) || !isWhole && !isFlagged || isFlagged && !h.hasFaults {
			return fmt.Errorf("receipt %d of %s has %d cents, and is saved with %v; its day is a gap: %t",
				sold.number, sold.time.UTC(), sold.sumCents(), saved, isFlagged)
		}
	}
	for unixTime := range centsByTime {
		if unixTime < saleTime.Unix() && !h.hasFaults {
			return fmt.Errorf("the receipt of %s precedes the correction window, and is saved", time.Unix(unixTime, 0).UTC())
		}
	}
	isRefundGap := h.listRefundGaps()
	for _, instant := range h.refundTimes {
		if day := h.getDay(instant) - cell.Day(h.catalog.CorrectionWindowDays); h.format != "csv" && !isRefundGap[day] {
			return fmt.Errorf("a lost refund of %s can change %s, which is no gap", instant.UTC(), day)
		}
	}
	if len(isRefundGap) > 0 && (!h.hasFaults || h.format == "csv") {
		return fmt.Errorf("no refund with an original is lost, and %d days are gaps", len(isRefundGap))
	}
	if h.pending != nil || h.getTrueTime().Sub(h.through) > 2*pollInterval {
		return fmt.Errorf("the claim ends at %s, with the pending days %v", h.through, h.pending)
	}
	return nil
}

func runHistory(f *fixture, seed uint64, profile string) {
	h := &history{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), hasFaults: profile == "faults"}
	h.format = []string{"csv", "jsonl", "poslog"}[seed%3]
	h.sharesNumbers = seed%9 == 0
	if profile == "encodings" {
		h.format, h.csvEncoding = "csv", []string{"utf-8", "utf-16le", "utf-16be"}[seed%3]
		h.writeMapping("")
	}
	h.prolog = map[string]string{"csv": header, "poslog": "<?xml version=\"1.0\"?>\n<POSLog>\n"}[h.format]
	h.idleTimeout, h.stepBytes = 0, []int64{0, 1500}[h.random.IntN(2)]
	h.appendText("spare.csv", "")
	h.clockLead.Store(int64(50 * oneDay))
	h.appendText("old", h.formatOldExport(1))
	h.restartJournal(h.prolog)
	h.startRelay()
	for range 150 {
		h.runStep()
	}
	h.endReceipts()
	h.scheduleCrash(0)
	h.setCatalogFault(0, nil)
	h.correctClock()
	h.startRelay()
	h.sleep(3 * rotationDelay)
	if h.heldName == ".moved" {
		h.moveFile(h.heldName, h.getPath("held"))
	}
	entries, err := os.ReadDir(h.directory)
	h.requireSuccess(err)
	for _, entry := range entries[1:] { // A rename ends each file but the mapping.
		h.moveFile(entry.Name(), h.getPath(entry.Name()+".ended"))
	}
	h.sleep(3 * rotationDelay)
	if err := h.checkReceipts(); err != nil {
		h.Fatalf("%s: %v\nsteps: %s\n%s", h.format, err, strings.Join(h.steps, ", "), &h.log)
	}
}

func TestEachReceiptCountsOnceOrItsDayIsAGap(t *testing.T) {
	for _, profile := range []string{"plain", "faults", "encodings"} {
		for seed := range uint64(*historyCount) {
			t.Run(fmt.Sprintf("%s/seed=%d", profile, seed), func(t *testing.T) {
				t.Parallel()
				runFixture(t, func(f *fixture) { runHistory(f, seed, profile) })
			})
		}
	}
}
