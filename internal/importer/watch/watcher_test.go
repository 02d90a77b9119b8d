package watch

import (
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
	directory   string
	annotations map[string][]byte
	stop        func()
	clockLead   atomic.Int64
	idleTimeout time.Duration

	mutex   sync.Mutex
	saved   []string // NUMBER:CENTS, or "gap".
	through time.Time
	catalog *chain.Catalog
}

func (f *fixture) getCatalog(context.Context) (*chain.Catalog, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.catalog, nil
}

func (f *fixture) GetTime() time.Time                { return time.Now().Add(time.Duration(f.clockLead.Load())) }
func (f *fixture) GetAnnotations() map[string][]byte { return maps.Clone(f.annotations) }

func (f *fixture) StageAnnotation(name string, value []byte) { f.annotations[name] = value }

func (f *fixture) SetSourceStatus(through time.Time, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.through = through
}

func (f *fixture) SaveLines(lines [][]byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, line := range lines {
		description, cents := "gap", int64(0)
		transaction, _ := pos.Parse(line) // An invalid one has no item.
		for _, item := range transaction.Items {
			cents += item.AmountCents
			description = fmt.Sprint(strings.TrimPrefix(transaction.ID, "1-20260113-"), ":", cents)
		}
		f.saved = append(f.saved, description)
	}
	return nil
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
}

func (f *fixture) startWatcher() {
	file, err := chainfile.ReadFile("../testdata/cases/chain.yaml")
	f.requireSuccess(err)
	catalog, catalogError := chainfile.Compile(file, nil)
	mapping, err := mapping.ReadFile(f.getPath(".mapping"))
	f.requireSuccess(catalogError, err)
	f.catalog = catalog.ForStore(0)
	options := importer.Options{Catalog: f.catalog, Mapping: mapping}
	watcher, err := New(Config{f.directory, "*", f.idleTimeout, options, slog.New(slog.DiscardHandler), f.getCatalog}, f)
	f.requireSuccess(err)
	ctx, cancel := context.WithCancel(f.Context())
	result := make(chan error, 1)
	go func() { result <- watcher.Run(ctx) }()
	f.stop = func() { cancel(); f.requireSuccess(<-result) }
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
	f.saved = nil
}

func runWatcher(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(saleTime.Add(time.Hour)))
		f := &fixture{T: t, directory: t.TempDir(), annotations: map[string][]byte{}, idleTimeout: idleTimeout}
		f.appendText(".mapping", mappingText)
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
