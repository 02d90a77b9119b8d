package importer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

var ledgerSeedCount = flag.Int("ledger-seed-count", 40, "the seeds of each format in the tests that call runLedgers")

// ledgerRun imports exports of one ledger, and compares the gateway with it.
type ledgerRun struct {
	*testStore
	random *rand.Rand
	style  exportStyle
	ledger []*ledgerReceipt
	// exported holds the latest copy of each receipt that an import has had, by its index in ledger.
	exported map[int]ledgerReceipt
	// isIrreparable is set once the gateway can have recorded a receipt that the ledger contradicts.
	isIrreparable bool
}

// formatRange exports ledger[first:end], with damage to one receipt in damageRate unless that is 0.
func (l *ledgerRun) formatRange(first, end, damageRate int) (header, rows string) {
	damages := map[*ledgerReceipt]int{}
	for index := first; index < end; index++ {
		l.exported[index] = *l.ledger[index]
		damage := 1 + l.random.IntN(damageCount-1)
		// A short last row refuses the whole file.
		if damageRate > 0 && l.random.IntN(damageRate) == 0 && (damage != damageLostField || index < end-3) {
			damages[l.ledger[index]] = damage
		}
	}
	return l.style.formatExport(l.ledger[first:end], damages)
}

// editReceipt changes one of ledger[first:end]: an amount of a sale, or the original of a return.
func (l *ledgerRun) editReceipt(first, end int) {
	index := first + l.random.IntN(end-first)
	if l.random.IntN(2) == 0 { // Returns are too few to be picked by chance.
		index = first + max(slices.IndexFunc(l.ledger[first:end],
			func(r *ledgerReceipt) bool { return r.kind == client.TypeReturn }), 0)
	}
	switch r := l.ledger[index]; {
	case r.kind == client.TypeSale:
		r.amounts = slices.Clone(r.amounts)
		r.amounts[0]++
	case r.kind == client.TypeReturn && index > 1 && l.ledger[index-2].kind == client.TypeSale && l.hasLinks():
		r.original = l.ledger[index-2]
	default:
		return
	}
	_, isExported := l.exported[index]
	l.isIrreparable = l.isIrreparable || isExported
}

func (l *ledgerRun) hasLinks() bool { return l.style.format != "square" }

// exportRange returns ledger[first:end] as two overlapping exports, in two files or joined in one. Unless isClean is
// set, the overlap can be too small to be evident, and a joined file can have page headers.
func (l *ledgerRun) exportRange(first, end, damageRate int, isEdited, isClean bool) []string {
	middle, overlapLength := (first+end)/2, csvfile.MinOverlapLength
	if !isClean && !isEdited {
		overlapLength = 1 + l.random.IntN(csvfile.MinOverlapLength+1)
	}
	header, earlier := l.formatRange(first, middle+overlapLength, damageRate)
	if isEdited {
		l.editReceipt(middle, end)
	}
	_, later := l.formatRange(middle, end, damageRate)
	isEvident := l.style.format == "csv" || l.style.hasLineNumbers || header == "" ||
		l.ledger[middle+overlapLength-1].time.Sub(l.ledger[middle].time) > csvfile.MaxConcurrentSpan
	switch join := l.random.IntN(4); {
	case join == 0 && (isEvident || !isClean):
		return []string{header + earlier + header + later}
	// Only line numbers make a headerless overlap importable, and without them only an undamaged one of several rows
	// is evident.
	case join == 1 && (header == "" || l.style.hasLineNumbers ||
		!isClean && damageRate == 0 && (overlapLength > 1 || len(l.ledger[middle].amounts) > 1)):
		return []string{header + earlier + later}
	case join == 2 && (!isClean || l.style.format == "csv" && l.style.hasLineNumbers):
		return []string{l.addPageHeaders(header, earlier), l.addPageHeaders(header, later)}
	}
	return []string{header + later, header + earlier}
}

func (l *ledgerRun) addPageHeaders(header, rows string) (content string) {
	for page := range slices.Chunk(strings.SplitAfter(rows, "\n"), 1+l.random.IntN(12)) {
		content += header + strings.Join(page, "")
	}
	return content
}

func (l *ledgerRun) runImport(mappingText string, files []string) *Report {
	l.Logf("import with\n%s%s", mappingText, strings.Join(files, "----\n"))
	report := must(l.importFiles(mappingText, files...))
	l.Logf("rejections %v after\n%s", must(l.gateway.ListRejected(l.Context())), joinMessages(report))
	return report
}

