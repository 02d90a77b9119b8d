package outbox

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

var (
	seedCount = flag.Uint64("seed-count", 20, "number of seeds of each random test")
	testKey   = []byte("0123456789abcdef0123456789abcdef")
	startTime = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
)

// fixture is an outbox on a simulated disk, with a manual clock.
type fixture struct {
	*Outbox
	t        testing.TB
	disk     *memfs.Directory
	now      time.Time
	maxBytes int64
}

func newFixture(t testing.TB, maxBytes int64) *fixture {
	f := &fixture{t: t, now: startTime, maxBytes: maxBytes}
	f.openFiles(nil)
	return f
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) openFiles(files map[string][]byte) {
	f.t.Helper()
	var err error
	f.disk = memfs.New(files)
	f.Outbox, err = Open(Config{
		Directory: f.disk, Key: testKey, MaxBytes: f.maxBytes, GetTime: func() time.Time { return f.now },
	})
	f.requireSuccess(err)
}

func (f *fixture) appendLines(lines ...string) error {
	if err := f.Stage(bytes.Fields([]byte(strings.Join(lines, "\n"))), f.now, nil); err != nil {
		return err
	}
	return f.Commit()
}

func (f *fixture) readLines() (lines []string) {
	f.t.Helper()
	for sequence := uint64(0); ; {
		first, entries, err := f.Read(sequence)
		f.requireSuccess(err)
		if len(entries) == 0 {
			return lines
		}
		for _, entry := range entries {
			line, err := f.DecryptLine(nil, entry)
			f.requireSuccess(err)
			lines = append(lines, string(line))
		}
		sequence = first + uint64(len(entries))
	}
}

func (f *fixture) requireLines(expected ...string) {
	f.t.Helper()
	if lines := f.readLines(); !slices.Equal(lines, expected) {
		f.t.Fatalf("the outbox has %.40q, expected %.40q", lines, expected)
	}
}

func (f *fixture) getCursor() Cursor { return Cursor{f.incarnation, f.GetStatus().NextSequence} }

func (f *fixture) markDelivered() { f.state.DeliveredSequence = f.state.NextSequence }

func (f *fixture) copyFrom(source *fixture) {
	f.t.Helper()
	_, entries, err := source.Read(source.FindMissing(f.GetVector()))
	f.requireSuccess(errors.Join(err, f.StageCopies(entries), f.Commit()))
}

func TestLinesOfAnySizeSurviveEncrypted(t *testing.T) {
	f := newFixture(t, 0)
	expected := []string{"shopper-991", strings.Repeat("shopper-992", 95_000)}
	for index := range 3 * maxReadCount {
		expected = append(expected, fmt.Sprint("shopper-", index))
	}
	f.requireSuccess(f.appendLines(expected...))
	f.requireLines(expected...)
	for name, content := range f.disk.CopyFiles() {
		if bytes.Contains(content, []byte("shopper")) {
			t.Errorf("%s has a shopper id in plain text", name)
		}
	}
	f.openFiles(f.disk.CopyAfterPowerLoss(nil))
	f.requireLines(expected...)
}

func TestOpenRefusesAnotherKeyFormatOrProgram(t *testing.T) {
	f := newFixture(t, 0)
	f.requireSuccess(f.appendLines("a"))
	otherKey := bytes.ToUpper(testKey)
	for _, test := range []struct {
		key, header []byte
		expected    string
	}{
		{testKey[1:], nil, "31 bytes"},
		{otherKey, f.disk.CopyFiles()[headerName], "another key"},
		{otherKey, []byte("damaged"), "another key"},
		{testKey, encoding.Format("SSOUTBX3").Encode(), "SSOUTBX"},
		{testKey, nil, "its own directory"},
	} {
		files := f.disk.CopyFiles()
		files[headerName] = test.header
		maps.DeleteFunc(files, func(_ string, content []byte) bool { return content == nil })
		_, err := Open(Config{Directory: memfs.New(files), Key: test.key})
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Open = %v, expected an error with %q", err, test.expected)
		}
	}
}

