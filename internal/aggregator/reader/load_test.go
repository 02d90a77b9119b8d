package reader

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

func TestLoadFailsOverAndArrivesWhole(t *testing.T) {
	n := newTestNode(t, "reader")
	for _, id := range []string{"down", "paused", "released", "healthy"} {
		n.replicas = append(n.replicas, newTestNode(t, id))
	}
	n.replicas[0].isDown, n.replicas[1].isPaused = true, true
	n.replicas[2].keepCut(2)
	healthy := n.replicas[3]
	healthy.publishVersion(0)
	c := healthy.keepCut(1)
	healthy.publishVersion(0)
	healthy.keepCut(2)
	synctest.Test(t, func(t *testing.T) {
		const prefix = "version 1"
		for _, size := range []int{0, loadChunkBytes - len(prefix), 2*loadChunkBytes + 1} {
			healthy.part.loadReply = make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(healthy.part.loadReply) // It never fails.
			reply, err := partOwners{n.Reader, 0}.Load(t.Context(), []chain.ShardCode{0}, []cut.ID{c.ID}, []byte("version "))
			requireNoError(t, err)
			assertEqual(t, bytes.Equal(reply, append([]byte(prefix), healthy.part.loadReply...)), true)
			assertEqual(t, len(healthy.loads.replies), 0)
		}
		healthy.isDown = true
		_, err := partOwners{n.Reader, 0}.Load(t.Context(), []chain.ShardCode{0}, []cut.ID{c.ID}, nil)
		assertEqual(t, err != nil, true)
	})
}

func TestAbandonedRepliesAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var server loadServer
		shared := make([]byte, maxHeldBytes) // Its pages are never touched.
		holdReply := func(content []byte) error {
			_, err := server.holdReply(func() ([]byte, error) { return content, nil })
			return err
		}
		for range 3 {
			requireNoError(t, holdReply(shared[1:]))
		}
		requireNoError(t, holdReply([]byte{1}))
		assertEqual(t, holdReply([]byte{1}), errTooManyLoads)
		time.Sleep(loadIdleTimeout)
		synctest.Wait()
		assertEqual(t, len(server.replies), 0)
	})
}

func FuzzHandleLoad(f *testing.F) {
	n := newTestNode(f, "a")
	n.keepCut(1)
	seed, _ := proto.Marshal(&querypb.LoadRequest{
		Shards: []uint32{0}, Cuts: []*querypb.Cut{{Incarnation: 1, Sequence: 1}}, ChainRevision: n.layout.Catalog.Revision,
	})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, request []byte) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // An unknown cut then fails at once.
		if response, err := n.HandleLoad(ctx, append([]byte{LoadFormat}, request...)); err == nil {
			requireNoError(t, proto.Unmarshal(response, &querypb.LoadResponse{}))
		}
	})
}
