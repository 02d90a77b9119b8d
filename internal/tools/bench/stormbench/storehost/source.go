package storehost

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

var errUnscripted = errors.New("the aggregators do not confirm this store's state; " +
	"start with all of them ready, and use the same data flags for every step")

// scriptedSource is a crdt.Source that releases pre-generated deltas, one step at a time. It holds no history, so a
// request for anything else fails the benchmark through onFailure.
type scriptedSource struct {
	// states[i] is the summary after deltas[:i].
	states    []*wire.Summary
	deltas    []*wire.Delta
	onFailure func(error)

	// sentCount is the value of releasedCount at the last ReadDelta.
	releasedCount, sentCount atomic.Int32
	ackedVersion             atomic.Uint64
}

// A gateway is one too, and so awaits the confirmed catalog before it pushes on a new connection.
var _ uplink.RefoldingSource = (*scriptedSource)(nil)

func (s *scriptedSource) HasUnsentReleases() bool { return s.sentCount.Load() < s.releasedCount.Load() }

func newScriptedSource(script *Script, onFailure func(error)) (*scriptedSource, error) {
	source := &scriptedSource{states: []*wire.Summary{{}}, onFailure: onFailure}
	if err := proto.Unmarshal(script.Start, source.states[0]); err != nil {
		return nil, err
	}
	for _, encoded := range script.Deltas {
		delta := &wire.Delta{}
		if err := proto.Unmarshal(encoded, delta); err != nil {
			return nil, err
		}
		source.states, source.deltas = append(source.states, delta.Summary), append(source.deltas, delta)
	}
	source.ackedVersion.Store(source.states[0].Version)
	return source, nil
}

// releaseNext makes the next scripted version the newest, and returns its index in states.
func (s *scriptedSource) releaseNext() int { return int(s.releasedCount.Add(1)) }

func (s *scriptedSource) rejectRequest(request string) error {
	err := fmt.Errorf("unexpected %s: %w", request, errUnscripted)
	s.onFailure(err)
	return err
}

func (s *scriptedSource) GetSummary() *wire.Summary {
	return proto.CloneOf(s.states[s.releasedCount.Load()])
}

func (s *scriptedSource) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	end := int(s.releasedCount.Load())
	start := slices.IndexFunc(s.states[:end+1], func(state *wire.Summary) bool { return state.Version == fromVersion })
	if manifest != nil || start < 0 {
		return nil, s.rejectRequest(fmt.Sprintf("request for whole days or from version %d", fromVersion))
	}
	s.sentCount.Store(int32(end))
	blocks, err := mergeBlocks(s.deltas[start:end])
	return &wire.Delta{FromVersion: fromVersion, Summary: proto.CloneOf(s.states[end]), Blocks: blocks}, err
}

// mergeBlocks returns the blocks of one delta that has the effect of consecutive deltas.
func mergeBlocks(deltas []*wire.Delta) ([]*wire.Block, error) {
	switch len(deltas) {
	case 0:
		return nil, nil
	case 1:
		return slices.Clone(deltas[0].Blocks), nil
	}
	latest := map[cell.Key]cell.Cell{}
	for _, delta := range deltas {
		for _, block := range delta.Blocks {
			cells, err := cell.DecodeRows(nil, cell.Day(block.Day), block.Cells)
			if err != nil {
				return nil, err
			}
			for _, c := range cells {
				latest[c.Key] = c
			}
		}
	}
	cells := slices.SortedFunc(maps.Values(latest), cell.Compare)
	return crdt.EncodeBlocks(cells, deltas[len(deltas)-1].Summary.Version), nil
}

func (s *scriptedSource) GetManifest() *wire.Manifest { return &wire.Manifest{} }

func (s *scriptedSource) GetAckedVersion() uint64 { return s.ackedVersion.Load() }

func (s *scriptedSource) SetAckedVersion(version uint64) { s.ackedVersion.Store(version) }

func (s *scriptedSource) HasVersion(version, digest uint64) bool {
	released := s.states[:s.releasedCount.Load()+1]
	return version < s.GetAckedVersion() || slices.ContainsFunc(released, func(state *wire.Summary) bool {
		return state.Version == version && state.Digest == digest
	})
}

// Rebase needs no version jump: a scripted version has the same content in every run, so there is no fork.
func (s *scriptedSource) Rebase(_ uint64, central *wire.Delta) error {
	if central == nil {
		return nil
	}
	return s.rejectRequest(fmt.Sprintf("restore of version %d", central.Summary.Version))
}
