package watch

// Random histories of tills, rotations, losses, repeats, restarts and totals. The oracle is the tills' journal.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

var historyCount = flag.Int("histories", 24, "number of random histories, of which every second one has faults")

const historyDayCount, historyTillCount = 3, 2

// tillReceipt is a sale, or a return of the one row of original.
type tillReceipt struct {
	till, number         int
	time                 time.Time
	rowCount, firstCents int
	original             *tillReceipt
}

// sumCents adds the rows, each of which has a cent more than the one before it.
func (r tillReceipt) sumCents() int { return r.rowCount*r.firstCents + r.rowCount*(r.rowCount-1)/2 }

func (r tillReceipt) getType() string {
	if r.original != nil {
		return "return"
	}
	return "sale"
}

func (r tillReceipt) formatRecords(format string) (rows []string) {
	instant, items, link, originalID := r.time.UTC().Format(time.RFC3339), "", ",,", ""
	if r.original != nil {
		link = fmt.Sprintf("%d,%d,%s", r.original.number, r.original.till, cell.GetDay(r.original.time))
		originalID = fmt.Sprintf(`"original_id":"%d",`, r.original.number)
	}
	for cents := r.firstCents; cents < r.firstCents+r.rowCount; cents++ {
		amount := fmt.Sprintf("%d.%02d", cents/100, cents%100)
		rows = append(rows, fmt.Sprintf("%d,%d,%s,milk,1,%s,%s,%s\n", r.till, r.number, instant, amount, r.getType(), link))
		items += "<LineItem><Sale><MerchandiseHierarchy>milk</MerchandiseHierarchy><ExtendedAmount>" + amount +
			"</ExtendedAmount><Quantity>1</Quantity></Sale></LineItem>"
	}
	switch format {
	case "jsonl":
		return []string{fmt.Sprintf(`{"id":"%d","type":%q,%s"time":%q,"lines":[{"category":"milk","units":%d,`+
			`"amount_cents":%d}]}`+"\n", r.number, r.getType(), originalID, instant, r.rowCount, r.sumCents())}
	case "poslog":
		return []string{fmt.Sprintf("<Transaction><WorkstationID>%d</WorkstationID><SequenceNumber>%d</SequenceNumber>"+
			"<EndDateTime>%s</EndDateTime><RetailTransaction>%s</RetailTransaction></Transaction>\n",
			r.till, r.number, instant, items)}
	}
	return rows
}

type history struct {
	*store
	random                       *rand.Rand
	format, prolog, encodingName string
	// hasFaults allows the steps that lose or double receipts, or omit totals.
	hasFaults bool
	receipts  []*tillReceipt
	// unwritten has what each till has yet to write of its receipt.
	unwritten [historyTillCount + 1]string
	fileCount int
	steps     []string
}

func getJournalName(till int) string { return fmt.Sprint("till", till) }

func (h *history) createName() string {
	h.fileCount++
	return fmt.Sprint("file", h.fileCount)
}

func (h *history) encode(text string) string { return h.encodeText(h.encodingName, text) }

// sell gives each receipt its own time and amount, so that no loss and repeat cancel.
func (h *history) sell(till int) *tillReceipt {
	h.setClock(h.now.Add(time.Duration(1+h.random.IntN(600)) * time.Second))
	number := len(h.receipts) + 1
	sold := &tillReceipt{till, number, h.now, 1 + h.random.IntN(3), 100 + h.random.IntN(90_000), nil}
	if number > 1 && h.format != "poslog" && h.random.IntN(4) == 0 {
		original := h.receipts[h.random.IntN(number-1)]
		isReturned := slices.ContainsFunc(h.receipts, func(r *tillReceipt) bool { return r.original == original })
		if original.original == nil && !isReturned {
			sold.rowCount, sold.firstCents, sold.original = 1, original.firstCents, original
		}
	}
	h.receipts = append(h.receipts, sold)
	return sold
}

func (h *history) appendBytes(till int) {
	if h.unwritten[till] == "" {
		h.unwritten[till] = strings.Join(h.sell(till).formatRecords(h.format), "")
	}
	length := min(len(h.unwritten[till]), 1+h.random.IntN(2*len(h.unwritten[till])+40))
	h.appendText(getJournalName(till), h.encode(h.unwritten[till][:length]))
	h.unwritten[till] = h.unwritten[till][length:]
}

func (h *history) endReceipt(till int) {
	h.appendText(getJournalName(till), h.encode(h.unwritten[till]))
	h.unwritten[till] = ""
}

// readDirectory starts the relay, and waits until it has listed and read each file.
func (h *history) readDirectory() {
	h.startRelay()
	h.sleep(2 * pollInterval)
}

