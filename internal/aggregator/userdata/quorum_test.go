package userdata

import (
	"context"
	"log/slog"
	"math/bits"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// testNode is one of three aggregators. tables has those that are up, by id.
type testNode struct {
	id     string
	tables *sync.Map
}

func (n testNode) GetID() string { return n.id }

func (testNode) GetCatalog() *chain.Catalog {
	return &chain.Catalog{
		Aggregators: []chain.Aggregator{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "spare"}},
		Placement:   chain.Placement{Shards: []chain.Shard{{Replicas: []string{"a", "b", "c"}}}},
	}
}

func (n testNode) ExchangeUserData(_ context.Context, id string, request *wire.UserData) (*wire.UserData, error) {
	if table, isUp := n.tables.Load(id); isUp {
		return table.(*Table).HandleExchange(request)
	}
	return nil, net.ErrClosed
}

func openTable(t *testing.T, tables *sync.Map, id, path string) *Table {
	table, err := Open(testNode{id, tables}, path, slog.New(slog.DiscardHandler))
	requireOutcome(t, err, true)
	t.Cleanup(func() { table.Close() })
	tables.Store(id, table)
	return table
}

func requireOutcome(t *testing.T, err error, expectsSuccess bool) {
	t.Helper()
	synctest.Wait()
	if (err == nil) != expectsSuccess {
		t.Fatalf("error %v, expected success: %t", err, expectsSuccess)
	}
}

func TestConfirmedWriteSurvivesALostDiskAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables, pathB := &sync.Map{}, t.TempDir()
		a, b, c := openTable(t, tables, "a", t.TempDir()), openTable(t, tables, "b", pathB),
			openTable(t, tables, "c", t.TempDir())
		for _, table := range []*Table{a, b, c} {
			requireOutcome(t, table.ConfirmCurrent(), true)
		}
		tables.Delete("c")
		requireOutcome(t, a.Put("key", &wire.UserEntry{Value: []byte("value")}), true)

		tables.Clear()
		time.Sleep(maxStaleness)
		requireOutcome(t, c.ConfirmRecent(), false)
		requireOutcome(t, c.Put("other", &wire.UserEntry{}), false)

		// The empty and the outdated replica are a majority, but neither has the write.
		tables.Store("c", c)
		a = openTable(t, tables, "a", t.TempDir())
		requireOutcome(t, a.ConfirmRecent(), false)
		requireOutcome(t, c.ConfirmRecent(), false)

		requireOutcome(t, b.Close(), true)
		openTable(t, tables, "b", pathB)
		for _, table := range []*Table{a, c} {
			requireOutcome(t, table.ConfirmRecent(), true)
			if value := table.GetEntries()["key"].GetValue(); string(value) != "value" {
				t.Errorf("replica %s has the value %q", table.node.GetID(), value)
			}
		}
	})
}

// See journal/decisions/single-sign-on.md#sign-out.
func TestOldDiskAndOutdatedReplicaAreNoMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables, pathA, snapshotPath := &sync.Map{}, t.TempDir(), t.TempDir()
		a, b, c := openTable(t, tables, "a", pathA), openTable(t, tables, "b", t.TempDir()),
			openTable(t, tables, "c", t.TempDir())
		for _, table := range []*Table{a, b, c} {
			requireOutcome(t, table.ConfirmCurrent(), true)
		}
		requireOutcome(t, os.CopyFS(snapshotPath, os.DirFS(pathA)), true)
		tables.Delete("c")
		requireOutcome(t, a.Put("key", &wire.UserEntry{Value: []byte("value")}), true)

		tables.Clear()
		tables.Store("c", c)
		a = openTable(t, tables, "a", snapshotPath)
		requireOutcome(t, a.ConfirmCurrent(), false)
		requireOutcome(t, c.ConfirmCurrent(), false)

		tables.Store("b", b)
		for _, table := range []*Table{a, c} {
			requireOutcome(t, table.ConfirmCurrent(), true)
			if table.GetEntries()["key"] == nil {
				t.Errorf("replica %s is confirmed as current without the write", table.node.GetID())
			}
		}
	})
}

func TestTombstoneReplacesEveryValueUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := &sync.Map{}
		a, b := openTable(t, tables, "a", t.TempDir()), openTable(t, tables, "b", t.TempDir())
		openTable(t, tables, "c", t.TempDir())
		requireOutcome(t, a.Put("key", &wire.UserEntry{Expiry: time.Now().Add(time.Hour).Unix()}), true)
		requireOutcome(t, b.Put("key", &wire.UserEntry{Value: []byte("value")}), true)
		if entry := a.GetEntries()["key"]; entry == nil || len(entry.Value) > 0 {
			t.Errorf("the entry is %v, expected a tombstone", entry)
		}
		time.Sleep(2 * time.Hour)
		requireOutcome(t, a.Put("other", &wire.UserEntry{}), true)
		if entries := b.GetEntries(); len(entries) != 1 {
			t.Errorf("the entries are %v, expected only the key other", entries)
		}
	})
}

