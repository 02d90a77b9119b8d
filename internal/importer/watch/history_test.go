package watch

// Random histories of tills, rotations and faults, on a real watcher and directory.

import (
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing/synctest"
	"time"
)

var historyCount = flag.Int("histories", 60, "number of random histories of each profile")

// historyReceipt is sold at its own second.
type historyReceipt struct {
	lane, number         int
	time                 time.Time
	rowCount, firstCents int
}

// sumCents adds the rows, each of which has a cent more than the one before it.
func (r historyReceipt) sumCents() int { return r.rowCount*r.firstCents + r.rowCount*(r.rowCount-1)/2 }

func (r historyReceipt) formatRecords(format string) (rows []string) {
	instant, items := r.time.UTC().Format(time.RFC3339), ""
	for cents := r.firstCents; cents < r.firstCents+r.rowCount; cents++ {
		amount := fmt.Sprintf("%d.%02d", cents/100, cents%100)
		rows = append(rows, fmt.Sprintf("%d,%d,%s,milk,1,%s\n", r.lane, r.number, instant, amount))
		items += "<LineItem><Sale><MerchandiseHierarchy>milk</MerchandiseHierarchy><ExtendedAmount>" + amount +
			"</ExtendedAmount><Quantity>1</Quantity></Sale></LineItem>"
	}
	switch format {
	case "jsonl":
		return []string{fmt.Sprintf(`{"id":"%d","type":"sale","time":%q,"lines":[{"category":"milk","units":1,`+
			`"amount_cents":%d}]}`+"\n", r.number, instant, r.sumCents())}
	case "poslog":
		return []string{fmt.Sprintf("<Transaction><WorkstationID>%d</WorkstationID><SequenceNumber>%d</SequenceNumber>"+
			"<EndDateTime>%s</EndDateTime><RetailTransaction>%s</RetailTransaction></Transaction>\n",
			r.lane, r.number, instant, items)}
	}
	return rows
}

type history struct {
	*fixture
	random         *rand.Rand
	format, prolog string
	// hasFaults allows the steps after which the watcher may need a gap.
	hasFaults bool
	// sharesNumbers lets two lanes use one receipt number, which only the default receipt_scope allows.
	sharesNumbers bool
	// csvEncoding, unless it is empty, is that of a CSV till that may also omit its header after a truncation.
	csvEncoding string
	receipts    []historyReceipt
	// openRecords has what each lane has yet to write of its receipt, and remainder the rest of a record.
	openRecords [2][]string
	remainder   string
	// isObserved is set once a listing has shown a receipt of the current journal. Nothing can show the loss of others.
	isObserved, hasReceipt, isRunning bool
	fileCount                         int
	steps                             []string
	// heldName is the current name of a file that its till never reopens.
	heldName string
	// refundTimes has the times of the input that is unreadable or lost, and can be a refund.
	refundTimes []time.Time
}

func (h *history) sleep(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
	h.isObserved = h.isObserved || h.hasReceipt && h.isRunning && !h.hasCrashed() &&
		duration > maxListingInterval+pollInterval
}

func (h *history) appendRecord() {
	lane := h.random.IntN(len(h.openRecords))
	if len(h.openRecords[lane]) == 0 {
		h.clockLead.Add(int64(time.Second))
		sold := historyReceipt{lane + 1, len(h.receipts) + 1, h.getTrueTime(), 1 + h.random.IntN(3), 100 + h.random.IntN(3)}
		h.receipts, h.openRecords[lane] = append(h.receipts, sold), sold.formatRecords(h.format)
	}
	record, length := h.openRecords[lane][0], len(h.openRecords[lane][0])
	if h.random.IntN(4) == 0 {
		// What remains of a shorter one after a tear would be part of the next row's lane, and show nothing.
		length = 2 + h.random.IntN(length-3)
	}
	h.appendText("journal", h.encodeText(h.csvEncoding, h.remainder+record[:length]))
	h.openRecords[lane], h.remainder = h.openRecords[lane][1:], record[length:]
	h.hasReceipt = h.hasReceipt || length == len(record)
}

func (h *history) endReceipts() {
	if text := h.remainder + strings.Join(slices.Concat(h.openRecords[:]...), ""); text != "" {
		h.appendText("journal", h.encodeText(h.csvEncoding, text))
	}
	h.remainder, h.openRecords = "", [2][]string{}
}

