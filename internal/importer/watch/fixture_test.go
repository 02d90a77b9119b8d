package watch

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/lane"
)

const (
	oneDay      = 24 * time.Hour
	idleTimeout = time.Minute
	header      = "Lane,Receipt,Time,Category,Units,Amount\n"
	mappingText = "shopper_id: none\ntime_zone: UTC\nwrites_equal_rows: true\n" +
		"columns: {lane: Lane, receipt: Receipt, time: Time, category: Category, quantity: Units, amount: Amount}\n"
	linkedHeader      = "Lane,Receipt,Time,Category,Units,Amount,Type,From,FromLane,FromDate\n"
	linkedMappingText = "shopper_id: none\ntime_zone: UTC\nwrites_equal_rows: true\ncolumns: {lane: Lane, " +
		"receipt: Receipt, time: Time, category: Category, quantity: Units, amount: Amount, type: Type, " +
		"original_receipt: From, original_lane: FromLane, original_date: FromDate}\n"
)

var saleTime = time.Date(2026, 1, 13, 15, 0, 0, 0, time.UTC)

// formatRows returns one row of 100 cents on lane 1 for each of the receipt numbers.
func formatRows(numbers ...int) (rows string) {
	for _, number := range numbers {
		rows += fmt.Sprintf("1,%d,2026-01-13 15:%02d:07,milk,1,1.00\n", number, number)
	}
	return rows
}

// fixture is the Sink of a Watcher that runs in the virtual time of a synctest bubble.
type fixture struct {
	*testing.T
	directory, stateDirectory string
	stop                      func()
	clockLead, clockError     atomic.Int64
	isClockUnchecked          atomic.Bool
	readThrough               atomic.Pointer[time.Time]
	idleTimeout               time.Duration
	stepBytes                 int64
	stopTime                  time.Time
	openLimit                 int
	watcher                   *Watcher
	log                       bytes.Buffer

	mutex sync.Mutex
	// annotations includes the staged ones.
	annotations, durableAnnotations map[string][]byte
	lines                           [][]byte
	saved                           []string // NUMBER:CENTS, or "gap".
	// refundGapTimes has the gap lines of the days that an unknown refund can change, which lines and saved omit.
	refundGapTimes []time.Time
	// checkedRefundGapCount is the length of refundGapTimes at the last requireSaved.
	checkedRefundGapCount int
	through               time.Time
	pending               []lane.Span
	catalog               *chain.Catalog
	// catalogDelay precedes each reply with the catalog, or catalogError.
	catalogDelay time.Duration
	catalogError error
	isCrashed    bool
}

