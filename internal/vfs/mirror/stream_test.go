package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

const testTimeout = 800 * time.Millisecond

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connectTarget(directory vfs.Directory) Target {
	receiver := requireValue(NewReceiver(directory, 1))
	return Target{1, func(_ context.Context, batch []byte) error { return receiver.Apply(batch) }, testTimeout}
}

func startInstalledStream(t *testing.T, source *Source, target Target) *Stream {
	stream := source.StartStream(t.Context(), target)
	requireNoError(t, errors.Join(stream.Copy(), stream.Install()))
	return stream
}

func requireEqualFiles(t *testing.T, actual, expected map[string][]byte) {
	t.Helper()
	if !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("the files %q differ from the expected %q",
			slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
}

// changeFiles makes random changes, also through handles of files that are renamed, replaced or removed.
func changeFiles(source *Source, random *rand.Rand, count int) {
	var handles []vfs.File
	drawName := func() string { return fmt.Sprint("file-", random.IntN(4)) }
	for range count {
		switch draw := random.IntN(12); {
		case draw < 2:
			if file, err := [...]func(string) (vfs.File, error){source.Open, source.Create}[draw](drawName()); err == nil {
				handles = append(handles, file)
			}
		case draw == 2:
			_ = source.Rename(drawName(), drawName())
		case draw == 3 && random.IntN(3) == 0:
			_ = source.Remove(drawName())
		case draw == 4:
			_ = source.Sync()
		case len(handles) == 0:
		case draw == 5:
			_ = handles[0].Close()
			handles = handles[1:]
		case draw == 6:
			_ = handles[random.IntN(len(handles))].Truncate(random.Int64N(3 * maxDataBytes))
		case draw == 7:
			_ = handles[random.IntN(len(handles))].Sync()
		default:
			data := bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1+random.IntN(1<<random.IntN(20)))
			_, _ = handles[random.IntN(len(handles))].WriteAt(data, random.Int64N(2*maxDataBytes))
		}
	}
}

func TestCopyOfADirectoryInUseEqualsIt(t *testing.T) {
	for seed := range uint64(40) {
		sourceDisk, targetDisk := memfs.New(nil), memfs.New(map[string][]byte{"file-0": {1}, "outdated": {2}})
		source := NewSource(sourceDisk)
		changeFiles(source, rand.New(rand.NewPCG(seed, 0)), 60)
		var writers sync.WaitGroup
		for writer := range uint64(2) {
			writers.Go(func() { changeFiles(source, rand.New(rand.NewPCG(seed, 1+writer)), 100) })
		}
		stream := startInstalledStream(t, source, connectTarget(targetDisk))
		writers.Wait()
		requireNoError(t, stream.Flush())
		requireEqualFiles(t, targetDisk.CopyFiles(), sourceDisk.CopyFiles())
	}
}

func TestFlushMakesTheSameFilesDurable(t *testing.T) {
	for seed := range uint64(20) {
		sourceDisk, targetDisk, random := memfs.New(nil), memfs.New(nil), rand.New(rand.NewPCG(seed, 0))
		source := NewSource(sourceDisk)
		stream := startInstalledStream(t, source, connectTarget(targetDisk))
		for round := range 5 {
			name := fmt.Sprint("saved-", round)
			changeFiles(source, random, 20)
			requireNoError(t, errors.Join(vfs.Replace(source, name, []byte(name)), source.Sync(), stream.Flush()))
			durable, expected := targetDisk.CopyAfterPowerLoss(nil), sourceDisk.CopyAfterPowerLoss(nil)
			if string(durable[name]) != name {
				t.Fatalf("seed %d: %s has %q after a power loss", seed, name, durable[name])
			}
			requireEqualFiles(t, durable, expected)
		}
	}
}

func TestPowerLossDuringACopyLeavesTheOldOrTheNewFiles(t *testing.T) {
	oldFiles := map[string][]byte{"a": []byte("old a"), "b": []byte("old b"), "outdated": {1}}
	newFiles := map[string][]byte{"a": []byte("new"), "b": {}, "c": bytes.Repeat([]byte{3}, maxDataBytes+1)}
	targetDisk, random := memfs.New(oldFiles), rand.New(rand.NewPCG(1, 0))
	target := connectTarget(targetDisk)
	var images []map[string][]byte
	targetDisk.SetWriteHook(func() error {
		images = append(images, targetDisk.CopyFiles())
		for range 8 {
			images = append(images, targetDisk.CopyAfterPowerLoss(random))
		}
		return nil
	})
	startInstalledStream(t, NewSource(memfs.New(newFiles)), target)
	oldCount := 0
	for index := 0; index < len(images); index++ {
		disk := memfs.New(images[index])
		if index%9 == 0 && len(images) < 2000 { // Power can fail during the recovery too.
			disk.SetWriteHook(func() error { images = append(images, disk.CopyAfterPowerLoss(random)); return nil })
		}
		requireNoError(t, Recover(disk))
		if files := disk.CopyAfterPowerLoss(nil); maps.EqualFunc(files, oldFiles, bytes.Equal) {
			oldCount++
		} else {
			requireEqualFiles(t, files, newFiles)
		}
	}
	if oldCount == 0 || oldCount == len(images) {
		t.Errorf("%d of %d images have the old files, expected some", oldCount, len(images))
	}
}