func (h *history) rotateJournal(till int) {
	h.endReceipt(till)
	name, prolog := getJournalName(till), h.prolog
	content := h.readText(name)
	switch h.random.IntN(5) {
	case 0:
		h.moveFile(name, h.getPath(h.createName()))
	case 1:
		h.readDirectory()
		h.archiveFile(name)
		h.sleep(2 * rotationDelay)
	case 2:
		h.writeText(h.createName(), compressText(content))
		h.requireSuccess(os.Remove(h.getPath(name)))
	case 3: // The till keeps its file open, and may keep its offset.
		h.readDirectory()
		prolog = strings.Repeat("\x00", h.random.IntN(2)*len(content))
		fallthrough
	default:
		h.writeText(h.createName(), content)
	}
	h.writeText(name, h.encode(prolog))
}

// repeatExport writes the finished receipts since some time again, after edit has changed each.
func (h *history) repeatExport(edit func(*tillReceipt)) {
	text := h.prolog
	for till := range historyTillCount {
		h.endReceipt(till + 1)
	}
	for _, sold := range h.receipts[h.random.IntN(len(h.receipts)+1):] {
		repeated := *sold
		edit(&repeated)
		text += strings.Join(repeated.formatRecords(h.format), "")
	}
	h.writeText(h.createName(), h.encode(text))
}

// formatReport returns the true totals of till, or of the whole store for 0.
func (h *history) formatReport(day cell.Day, till int) string {
	var salesCents, refundCents, saleCount, count int
	for _, r := range h.receipts {
		if cell.GetDay(r.time) != day || till != 0 && r.till != till {
			continue
		}
		count++
		if r.original == nil {
			salesCents, saleCount = salesCents+r.sumCents(), saleCount+1
		} else {
			refundCents += r.sumCents()
		}
	}
	return fmt.Sprintf("date,till,sales_cents,refund_cents,footfall,transaction_count\n%s,%s,%d,%d,%d,%d\n",
		day, strings.TrimPrefix(fmt.Sprint(till), "0"), salesCents, refundCents, saleCount, count)
}

func (h *history) writeReport(day cell.Day, till int) {
	name, report := fmt.Sprint("z", till, "-", day), h.formatReport(day, till)
	switch kind := h.random.IntN(4); {
	case kind == 0 && h.hasFaults:
	case kind == 1: // Two of its columns are swapped at first.
		h.writeText(name, h.encode(strings.NewReplacer("sales_", "refund_", "refund_", "sales_").Replace(report)))
		h.sleep(time.Duration(h.random.IntN(20)) * time.Second)
		h.writeText(name, h.encode(report))
	case kind == 2:
		h.appendText(fmt.Sprint("z", till), h.encode(report))
	default:
		h.writeText(name, h.encode(report))
		h.readDirectory()
		h.requireSuccess(os.Remove(h.getPath(name)))
		h.sleep(2 * rotationDelay)
	}
}

func (h *history) runStep() {
	type step struct {
		name   string
		weight int
		run    func()
	}
	till := 1 + h.random.IntN(historyTillCount)
	name := getJournalName(till)
	steps := []step{
		{"append", 24, func() { h.appendBytes(till) }},
		{"pause", 4, func() { h.sleep(time.Duration(h.random.IntN(1500)) * time.Millisecond) }},
		{"idle", 3, func() { h.sleep(time.Duration(6+h.random.IntN(8)) * time.Second) }},
		{"rotate", 3, func() { h.rotateJournal(till) }},
		{"repeat export", 1, func() { h.repeatExport(func(*tillReceipt) {}) }},
		{"rewrite", 1, func() { h.writeText(name, h.readText(name)) }},
		{"replace", 1, func() {
			h.writeText(".temporary", h.readText(name))
			h.moveFile(".temporary", h.getPath(name))
		}},
		{"add a note", 1, func() { h.writeText(h.createName(), "Call the bank.\n") }},
		{"stop", 1, func() { h.stop() }},
		{"kill", 1, h.killRelay},
		{"start", 4, h.startRelay},
		{"disconnect", 1, func() { h.handler.Store(nil) }},
		{"connect", 2, h.connectGateway},
		{"replace gateway", 1, h.replaceGateway},
	}
	if h.hasFaults && h.random.IntN(3) == 0 {
		steps = append(steps,
			step{"lose a receipt", 1, func() { h.sell(till) }},
			step{"tear", 1, func() { h.unwritten[till] = "" }},
			step{"truncate", 1, func() { h.writeText(name, "") }},
			step{"zero", 1, func() { h.unwritten[till] = strings.Repeat("\x00", len(h.unwritten[till])) }},
			step{"remove", 1, func() { h.archiveFile(name); h.writeText(name, h.encode(h.prolog)) }},
			step{"rename lanes", 1, func() { h.repeatExport(func(r *tillReceipt) { r.till += 10 }) }},
			step{"renumber", 1, func() { h.repeatExport(func(r *tillReceipt) { r.number += 1000 }) }},
		)
	}
	var choices []step
	for _, choice := range steps {
		choices = append(choices, slices.Repeat([]step{choice}, choice.weight)...)
	}
	chosen := choices[h.random.IntN(len(choices))]
	h.steps = append(h.steps, fmt.Sprint(chosen.name, " ", till))
	chosen.run()
	synctest.Wait()
}

