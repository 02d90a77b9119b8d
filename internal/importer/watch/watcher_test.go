package watch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/lane"
)

const (
	idleTimeout = time.Minute
	header      = "Lane,Receipt,Time,Category,Units,Amount\n"
	mappingText = "shopper_id: none\ntime_zone: UTC\nwrites_equal_rows: true\n" +
		"columns: {lane: Lane, receipt: Receipt, time: Time, category: Category, quantity: Units, amount: Amount}\n"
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
	// The disk fails at commit number crashCount from now, unless that is 0, after it has written the lines.
	crashCount int
	isCrashed  bool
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
	f.crashCount--
	if f.crashCount == 0 {
		f.isCrashed = true
		return errCrashed
	}
	f.durableAnnotations = maps.Clone(f.annotations)
	return nil
}

func (f *fixture) scheduleCrash(commitCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.crashCount = commitCount
}

func (f *fixture) hasCrashed() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isCrashed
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
	f.catalog, f.isCrashed, f.crashCount = catalog.ForStore(0), false, 0
	f.annotations = maps.Clone(f.durableAnnotations)
	f.watcher, err = New(Config{
		Directory: f.directory, Pattern: "*", StateDirectory: f.stateDirectory, IdleTimeout: f.idleTimeout,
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

func TestReceiptWaitsForItsSuccessorOrTheIdleTimeout(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSaved(idleTimeout/2, "", false)
		rows := formatRows(2, 3, 3)
		f.appendText("journal", rows[:len(rows)-12])
		f.requireSaved(2*idleTimeout, "2:200", false)
		f.appendText("journal", rows[len(rows)-12:])
		f.requireSaved(idleTimeout, "3:200", true)
		f.appendText("repeat", header+formatRows(3, 3, 4))
		f.requireSaved(idleTimeout, "4:100", true)
		f.stop()
		f.startWatcher()
		f.requireSaved(2*idleTimeout, "", true)
	})
}

func TestRotationKeepsTheRowsAfterTheLastPoll(t *testing.T) {
	for _, rotate := range []func(f *fixture, path string) error{
		func(_ *fixture, path string) error { return os.Rename(path, path+".1") },
		func(_ *fixture, path string) error { return os.Remove(path) },
		func(f *fixture, path string) error {
			content, err := os.ReadFile(path)
			f.appendText("copy", string(content))
			return errors.Join(err, os.Truncate(path, 0))
		},
	} {
		runWatcher(t, func(f *fixture) {
			f.appendText("journal", formatRows(2))
			f.requireSuccess(rotate(f, f.getPath("journal")))
			f.appendText("journal", header+formatRows(3))
			f.requireSaved(3*idleTimeout, "2:200 3:100", true)
		})
	}
}

func TestWhatCannotBeSavedBecomesAGap(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSuccess(os.Truncate(f.getPath("journal"), 0))
		f.requireSaved(idleTimeout, "gap", true)
		f.appendText("journal", header+formatRows(3)+"1,3,2026-01-13 15:03:07,milk,1,free\n"+formatRows(4))
		f.requireSaved(idleTimeout, "gap 4:100", true)
		f.appendText("notes", "no export\n")
		f.requireSaved(2*idleTimeout, "", false)
		f.requireSuccess(os.Remove(f.getPath("notes")))
		f.requireSaved(rotationDelay, "gap gap", true)
	})
}

func TestPauseInsideAReceiptRecordsNoHalf(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.stop()
		f.idleTimeout = 0
		f.startWatcher()
		f.requireSaved(dayEndMargin, "", false)
		f.appendText("journal", formatRows(2, 3))
		f.requireSaved(0, "2:200", false)
		f.clockLead.Store(int64(48 * time.Hour))
		f.requireSaved(dayEndMargin, "3:100", true)
	})
}