func TestPowerLossAtAnyWriteKeepsEveryConfirmedLine(t *testing.T) {
	for seed := range *seedCount / 10 {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, 40_000)
		var confirmed, attempted []string
		cursor := f.getCursor()
		f.disk.SetWriteHook(func() error {
			restarted := &fixture{t: t, now: f.now, maxBytes: f.maxBytes}
			restarted.openFiles(f.disk.CopyAfterPowerLoss(random))
			status := restarted.GetStatus()
			if restarted.IsDamaged() || !restarted.HasCursor(cursor) || status.FirstSequence > f.state.DeliveredSequence {
				t.Fatalf("seed %d: damaged: %t, status %+v, expected cursor %+v", seed, restarted.IsDamaged(), status, cursor)
			}
			if status.NextSequence == cursor.Sequence {
				restarted.requireLines(confirmed[status.FirstSequence:]...)
			} else {
				restarted.requireLines(attempted[status.FirstSequence:]...)
			}
			return nil
		})
		for range 30 {
			for range 1 + random.IntN(3) {
				attempted = append(attempted, fmt.Sprintf("%0*d", 1+random.IntN(2000), len(attempted)))
			}
			f.requireSuccess(f.appendLines(attempted[len(confirmed):]...))
			confirmed, cursor = attempted, f.getCursor()
			f.markDelivered()
		}
		if f.GetStatus().FirstSequence == 0 {
			t.Fatalf("seed %d deleted no segment", seed)
		}
	}
}

func TestFailedWriteConfirmsNothingUntilTheNextOpen(t *testing.T) {
	f := newFixture(t, 0)
	f.requireSuccess(f.appendLines("a"))
	f.disk.FailWrites(f.disk.GetWriteCount()+2, f.disk.GetWriteCount()+2)
	if f.appendLines("b") == nil || f.appendLines("c") == nil || f.CommitBefore(2) == nil {
		t.Fatal("a line was confirmed after a failed fsync")
	}
	f.openFiles(f.disk.CopyFiles())
	f.requireSuccess(f.appendLines("d"))
	f.requireLines("a", "d")
}

func TestFullOutboxDeletesOnlyDeliveredLines(t *testing.T) {
	f, line := newFixture(t, 100_000), strings.Repeat("x", 1000)
	lineCount := 0
	for ; f.appendLines(line) == nil; lineCount++ {
		f.now = f.now.Add(time.Minute)
	}
	if err := f.appendLines(line); !errors.Is(err, ErrFull) || len(f.readLines()) != lineCount || lineCount < 70 {
		t.Fatalf("after %d lines, the outbox has %d and returns %v", lineCount, len(f.readLines()), err)
	}
	for range 300 {
		f.markDelivered()
		f.requireSuccess(f.appendLines(line))
		f.now = f.now.Add(time.Minute)
	}
	status := f.GetStatus()
	lastDeleted := startTime.Add(time.Duration(status.FirstSequence-1) * time.Minute)
	if size := f.log.GetEnd() - f.log.ListSegmentStarts()[0]; size > f.maxBytes || !status.Since.After(lastDeleted) {
		t.Errorf("the log has %d bytes and covers from %s; it deleted a line of %s", size, status.Since, lastDeleted)
	}
}

func TestRetentionKeepsUndeliveredAndRecentLines(t *testing.T) {
	f := newFixture(t, 0)
	f.requireSuccess(f.appendLines("old"))
	f.now = f.now.Add(DefaultRetention + time.Hour)
	f.openFiles(f.disk.CopyFiles())
	f.requireSuccess(errors.Join(f.DeleteExpired(), f.appendLines("recent")))
	f.requireLines("old", "recent")
	f.markDelivered()
	f.now = f.now.Add(DefaultRetention - time.Hour)
	f.requireSuccess(f.DeleteExpired())
	f.openFiles(f.disk.CopyFiles())
	f.requireLines("recent")
	if since := f.GetStatus().Since; f.IsDamaged() || !since.Equal(startTime.Add(time.Second)) {
		t.Errorf("the outbox covers from %s, damaged: %t", since, f.IsDamaged())
	}
}

