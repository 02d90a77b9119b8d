package userdata

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

const listCount, listBytes = 200, 22 << 10

// slowNode receives replies at 10 Mbit/s, and loses each one that would pass maxBytes in all.
type slowNode struct {
	testNode
	byteCount, maxBytes atomic.Int64
	// isPeerOld drops the fields that 0.5.0 does not know.
	isPeerOld bool
}

func (n *slowNode) ExchangeUserData(ctx context.Context, id string, request *wire.UserData) (*wire.UserData, error) {
	if n.isPeerOld {
		request = &wire.UserData{Digest: request.Digest, Entries: request.Entries}
	}
	reply, err := n.testNode.ExchangeUserData(ctx, id, request)
	select {
	case <-time.After(time.Duration(1+proto.Size(reply)) * 800 * time.Nanosecond):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if n.byteCount.Add(int64(proto.Size(reply))) > n.maxBytes.Load() {
		return nil, net.ErrClosed
	}
	return reply, err
}

// openSlowTable returns replica a, which lacks the first missingCount lists of b and c.
func openSlowTable(t *testing.T, totalCount, missingCount int) (*Table, *slowNode) {
	node := &slowNode{testNode: testNode{"a", &sync.Map{}}}
	node.maxBytes.Store(1 << 40)
	for id, first := range map[string]int{"a": missingCount, "b": 0, "c": 0} {
		entries, path := Entries{}, t.TempDir()
		for index := first; index < totalCount; index++ {
			entries[fmt.Sprint("list:", index)] = &wire.UserEntry{Value: bytes.Repeat([]byte("s"), listBytes)}
		}
		requireOutcome(t, Restore(path, entries), true)
		openTable(t, node.tables, id, path)
	}
	table, _ := node.tables.Load("a")
	table.(*Table).node = node
	return table.(*Table), node
}

func TestConcurrentRequestsFetchOnlyTheDifference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, node := openSlowTable(t, listCount, 1)
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				if err := table.ConfirmCurrent(); err != nil || len(table.GetEntries()) != listCount {
					t.Errorf("the replica has %d of %d lists, error %v", len(table.GetEntries()), listCount, err)
				}
			})
		}
		requests.Wait()
		if count := node.byteCount.Load(); count > 10*listBytes {
			t.Errorf("one list of %d bytes took %d bytes", listBytes, count)
		}
	})
}

func TestEmptyReplicaKeepsItsProgressOverASlowAndFailingLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, node := openSlowTable(t, listCount, listCount)
		node.maxBytes.Store(listCount * listBytes)
		for attempt := 0; table.ConfirmCurrent() != nil; attempt++ {
			if attempt == 8 {
				t.Fatalf("the replica has %d of %d lists after %d attempts", len(table.GetEntries()), listCount, attempt)
			}
			time.Sleep(10 * time.Second)
			node.byteCount.Store(0)
		}
		if count := len(table.GetEntries()); count != listCount {
			t.Errorf("the replica is confirmed with %d of %d lists", count, listCount)
		}
	})
}

func TestReplicaCatchesUpFromPeersOfThePreviousRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, node := openSlowTable(t, 3, 2)
		node.isPeerOld = true
		requireOutcome(t, table.ConfirmCurrent(), true)
		entry := table.GetEntries()["list:0"]
		if entry == nil || hashEntry("list:0", entry) != xxh3.Hash(fmt.Appendf(nil, "list:0 0 %s", entry.Value)) {
			t.Errorf("the entry is missing, or has another hash than in 0.5.0: %.40v", entry)
		}
	})
}
