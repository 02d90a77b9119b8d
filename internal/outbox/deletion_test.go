package outbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/vfs/memfs"
)

func (f *fixture) sumFileBytes() (byteCount int64) {
	for _, content := range f.disk.CopyFiles() {
		byteCount += int64(len(content))
	}
	return byteCount
}

// deliverTo flushes the outbox to gateway. It needs a synctest bubble.
func (f *fixture) deliverTo(gateway Gateway) {
	f.t.Helper()
	f.requireSuccess(flushOnce(f.Outbox, gateway))
}

func flushOnce(queue *Outbox, gateway Gateway) error {
	sender := NewSender(queue, SenderConfig{Lane: "1", Gateways: []Gateway{gateway}})
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	result := make(chan error)
	go func() { result <- sender.Run(ctx) }()
	err := sender.Flush(ctx)
	cancel()
	return errors.Join(err, <-result)
}

// The till follows the documentation of Append: after an error of the disk it reopens, and repeats the line.
func TestFullDiskStrandsNoLineAndEndsWithTheDelivery(t *testing.T) {
	refusalCount := 0
	for seed := range *seedCount {
		synctest.Test(t, func(t *testing.T) {
			random, gateway, start := rand.New(rand.NewPCG(seed, 0)), &fakeGateway{}, time.Now()
			f := &fixture{t: t, disk: memfs.New(nil)}
			f.disk.SetFreeSpace(60_000 + random.IntN(60_000))
			maxBytes := []int64{0, 400_000}[seed%2] // The disk holds one segment, or several.
			reopen := func() {
				var err error
				f.Outbox, err = Open(Config{Directory: f.disk, Key: testKey, MaxBytes: maxBytes, Retention: time.Second})
				f.requireSuccess(err)
			}
			reopen()
			var confirmed []string
			for len(confirmed) < 150 {
				line := fmt.Sprintf("%0*d", 1+random.IntN(4000), len(confirmed))
				err := f.appendLines(line)
				if err != nil {
					refusalCount++
					for range 1 + random.IntN(3) {
						_ = f.Close() // It repeats the failure.
						reopen()
					}
					f.deliverTo(gateway)
					f.requireSuccess(f.appendLines(line))
				}
				confirmed = append(confirmed, line)
				time.Sleep(time.Minute)
				if random.IntN(60) == 0 {
					f.deliverTo(gateway)
				}
			}
			end := time.Now()
			f.deliverTo(gateway)
			if !slices.Equal(gateway.lines, confirmed) || !gateway.cursor.Covers(start, end) || f.IsDamaged() {
				t.Fatalf("seed %d: the gateway has %d of %d lines, with cursor %+v",
					seed, len(gateway.lines), len(confirmed), gateway.cursor)
			}
		})
	}
	if refusalCount == 0 {
		t.Error("no history filled the disk with undelivered lines")
	}
}

func TestFullDiskDeletesOnlyWhatTheLimitsAllow(t *testing.T) {
	for _, maxBytes := range []int64{0, 400_000} {
		f, line := newFixture(t, maxBytes), strings.Repeat("x", 4000)
		f.disk.SetFreeSpace(100_000)
		lineCount := 0
		for ; lineCount < 100 && f.appendLines(line) == nil; lineCount++ {
			f.markDelivered()
			f.now = f.now.Add(6 * time.Hour)
		}
		reopen := func(maxBytes int64) {
			_ = f.Close() // It repeats the failure.
			var err error
			f.Outbox, err = Open(Config{Directory: f.disk, Key: testKey, MaxBytes: maxBytes, GetTime: f.config.GetTime})
			f.requireSuccess(err)
			f.markDelivered()
		}
		reopen(maxBytes)
		if err := f.appendLines(line); err == nil || f.GetStatus().FirstSequence != 0 {
			t.Fatalf("%d of %d lines are deleted, and the error is %v", f.GetStatus().FirstSequence, lineCount, err)
		}
		reopen(50_000)
		f.requireSuccess(f.appendLines(line))
	}
}