func TestCopiesConvergeAfterARollback(t *testing.T) {
	a, b := newFixture(t, 0), newFixture(t, 0)
	a.requireSuccess(a.appendLines("a1"))
	snapshot := a.disk.CopyFiles()
	a.requireSuccess(errors.Join(a.appendLines("a2"), b.appendLines("b1")))
	b.copyFrom(a)
	cursor := a.getCursor()
	a.openFiles(snapshot)
	a.requireSuccess(a.appendLines("a3", "a4"))
	if a.HasCursor(cursor) {
		t.Error("a rolled-back outbox that has reused sequence numbers accepts the lost cursor")
	}
	for range 2 {
		a.copyFrom(b)
		b.copyFrom(a)
	}
	a.requireLines("a1", "a3", "a4", "b1", "a2")
	b.requireLines("b1", "a1", "a2", "a3", "a4")
}

func TestDamageEndsTheCoverageAndAPeerRepairsIt(t *testing.T) {
	for seed := range *seedCount {
		random, f, peer := rand.New(rand.NewPCG(seed, 0)), newFixture(t, 100_000), newFixture(t, 0)
		for index := range 30 {
			f.requireSuccess(f.appendLines(fmt.Sprintf("%0500d", index)))
		}
		peer.copyFrom(f)
		expected, cursor, files := f.readLines(), f.getCursor(), f.disk.CopyFiles()
		starts := f.log.ListSegmentStarts()
		if name := fmt.Sprintf("log1-%016x", starts[random.IntN(len(starts))]); seed%2 == 0 {
			delete(files, name)
		} else {
			files[name][random.IntN(800)] ^= 1
		}
		f.now = f.now.Add(time.Hour)
		f.openFiles(files)
		if !f.IsDamaged() || f.HasCursor(cursor) || !f.GetStatus().Since.Equal(f.now) || len(f.readLines()) < 20 {
			t.Fatalf("seed %d: status %+v with %d lines after damage", seed, f.GetStatus(), len(f.readLines()))
		}
		f.copyFrom(peer)
		cursor = f.getCursor()
		f.openFiles(f.disk.CopyFiles())
		wiped := newFixture(t, 0)
		wiped.copyFrom(f)
		lines := slices.Compact(slices.Sorted(slices.Values(wiped.readLines())))
		if f.IsDamaged() || !f.HasCursor(cursor) || !slices.Equal(lines, expected) {
			t.Fatalf("seed %d: the repaired outbox passes on %d lines, damaged: %t", seed, len(lines), f.IsDamaged())
		}
	}
}

// FuzzOpen gives each fragment a valid checksum, so that the input reaches the decoders.
func FuzzOpen(fuzz *testing.F) {
	f := newFixture(fuzz, 0)
	f.StageAnnotation("name", []byte("value"))
	f.requireSuccess(f.appendLines("a", "b"))
	var valid []byte
	f.requireSuccess(f.log.Scan(txlog.Range{End: f.log.GetEnd()}, func(_ txlog.Position, fragment []byte) error {
		valid = encoding.AppendBytes(valid, fragment)
		return nil
	}))
	fuzz.Add(valid)
	header := f.disk.CopyFiles()[headerName]
	fuzz.Fuzz(func(t *testing.T, input []byte) {
		f := &fixture{t: t, disk: memfs.New(map[string][]byte{headerName: header})}
		log, _, err := txlog.Open(f.disk, txlog.Range{}, nil, nil)
		f.requireSuccess(err)
		for decoder := encoding.NewDecoder(input); decoder.HasMore(); {
			if fragment := decoder.ReadBytes(); len(fragment) > 0 && len(fragment) <= txlog.MaxRecordBytes {
				log.Append(fragment)
			}
		}
		f.requireSuccess(errors.Join(log.Commit(), log.Close()))
		f.Outbox, err = Open(Config{Directory: f.disk, Key: testKey})
		if err != nil {
			return
		}
		f.requireSuccess(errors.Join(f.appendLines("new"), f.Close()))
		f.openFiles(f.disk.CopyFiles())
		_, entries, err := f.Read(f.GetStatus().NextSequence - 1)
		f.requireSuccess(err)
		if line, err := f.DecryptLine(nil, entries[0]); string(line) != "new" {
			t.Fatalf("the last line is %q (%v), expected the appended one", line, err)
		}
	})
}