// checkDays requires each day to be a gap or to have exactly the exported receipts. It returns the gaps.
func (l *ledgerRun) checkDays() []string {
	gapDates, expected, netCents := l.listGapDates(), map[string][]string{}, int64(0)
	for _, r := range l.exported {
		originalKey := receiptid.Key{}
		if r.original != nil && l.hasLinks() {
			originalKey = receiptid.ParseID(r.original.formatID())
		}
		expected[r.date] = append(expected[r.date],
			fmt.Sprintln(r.time.Unix(), r.kind, len(r.amounts), r.sumAmounts(), originalKey.Lane, originalKey.Number))
		netCents += receipt.GetNetCents(receipt.TransactionKinds[r.kind], r.sumAmounts())
		if r.kind == client.TypeVoid {
			original := l.exported[slices.Index(l.ledger, r.original)]
			netCents -= original.sumAmounts()
		}
	}
	for _, date := range []string{"2027-01-02", "2027-01-03", "2027-01-04", "2027-01-05", "2027-01-06"} {
		var actual []string
		for _, t := range must(l.gateway.ListTransactions(l.Context(), []string{date})) {
			originalKey := receiptid.ParseID(*t.OriginalID) // Its date depends on the mapping.
			actual = append(actual,
				fmt.Sprintln(t.Time.Unix(), t.Type, t.Units, t.AmountCents, originalKey.Lane, originalKey.Number))
		}
		slices.Sort(actual)
		slices.Sort(expected[date])
		if !slices.Contains(gapDates, date) && !slices.Equal(actual, expected[date]) {
			l.Fatalf("%s is no gap and has\n%v, expected\n%v", date, actual, expected[date])
		}
	}
	recorded := must(l.gateway.GetTotals(l.Context())).Recorded
	if actual := recorded.SalesCents - recorded.RefundCents; gapDates == nil && actual != netCents {
		l.Fatalf("net sales are %d without a gap, expected %d", actual, netCents)
	}
	return gapDates
}

// importCleanFiles imports the whole ledger as overlapping exports, oldest first.
func (l *ledgerRun) importCleanFiles() {
	for first := 0; first < len(l.ledger)-8; first += 15 {
		files := l.exportRange(first, min(first+25, len(l.ledger)), 0, false, true)
		if report := l.runImport(l.style.formatMapping(true), files); len(report.Rejected) > 0 || l.checkDays() != nil {
			l.Fatalf("clean files gave a rejection or a gap: %s", joinMessages(report))
		}
	}
}

// importFaultyFiles imports random ranges with damage, edits and wrong mappings, and then the whole ledger.
func (l *ledgerRun) importFaultyFiles() {
	mapping := l.style.formatMapping(true)
	for step := range 4 {
		first := l.random.IntN(len(l.ledger) - 10)
		end := first + 10 + l.random.IntN(len(l.ledger)-first-9)
		switch fault := l.random.IntN(6); {
		case fault > 3 && step == 0:
			files := l.exportRange(0, end, 0, false, true)
			if l.random.IntN(2) == 0 {
				l.runImport(l.style.formatMapping(false), files)
				l.checkDays()
			} else {
				l.runImport(mapping+"time_zone: America/Denver", files)
				l.isIrreparable = l.isIrreparable || l.style.format != "jsonl"
			}
			l.runImport(mapping, files)
		case fault == 1:
			l.runImport(mapping, l.exportRange(first, end, 0, true, false))
		case fault == 2:
			l.runImport(mapping, l.exportRange(first, end, 0, false, false))
		default:
			l.runImport(mapping, l.exportRange(first, end, 8, false, false))
		}
		l.checkDays()
	}
	header, rows := l.formatRange(0, len(l.ledger), 0)
	l.runImport(mapping, []string{header + rows})
	l.checkDays()
	if l.isIrreparable {
		return
	}
	l.testStore = l.withTotals(l.formatTotalsRows(false, true)...)
	l.runImport(mapping, nil)
	if gapDates := l.checkDays(); gapDates != nil {
		l.Fatalf("the whole clean export and its totals left the gaps %v", gapDates)
	}
}

// runLedgers calls runCase with a new store and ledger for each format and seed.
func runLedgers(t *testing.T, runCase func(run *ledgerRun, seed uint64)) {
	for _, format := range []string{"csv", "poslog", "jsonl", "square", "toast", "shopify"} {
		for seed := range uint64(*ledgerSeedCount) {
			t.Run(fmt.Sprint(format, "/", seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 27))
				runCase(&ledgerRun{
					testStore: newTestStore(t, caseCatalog), random: random, style: generateStyle(random, format),
					ledger: restrictLedger(generateLedger(random), format), exported: map[int]ledgerReceipt{},
				}, seed)
			})
		}
	}
}

func TestImportsOfAKnownLedger(t *testing.T) {
	runLedgers(t, func(run *ledgerRun, seed uint64) {
		if seed%4 == 0 {
			run.importCleanFiles()
		} else {
			run.importFaultyFiles()
		}
	})
}