func TestPowerLossOnAFullDiskClaimsNoDeletedLine(t *testing.T) {
	for _, maxBytes := range []int64{0, 400_000} {
		random, f := rand.New(rand.NewPCG(1, 0)), newFixture(t, maxBytes)
		f.SetRetention(time.Second)
		f.disk.SetFreeSpace(40_000)
		var times []time.Time
		f.disk.SetWriteHook(func() error {
			restarted := &fixture{t: t, now: f.now, maxBytes: maxBytes}
			restarted.openFiles(f.disk.CopyAfterPowerLoss(random))
			lines := strings.Join(restarted.readLines(), " ")
			for index, instant := range times {
				isKept := strings.Contains(lines, fmt.Sprintf("<%d>", index))
				if !isKept && (uint64(index) >= f.state.DeliveredSequence || !restarted.GetStatus().Since.After(instant)) {
					t.Fatalf("line %d is lost, and the status is %+v", index, restarted.GetStatus())
				}
			}
			return nil
		})
		for index := range 40 {
			f.requireSuccess(f.appendLines(fmt.Sprintf("<%d>%04000d", index, 0)))
			times, f.now = append(times, f.now), f.now.Add(time.Minute)
			f.markDelivered()
		}
	}
}

func TestDirectoryStaysWithinMaxBytes(t *testing.T) {
	f := newFixture(t, 256<<10)
	for index := range 600 {
		f.requireSuccess(f.appendLines(strings.Repeat("x", 1+index*7%3000)))
		f.markDelivered()
		if size := f.sumFileBytes(); size > f.maxBytes {
			t.Fatalf("the directory has %d bytes after line %d, expected at most %d", size, index, f.maxBytes)
		}
	}
}

func TestFailedStartsKeepTheCursorAndTheSpace(t *testing.T) {
	f := newFixture(t, 20_000)
	_, err := f.UseIncarnation()
	f.requireSuccess(errors.Join(err, f.appendLines("a")))
	cursor := f.getCursor()
	f.markDelivered()
	for range 100 {
		f.requireSuccess(f.Close())
		f.openFiles(f.disk.CopyFiles())
	}
	f.requireSuccess(f.appendLines("b"))
	if size := f.sumFileBytes(); !f.HasCursor(cursor) || size > f.maxBytes || len(f.state.Incarnations) > 3 {
		t.Errorf("the outbox has the cursor: %t, %d bytes and %d incarnations",
			f.HasCursor(cursor), size, len(f.state.Incarnations))
	}
}

// A line that is dated ahead moves DeletedBefore past the last claim.
func TestDeletionUncoversNothingAtAConnectedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, start := &fakeGateway{}, time.Now()
		runSender(t, nil, gateway, func(f *fixture, _ *Sender) {
			f.config.MaxBytes = 100_000
			for f.GetStatus().FirstSequence == 0 {
				f.now = time.Now().Add(time.Hour)
				f.requireSuccess(f.appendLines(strings.Repeat("x", 4000)))
				time.Sleep(time.Minute)
			}
		})
		if !gateway.cursor.Covers(start, time.Now()) {
			t.Errorf("the cursor is %+v, expected one span", gateway.cursor)
		}
	})
}

// sharedDirectory refuses to remove a file while isOpenElsewhere, as Windows does.
type sharedDirectory struct {
	*memfs.Directory
	isOpenElsewhere bool
}

func (d *sharedDirectory) Remove(name string) error {
	if d.isOpenElsewhere {
		return fs.ErrPermission
	}
	return d.Directory.Remove(name)
}

func TestFailedRemovalOfASegmentIsRetried(t *testing.T) {
	f := newFixture(t, 0)
	directory := &sharedDirectory{Directory: f.disk, isOpenElsewhere: true}
	f.requireSuccess(f.Close())
	var err error
	f.Outbox, err = Open(Config{Directory: directory, Key: testKey, GetTime: func() time.Time { return f.now }})
	f.requireSuccess(errors.Join(err, f.appendLines("old")))
	f.markDelivered()
	f.now = f.now.Add(DefaultRetention + time.Hour)
	f.requireSuccess(errors.Join(f.DeleteExpired(), f.appendLines("new")))
	countSegments := func() int {
		names, _ := f.disk.List() // A simulated disk always lists.
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log1-") }))
	}
	segmentCount := countSegments()
	directory.isOpenElsewhere = false
	f.requireSuccess(f.DeleteExpired())
	f.requireLines("new")
	if actual := countSegments(); actual != segmentCount-1 {
		t.Errorf("the directory has %d segments, expected %d", actual, segmentCount-1)
	}
}