func (f *fixture) getCatalog(ctx context.Context) (*chain.Catalog, error) {
	f.mutex.Lock()
	catalog, delay, err := f.catalog, f.catalogDelay, f.catalogError
	f.mutex.Unlock()
	if delay > 0 { // Under -race, Go 1.26 can crash if a goroutine of a synctest bubble runs a timer that is already due.
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return catalog, cmp.Or(err, ctx.Err())
}

func (f *fixture) setCatalogFault(delay time.Duration, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.catalogDelay, f.catalogError = delay, err
}

func (f *fixture) GetTime() time.Time {
	return f.getTrueTime().Add(time.Duration(f.clockError.Load()))
}

func (f *fixture) getTrueTime() time.Time { return time.Now().Add(time.Duration(f.clockLead.Load())) }

func (f *fixture) IsClockChecked() bool { return !f.isClockUnchecked.Load() }

// startUnderWrongClock leaves the clock unchecked until correctClock.
func (f *fixture) startUnderWrongClock(clockError time.Duration) {
	f.isClockUnchecked.Store(true)
	f.clockError.Store(int64(clockError))
	f.startWatcher()
}

func (f *fixture) correctClock() {
	f.clockError.Store(0)
	f.isClockUnchecked.Store(false)
}

func (f *fixture) GetAnnotations() map[string][]byte { return maps.Clone(f.annotations) }

func (f *fixture) StageAnnotation(name string, value []byte) {
	f.annotations[name] = value
	if value == nil {
		delete(f.annotations, name)
	}
}

func (f *fixture) SetSourceStatus(through time.Time, pending []lane.Span, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.through, f.pending = through, pending
}

func (f *fixture) SetReadThrough(through time.Time) { f.readThrough.Store(&through) }

func (f *fixture) GetStopTime() time.Time { return f.stopTime }

// The tests of closes use a real relay.
func (f *fixture) ListAwaitedTotals() []cell.DayRange { return nil }

func (f *fixture) SetUnverifiedDays([]client.UnverifiedDay) {}

func (f *fixture) CloseDays(context.Context, map[cell.Day]map[string]int64, func(cell.Day, []string, error)) {
}

func (f *fixture) ReportDay(context.Context, cell.Day, string) error { return nil }

var errCrashed = errors.New("the relay has crashed")

func (f *fixture) SaveLines(lines [][]byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isCrashed {
		return errCrashed
	}
	for _, line := range lines {
		description, cents := "gap", int64(0)
		transaction, _ := pos.Parse(line) // An invalid one has no item.
		if strings.HasSuffix(transaction.ID, importer.RefundableSuffix) && transaction.Type == pos.Void {
			f.refundGapTimes = append(f.refundGapTimes, transaction.Time)
			continue
		}
		for _, item := range transaction.Items {
			cents += item.AmountCents
			description = fmt.Sprint(strings.TrimPrefix(transaction.ID, "1-20260113-"), ":", cents)
		}
		f.saved, f.lines = append(f.saved, description), append(f.lines, line)
	}
	f.durableAnnotations = maps.Clone(f.annotations)
	return nil
}

// kill stops the watcher, and discards what it has not committed.
func (f *fixture) kill() {
	f.mutex.Lock()
	f.isCrashed = true
	f.mutex.Unlock()
	f.stop()
}

func (f *fixture) requireSuccess(errs ...error) {
	f.Helper()
	if err := errors.Join(errs...); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) appendText(name, text string) {
	file, err := os.OpenFile(f.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	f.requireSuccess(err)
	_, err = file.WriteString(text)
	f.requireSuccess(err, file.Close())
	f.stampTimes(name)
}

// stampTimes gives the virtual time to the files with names, since the real one may not advance between two writes.
func (f *fixture) stampTimes(names ...string) {
	for _, name := range names {
		f.requireSuccess(os.Chtimes(f.getPath(name), time.Now(), time.Now()))
	}
}

func (f *fixture) readText(name string) string {
	content, err := os.ReadFile(f.getPath(name))
	f.requireSuccess(err)
	return string(content)
}

// writeText truncates the file first.
func (f *fixture) writeText(name, text string) {
	f.requireSuccess(os.WriteFile(f.getPath(name), []byte(text), 0o600))
	f.stampTimes(name)
}

func (f *fixture) startWatcher() {
	file, err := chainfile.ReadFile("../testdata/cases/chain.yaml")
	f.requireSuccess(err)
	catalog, catalogError := chainfile.Compile(file, nil)
	mapping, err := mapping.ReadFile(f.getPath(".mapping"))
	f.requireSuccess(catalogError, err)
	f.catalog, f.isCrashed = catalog.ForStore(0), false
	f.annotations = maps.Clone(f.durableAnnotations)
	f.watcher, err = New(Config{
		Directory: f.directory, Patterns: []string{"*"}, StateDirectory: f.stateDirectory, IdleTimeout: f.idleTimeout,
		Options: importer.Options{Catalog: f.catalog, Mapping: mapping}, RefreshCatalog: f.getCatalog,
		Logger: slog.New(slog.NewTextHandler(&f.log, nil)), stepBytes: f.stepBytes,
	}, f)
	f.requireSuccess(err)
	f.watcher.lister.openLimit = cmp.Or(f.openLimit, f.watcher.lister.openLimit)
	ctx, cancel := context.WithCancel(f.Context())
	result := make(chan error, 1)
	go func() { result <- f.watcher.Run(ctx) }()
	f.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; !errors.Is(err, errCrashed) {
			f.requireSuccess(err)
		}
	})
	f.Cleanup(f.stop)
	synctest.Wait()
}