func TestFailingTargetCostsOnlyTheSecondCopy(t *testing.T) {
	for name, fail := range map[string]func(context.Context, *memfs.Directory){
		"full": func(_ context.Context, disk *memfs.Directory) { disk.SetFreeSpace(100) },
		"hung": func(ctx context.Context, _ *memfs.Directory) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, targetDisk, isFailing := NewSource(memfs.New(nil)), memfs.New(nil), false
				target := connectTarget(targetDisk)
				send := target.Send
				target.Send = func(ctx context.Context, batch []byte) error {
					if isFailing {
						fail(ctx, targetDisk)
					}
					return errors.Join(ctx.Err(), send(ctx, batch))
				}
				stream, start := startInstalledStream(t, source, target), time.Now()
				isFailing = true
				requireNoError(t, vfs.WriteFile(source, "large", make([]byte, 4*maxQueuedBytes)))
				if err := stream.Flush(); err == nil || time.Since(start) > testTimeout {
					t.Errorf("Flush returned %v after %s, expected an error within %s", err, time.Since(start), testTimeout)
				}
			})
		})
	}
}

func TestFailedWriteIsMirroredAndAnyOtherFailedChangeEndsTheStream(t *testing.T) {
	sourceDisk, targetDisk := memfs.New(nil), memfs.New(nil)
	source := NewSource(sourceDisk)
	stream, file := startInstalledStream(t, source, connectTarget(targetDisk)), requireValue(source.Create("log"))
	sourceDisk.FailWrites(0, 1<<30)
	if count, err := file.WriteAt([]byte("abcd"), 0); count != 2 || err == nil {
		t.Fatalf("wrote %d bytes with error %v, expected a partial write", count, err)
	}
	requireNoError(t, stream.Flush())
	requireEqualFiles(t, targetDisk.CopyFiles(), sourceDisk.CopyFiles())
	if source.Rename("log", "other") == nil || stream.Flush() == nil {
		t.Error("the stream continues after a failed rename")
	}
	if _, err := source.Create(removingMarkName); !errors.Is(err, fs.ErrInvalid) {
		t.Errorf("creating a reserved name returned %v", err)
	}
}

func TestReceiverAppliesOnlyTheNextBatchOfItsStream(t *testing.T) {
	disk := memfs.New(nil)
	receiver := requireValue(NewReceiver(disk, 1))
	create := operation{kind: createFile, name: "a"}.appendTo(operation{kind: installCopy}.appendTo(nil))
	for name, content := range map[string][]byte{
		"another stream": encodeBatch(2, 0, create), "a later batch": encodeBatch(1, 1, create),
		"truncated":   encodeBatch(1, 0, create[:len(create)-1]),
		"parent":      encodeBatch(1, 0, operation{kind: createFile, name: "../a"}.appendTo(create)),
		"reserved":    encodeBatch(1, 0, operation{kind: renameFile, name: "a", data: []byte(stagedPrefix)}.appendTo(create)),
		"huge offset": encodeBatch(1, 0, operation{kind: writeFile, name: "a", offset: -1}.appendTo(create)),
	} {
		if err := receiver.Apply(content); err == nil || len(disk.CopyFiles()) > 0 {
			t.Errorf("%s: Apply returned %v and left %d files", name, err, len(disk.CopyFiles()))
		}
	}
	requireNoError(t, errors.Join(receiver.Apply(encodeBatch(1, 0, create)), receiver.Close()))
	if err := receiver.Apply(encodeBatch(1, 1, nil)); !errors.Is(err, ErrClosed) {
		t.Errorf("a closed receiver returned %v", err)
	}
	requireEqualFiles(t, disk.CopyFiles(), map[string][]byte{"a": nil})
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(operation{renameFile, "a", 0, []byte("b")}.appendTo(operation{writeFile, "a", 5, []byte{1}}.appendTo(nil)))
	f.Fuzz(func(t *testing.T, operations []byte) {
		b, _ := decodeBatch(encodeBatch(1, 0, operations))
		for _, o := range b.operations {
			if o.offset < 0 || o.kind < syncDirectory && !isValidName(o.name) {
				t.Errorf("decoded %+v", o)
			}
		}
	})
}