func TestFullDiskKeepsReadsAndCountsAsNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables, pathA := &sync.Map{}, t.TempDir()
		a, b, c := openTable(t, tables, "a", pathA), openTable(t, tables, "b", t.TempDir()),
			openTable(t, tables, "c", t.TempDir())
		for _, table := range []*Table{a, b, c} {
			requireOutcome(t, table.ConfirmCurrent(), true)
		}
		requireOutcome(t, os.RemoveAll(pathA), true) // Each later save fails.
		requireOutcome(t, b.Put("first", &wire.UserEntry{}), true)
		requireOutcome(t, a.Put("second", &wire.UserEntry{}), true)
		requireOutcome(t, a.ConfirmCurrent(), true)
		if len(a.GetEntries()) != 2 {
			t.Errorf("replica a has the entries %v, expected both", a.GetEntries())
		}
		tables.Delete("c")
		for _, table := range []*Table{a, b, b} {
			requireOutcome(t, table.Put("third", &wire.UserEntry{}), false)
		}
	})
}

// A caller that finds its entry does not write it again, so a write that no disk has must not be readable.
func TestEntriesOfAFullDiskAreSavedLaterOrNotReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables, paths := &sync.Map{}, []string{t.TempDir(), t.TempDir(), t.TempDir()}
		a, b, c := openTable(t, tables, "a", paths[0]), openTable(t, tables, "b", paths[1]),
			openTable(t, tables, "c", paths[2])
		for _, table := range []*Table{a, b, c} {
			requireOutcome(t, table.ConfirmCurrent(), true)
		}
		setFull := func(isFull bool, tables ...*Table) {
			for _, table := range tables {
				table.mutex.Lock()
				table.isClosed = isFull // It fails each save.
				table.mutex.Unlock()
			}
		}
		setFull(true, a)
		requireOutcome(t, a.Put("confirmed", &wire.UserEntry{}), true)
		setFull(true, b, c)
		requireOutcome(t, a.Put("refused", &wire.UserEntry{}), false)
		setFull(false, a, b, c)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		a.Run(ctx)
		requireOutcome(t, a.Close(), true)
		for _, table := range []*Table{a, b, c, openTable(t, tables, "a", paths[0])} {
			if entries := table.GetEntries(); len(entries) != 1 || entries["confirmed"] == nil {
				t.Errorf("replica %s has %v, expected only the confirmed entry", table.node.GetID(), entries)
			}
		}
	})
}

// fiveNode is one of five aggregators that all hold the shard.
type fiveNode struct{ testNode }

func (fiveNode) GetCatalog() *chain.Catalog {
	return &chain.Catalog{
		Aggregators: []chain.Aggregator{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}, {ID: "e"}},
		Placement:   chain.Placement{Shards: []chain.Shard{{Replicas: []string{"a", "b", "c", "d", "e"}}}},
	}
}

func TestConfirmedWriteSurvivesTwoLostDisksOfFive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables, byID := &sync.Map{}, map[string]*Table{}
		startEmpty := func(ids ...string) {
			for _, id := range ids {
				byID[id] = openTable(t, tables, id, t.TempDir())
				byID[id].node = fiveNode{testNode{id, tables}}
			}
		}
		startEmpty("a", "b", "c", "d", "e")
		for _, table := range byID {
			requireOutcome(t, table.ConfirmCurrent(), true)
		}
		tables.Delete("d")
		tables.Delete("e")
		requireOutcome(t, byID["a"].Put("key", &wire.UserEntry{Value: []byte("value")}), true)

		tables.Delete("c")
		tables.Store("d", byID["d"])
		tables.Store("e", byID["e"])
		startEmpty("a", "b")
		if byID["a"].ConfirmCurrent() == nil && byID["a"].GetEntries()["key"] == nil {
			t.Error("replica a is confirmed as current without the write")
		}
		tables.Store("c", byID["c"])
		for id, table := range byID {
			requireOutcome(t, table.ConfirmCurrent(), true)
			if table.GetEntries()["key"] == nil {
				t.Errorf("replica %s lacks the write", id)
			}
		}
		tables.Delete("e")
		startEmpty("a")
		requireOutcome(t, byID["a"].ConfirmCurrent(), true)
	})
}

// The voters ascend: unread, read without having caught up, and caught up. A write is on any majority.
func TestStartedReplicaWaitsExactlyWhileAWriteCanBeHidden(t *testing.T) {
	for voterCount := 1; voterCount <= 9; voterCount++ {
		for readCount := range voterCount + 1 {
			for caughtUpCount := range readCount + 1 {
				unread, caughtUp := uint(1)<<(voterCount-readCount)-1, ^(uint(1)<<(voterCount-caughtUpCount) - 1)
				canHide := false
				for holders := range uint(1) << voterCount {
					canHide = canHide || 2*bits.OnesCount(holders) > voterCount && holders&caughtUp == 0 &&
						2*bits.OnesCount(holders&^unread) < voterCount
				}
				if hasReadEveryWrite(voterCount, readCount, caughtUpCount) == canHide {
					t.Errorf("%d voters, %d read, %d caught up: expected %t", voterCount, readCount, caughtUpCount, !canHide)
				}
			}
		}
	}
}