// checkDay requires an exact day to have the tills' receipts, and each later return of them. It reports whether day is
// exact.
func (h *history) checkDay(day cell.Day, mustBeExact bool) bool {
	describe := func(r *tillReceipt) string {
		return fmt.Sprint(r.getType(), " ", r.time.Unix(), r.rowCount, r.sumCents())
	}
	var expected []string
	flags, recorded := h.listFlags(day), h.listRecorded(day)
	for _, r := range h.receipts {
		returnDay := cell.GetDay(r.time)
		if returnDay == day {
			expected = append(expected, describe(r))
		} else if r.original != nil && cell.GetDay(r.original.time) == day && flags == nil && h.hasReported(returnDay) &&
			!slices.Contains(h.listRecorded(returnDay), describe(r)) {
			h.Errorf("%s is exact without the return %d of %s", day, r.number, returnDay)
		}
	}
	slices.Sort(expected)
	if flags == nil && !slices.Equal(recorded, expected) || flags != nil && mustBeExact {
		h.Errorf("%s has the flags %q and the transactions\n%q; the tills have\n%q", day, flags, recorded, expected)
	}
	return flags == nil
}

// hasReported reports whether the gateway has totals of day, from which it can know of a missing return.
func (h *history) hasReported(day cell.Day) bool {
	return slices.Contains(h.listFlags(day), "control_total_mismatch") || h.listFlags(day) == nil
}

func runHistory(s *store, seed uint64) (exactDayCount int) {
	h := &history{store: s, random: rand.New(rand.NewPCG(seed, 0)), hasFaults: seed%2 == 1}
	h.format = []string{"csv", "jsonl", "poslog"}[seed%3]
	if h.format == "csv" {
		h.encodingName = []string{"utf-8", "utf-16le"}[h.random.IntN(2)]
	}
	h.prolog = map[string]string{"csv": linkedHeader, "poslog": "<?xml version=\"1.0\"?>\n<POSLog>\n"}[h.format]
	h.stop()
	h.writeText(".mapping", fmt.Sprintf("%sencoding: %q\n", linkedMappingText, h.encodingName))
	h.stepBytes = []int64{0, 3000}[h.random.IntN(2)]
	reportingTills := []int{0}
	if h.random.IntN(2) == 0 {
		h.tills, reportingTills = []string{"1", "2"}, []int{1, 2}
	}
	for till := range historyTillCount {
		h.writeText(getJournalName(till+1), h.encode(h.prolog))
	}
	for day := firstDay; day < firstDay+historyDayCount; day++ {
		h.setClock(day.Time().Add(5 * time.Hour))
		for range 40 {
			h.runStep()
		}
		for till := range historyTillCount {
			h.endReceipt(till + 1)
		}
		if h.random.IntN(2) == 0 {
			h.setClock((day + 1).Time().Add(time.Hour))
		}
		for _, till := range reportingTills {
			h.writeReport(day, till)
		}
		for earlier := firstDay; earlier < day; earlier++ {
			h.checkDay(earlier, false)
		}
	}
	h.connectGateway()
	h.startRelay()
	h.advanceTo(historyDayCount, 1)
	h.advanceTo(historyDayCount, 23)
	h.settle()
	for day := firstDay; day < firstDay+historyDayCount; day++ {
		if h.checkDay(day, !h.hasFaults) {
			exactDayCount++
		}
	}
	if h.Failed() {
		h.Logf("%s: %s\n%s", h.format, strings.Join(h.steps, ", "), &h.log)
	}
	return exactDayCount
}

func TestExactDayEqualsTheTillsJournal(t *testing.T) {
	var exactDayCounts [2]atomic.Int64
	t.Cleanup(func() {
		t.Logf("exact days: %d without faults, and %d with", exactDayCounts[0].Load(), exactDayCounts[1].Load())
	})
	for seed := range uint64(*historyCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runStore(t, func(s *store) { exactDayCounts[seed%2].Add(int64(runHistory(s, seed))) })
		})
	}
}