// requireSaved checks what is saved within duration, and whether the lane then covers the sales.
func (f *fixture) requireSaved(duration time.Duration, expected string, isCovered bool) {
	f.Helper()
	time.Sleep(duration + 2*pollInterval)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if saved := strings.Join(f.saved, " "); saved != expected || f.through.After(saleTime) != isCovered {
		f.Fatalf("saved %q and claimed until %s, expected %q and covered: %t", saved, f.through, expected, isCovered)
	}
	if count := len(f.refundGapTimes) - f.checkedRefundGapCount; count > 0 && !strings.Contains(expected, "gap") {
		f.Fatalf("saved %d gaps for an unknown refund, expected only %q", count, expected)
	}
	f.saved, f.checkedRefundGapCount = nil, len(f.refundGapTimes)
}

// runFixture starts no watcher.
func runFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(saleTime.Add(time.Hour)))
		f := &fixture{
			T: t, directory: t.TempDir(), stateDirectory: t.TempDir(), durableAnnotations: map[string][]byte{},
			idleTimeout: idleTimeout,
		}
		f.appendText(".mapping", mappingText)
		test(f)
	})
}

func runWatcher(t *testing.T, test func(*fixture)) {
	runFixture(t, func(f *fixture) {
		f.appendText("journal", header+formatRows(1, 1, 2))
		f.startWatcher()
		f.requireSaved(0, "1:200", false)
		test(f)
	})
}

// formatLaneRow returns a row of 100 cents.
func formatLaneRow(lane, number int) string { return fmt.Sprint(lane, formatRows(number)[1:]) }

func formatLinkedRows(rows string) string { return strings.ReplaceAll(rows, "\n", ",sale,,,\n") }

// requireGaps checks the days that are gaps within duration, each as its distance from the day of saleTime.
func (f *fixture) requireGaps(duration time.Duration, expected ...cell.Day) {
	f.Helper()
	f.sleep(duration)
	isGap := f.listGapDays()
	var days []cell.Day
	for day := range isGap {
		if isGap[day] {
			days = append(days, day-f.getDay(saleTime))
		}
	}
	slices.Sort(days)
	if !slices.Equal(days, expected) {
		f.Fatalf("the days %d are gaps, expected %d\n%s", days, expected, &f.log)
	}
	if isRefundGap := f.listRefundGaps(); len(expected) == 0 && len(isRefundGap) > 0 {
		f.Fatalf("%d days are gaps for an unknown refund, expected none\n%s", len(isRefundGap), &f.log)
	}
}

// moveFile moves a file of the directory to path.
func (f *fixture) moveFile(name, path string) {
	f.requireSuccess(os.Rename(f.getPath(name), path))
	f.stampTimes(".")
}

func (f *fixture) archiveFile(name string) { f.moveFile(name, filepath.Join(f.TempDir(), name)) }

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

func (f *fixture) restartWithMapping(text string) {
	f.stop()
	f.writeText(".mapping", text)
	f.startWatcher()
}

// encodeText takes an empty encodingName for UTF-8.
func (f *fixture) encodeText(encodingName, text string) string {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	f.requireSuccess(err)
	encoded, err := encoding.NewEncoder().String(text)
	f.requireSuccess(err)
	return encoded
}

func compressText(text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte(text)) // A buffer never fails.
	writer.Close()
	return compressed.String()
}

// formatLines returns one JSON line of 100 cents for each of the receipt numbers.
func formatLines(numbers ...int) (lines string) {
	for _, number := range numbers {
		lines += tillReceipt{till: 1, number: number, time: saleTime, rowCount: 1, firstCents: 100}.formatRecords("jsonl")[0]
	}
	return lines
}

func (f *fixture) sleep(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// listGapDays returns the days of the invalid and the conflicting lines.
func (f *fixture) listGapDays() map[cell.Day]bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isGap, linesByID := map[cell.Day]bool{}, map[string][]byte{}
	for _, line := range f.lines {
		transaction, err := pos.Parse(line)
		if first := linesByID[transaction.ID]; err != nil || first != nil && !bytes.Equal(first, line) {
			var dated struct{ Time time.Time }
			f.requireSuccess(json.Unmarshal(line, &dated))
			isGap[f.getDay(dated.Time)] = true
		} else {
			linesByID[transaction.ID] = line
		}
	}
	return isGap
}