func (h *history) createName() string {
	h.fileCount++
	return fmt.Sprint("journal.", h.fileCount)
}

func (h *history) restartJournal(text string) {
	h.writeText("journal", h.encodeText(h.csvEncoding, text))
	h.stampTimes(".")
	h.isObserved, h.hasReceipt = false, false
}

func compressText(text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte(text)) // A buffer never fails.
	writer.Close()
	return compressed.String()
}

func (h *history) rotateJournal() {
	if !h.isObserved {
		return
	}
	h.endReceipts()
	content, kindCount := h.readText("journal"), 5
	if h.hasFaults {
		kindCount++
	}
	kind, prolog := h.random.IntN(kindCount), h.prolog
	h.steps = append(h.steps, fmt.Sprint("kind ", kind))
	switch kind {
	case 0:
		h.moveFile("journal", h.getPath(h.createName()))
	case 1:
		h.moveFile("journal", filepath.Join(h.stateDirectory, "archived"))
	case 2:
		h.writeText(h.createName(), compressText(content))
		h.requireSuccess(os.Remove(h.getPath("journal")))
	case 3, 4:
		h.writeText(h.createName(), content)
		fallthrough
	default: // The copy is outside the directory.
		if h.random.IntN(2) == 0 && h.hasReadHeader() {
			prolog = strings.Repeat("\x00", h.random.IntN(2)*len(content))
		}
	}
	h.restartJournal(prolog)
}

// truncateSpareJournal loses a sale in a file that no listing shows with content.
func (h *history) truncateSpareJournal() {
	if !h.isObserved {
		return
	}
	h.sleep(timestampResolution + pollInterval)
	sold := historyReceipt{3, len(h.receipts) + 1, h.getTrueTime(), 1, 100}
	h.receipts = append(h.receipts, sold)
	h.appendText("spare.csv", h.prolog+sold.formatRecords(h.format)[0])
	h.writeText("spare.csv", "")
	if sold.number%2 == 0 { // Another lane's journal is no copy.
		h.appendText(fmt.Sprint("spare", sold.number, ".csv"), "")
	}
	h.refundTimes = append(h.refundTimes, sold.time)
}

// sellReceipt returns the record of a new receipt of lane.
func (h *history) sellReceipt(lane int) string {
	h.clockLead.Add(int64(time.Second))
	sold := historyReceipt{lane, len(h.receipts) + 1, h.getTrueTime(), 1, 100}
	h.receipts = append(h.receipts, sold)
	return sold.formatRecords(h.format)[0]
}

// appendToHeldFile also moves that file out of the pattern, once a running watcher has saved its record.
func (h *history) appendToHeldFile() {
	text := h.sellReceipt(4)
	if h.heldName == "" {
		h.heldName, text = "held", h.prolog+text
	}
	h.appendText(h.heldName, h.encodeText(h.csvEncoding, text))
	h.sleep(2 * rotationDelay)
	if h.heldName == "held" && h.isRunning && !h.hasCrashed() {
		h.heldName = ".moved"
		h.moveFile("held", h.getPath(h.heldName))
		h.sleep(2 * rotationDelay)
	}
}

func (h *history) writeMalformedRefund() {
	text := map[string]string{
		"jsonl": `{"id":"0","type":"return","orig` + "\n", "poslog": "<Transaction>&<TransactionLink/></Transaction>",
	}
	if text[h.format] != "" {
		h.writeText(h.createName(), h.prolog+text[h.format]+h.sellReceipt(7))
		h.refundTimes = append(h.refundTimes, h.getTrueTime())
	}
}

// rebootUnderWrongClock follows a downtime of days, in which a sale is lost.
func (h *history) rebootUnderWrongClock() {
	h.stopRelay(true)
	h.endReceipts()
	h.clockLead.Add(int64(oneDay))
	h.truncateSpareJournal()
	h.clockLead.Add(int64(2 * oneDay))
	h.startUnderWrongClock(time.Duration(h.random.IntN(201)-100) * oneDay)
	h.isRunning = true
	h.sleep(3 * rotationDelay)
}

// hasReadHeader reports whether the till may leave out the next header.
func (h *history) hasReadHeader() bool {
	return h.hasFaults || h.format != "csv" || h.csvEncoding != ""
}

func (h *history) writeMapping(edit string) {
	h.writeText(".mapping", fmt.Sprintf("%sencoding: %q\n%s", mappingText, h.csvEncoding, edit))
}

