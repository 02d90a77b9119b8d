package userdata

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// Writes, merges, expiries, full disks and restarts, against a map.
func TestReopenedTableHasEverySavedEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, path, expected := rand.New(rand.NewPCG(1, 2)), t.TempDir(), Entries{}
		openAgain := func() *Table {
			table, err := Open(testNode{id: "a"}, path, slog.New(slog.DiscardHandler))
			requireOutcome(t, err, true)
			return table
		}
		table, recentCount := openAgain(), 0
		for step := range 1000 {
			key := fmt.Sprint(random.IntN(300))
			entry := &wire.UserEntry{Value: bytes.Repeat([]byte{byte(step / 4)}, 100*random.IntN(4))}
			if len(entry.Value) == 0 || random.IntN(4) == 0 {
				entry.Expiry = time.Now().Unix() + random.Int64N(100)
			}
			table.isClosed = random.IntN(10) == 0 // It fails each save.
			if random.IntN(2) == 0 {
				table.mergeEntries(Entries{key: entry}, false)
			} else if table.saveEntries(Entries{key: entry}) != nil {
				continue
			}
			expected, table.isClosed = Merge(expected, Entries{key: entry}).Entries, false
			if random.IntN(10) == 0 {
				table.retrySave()
				recentCount += len(table.files.recent)
				requireOutcome(t, table.Close(), true)
				table = openAgain()
			}
			isEqual := maps.EqualFunc(table.GetEntries(), expected, func(a, b *wire.UserEntry) bool { return proto.Equal(a, b) })
			if !isEqual || table.GetDigest() != Merge(expected, nil).Digest {
				t.Fatalf("step %d: the table has %d entries, expected %d others", step, len(table.GetEntries()), len(expected))
			}
			time.Sleep(time.Second)
		}
		requireOutcome(t, table.Close(), true)
		_, err := os.Stat(filepath.Join(path, directoryName, recentFileName))
		if err != nil || recentCount == 0 {
			t.Errorf("no restart has read the recent file: %v", err)
		}
	})
}
