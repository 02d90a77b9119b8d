package storehost

import (
	"errors"
	"net"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload/workloadtest"
	"github.com/storesum/storesum/internal/wire"
)

func TestLinkDownClosesAndRefusesConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	l := link{counters: &trafficCounters{}}
	connection, err := l.dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	l.setDown(true)
	if _, err := connection.Write([]byte{1}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write on a link that is down returned %v", err)
	}
	if _, err := l.dial(t.Context(), listener.Addr().String()); !errors.Is(err, errLinkDown) {
		t.Errorf("a dial on a link that is down returned %v", err)
	}
	l.setDown(false)
	connection, err = l.dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatalf("a dial on a restored link returned %v", err)
	}
	connection.Close()
}

func TestSourceCoalescesReleases(t *testing.T) {
	model := workloadtest.NewModel(t, workload.FoldedCells)
	const store = 59
	encode := func(message proto.Message) []byte {
		encoded, err := proto.Marshal(message)
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	start := model.BuildSummary(store, model.GetVersion(), model.ComputeHistoryDigest(store))
	first, _ := model.BuildDelta(store, start, start.Version+9)
	second, _ := model.BuildDelta(store, first.Summary, start.Version+10)
	expected, _ := model.BuildDelta(store, start, start.Version+10)
	var failure error
	script := &Script{Start: encode(start), Deltas: [][]byte{encode(first), encode(second)}}
	source, err := newScriptedSource(script, func(err error) { failure = err })
	if err != nil {
		t.Fatal(err)
	}
	source.releaseNext()
	if source.HasVersion(second.Summary.Version, second.Summary.Digest) {
		t.Error("the source has a version that it has not released")
	}
	source.releaseNext()
	delta, err := source.ReadDelta(start.Version, nil)
	isEqual := func(a, b *wire.Block) bool { return proto.Equal(a, b) }
	if err != nil || !proto.Equal(delta.Summary, expected.Summary) ||
		!slices.EqualFunc(delta.Blocks, expected.Blocks, isEqual) {
		t.Errorf("two releases differ from one delta over both: %v", err)
	}
	if _, err := source.ReadDelta(0, &wire.Manifest{}); !errors.Is(err, errUnscripted) || failure == nil {
		t.Errorf("a request for whole days returned %v and reported %v", err, failure)
	}
}