func (h *history) stopRelay(kills bool) {
	if h.isRunning && kills {
		h.kill()
	}
	h.stop()
	h.isRunning = false
}

func (h *history) startRelay() {
	if !h.isRunning {
		h.startWatcher()
	}
	h.isRunning = true
}

func (h *history) editMapping() {
	edits := []string{"", "categories: {Oats: bread}\n", "categories: {milk: bread}\n"}
	if h.hasFaults && !h.sharesNumbers {
		edits = append(edits, "receipt_scope: day\n", "receipt_scope: store\n", "receipt_scope: time\n")
	}
	h.stopRelay(false)
	h.writeMapping(edits[h.random.IntN(len(edits))])
	h.startRelay()
}

func (h *history) runStep() {
	type step struct {
		name   string
		weight int
		run    func()
	}
	steps := []step{
		{"append", 20, h.appendRecord},
		{"pause", 4, func() { h.sleep(time.Duration(h.random.IntN(1500)) * time.Millisecond) }},
		{"idle", 4, func() { h.sleep(time.Duration(7+h.random.IntN(8)) * time.Second) }},
		{"night", 1, func() { h.endReceipts(); h.clockLead.Add(int64(24 * time.Hour)) }},
		{"rotate", 3, h.rotateJournal},
		{"append to held file", 1, h.appendToHeldFile},
		{"repeat old export", 1, func() { h.writeText(h.createName(), h.formatOldExport(2)) }},
		{"rewrite", 1, func() {
			if h.hasReceipt || h.hasFaults { // Without a receipt, it equals a write and a truncation.
				h.writeText("journal", h.readText("journal"))
			}
		}},
		{"replace", 1, func() {
			if h.isObserved {
				h.writeText(".temporary", h.readText("journal"))
				h.moveFile(".temporary", h.getPath("journal"))
				h.isObserved = false
			}
		}},
		{"replace and truncate", 1, func() {
			if h.isObserved && h.csvEncoding != "" {
				h.endReceipts()
				h.writeText(h.createName(), h.readText("journal"))
				h.writeText(".temporary", h.readText("journal"))
				h.moveFile(".temporary", h.getPath("journal"))
				h.restartJournal("")
			}
		}},
		{"restart offline", 1, func() {
			h.sleep(3 * rotationDelay)
			h.stopRelay(false)
			h.isClockUnchecked.Store(true)
			h.startRelay()
			h.sleep(pollInterval)
		}},
		{"clock confirmed", 1, h.correctClock},
		{"edit mapping", 1, func() {
			if !h.hasFaults {
				h.sleep(3 * rotationDelay) // A restart makes a gap of a file that has left, and is not finished.
			}
			h.editMapping()
		}},
	}
	if h.hasFaults {
		steps = append(steps,
			step{"stop", 1, func() { h.stopRelay(false) }},
			step{"kill", 1, func() { h.stopRelay(true) }},
			step{"start", 4, h.startRelay},
			step{"crash in a commit", 1, func() { h.scheduleCrash(1 + h.random.IntN(3)) }},
			step{"tear", 1, func() { h.remainder = "" }},
			step{"truncate spare", 1, h.truncateSpareJournal},
			step{"move open file away", 1, h.moveOpenFileAway},
			step{"export under another lane", 1, h.exportUnderAnotherLane},
			step{"export under other numbers", 1, h.exportUnderOtherNumbers},
			step{"zero rows", 1, h.writeZeroedRows},
			step{"change store value", 1, h.exportUnderChangedStoreValue},
			step{"malformed refund", 1, h.writeMalformedRefund},
			step{"wrong clock", 1, h.rebootUnderWrongClock},
			step{"gateway hangs", 1, func() { h.setCatalogFault(5*time.Second, nil) }},
			step{"no catalog", 1, func() { h.setCatalogFault(0, errors.New("no gateway has replied")) }},
			step{"gateway replies", 3, func() { h.setCatalogFault(0, nil); h.correctClock() }})
	}
	var choices []step
	for _, choice := range steps {
		choices = append(choices, slices.Repeat([]step{choice}, choice.weight)...)
	}
	chosen := choices[h.random.IntN(len(choices))]
	h.steps = append(h.steps, chosen.name+time.Now().UTC().Format(" 04:05.0"))
	chosen.run()
	synctest.Wait()
	if h.hasCrashed() {
		h.stopRelay(true)
	}
}
