package reader

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/internal/wire/querypb"
)

const (
	// frameVersion is the first byte of a frame. See docs/internals/formats/subquery.md.
	frameVersion = 1
	// maxShardStoreCount bounds the memory that a frame can claim.
	maxShardStoreCount = 1 << 20
	// decodedSizeFactor estimates the memory of a decoded summary from its encoding.
	decodedSizeFactor = 8
)

var errMalformedFrame = errors.New("malformed frame")

// PlanFrame implements cut.Data.
func (r *Reader) PlanFrame(base cut.ID, c *cut.Cut) (encode func() ([]byte, error)) {
	from, to := r.kept.findCut(c.Shard, base), r.kept.findCut(c.Shard, c.ID)
	return func() ([]byte, error) {
		if to == nil || from == nil && base != (cut.ID{}) {
			return nil, ErrCutNotKept
		}
		frame := buildFrame(from, to.state)
		if from != nil {
			frame.Sections = r.buildSections(from, to)
		}
		return proto.MarshalOptions{}.MarshalAppend([]byte{frameVersion}, frame)
	}
}

// buildFrame returns a frame without sections, which is full if base is nil.
func buildFrame(base *keptCut, next *coverage.ShardState) *querypb.Frame {
	frame := &querypb.Frame{StoreCount: uint32(len(next.Stores)), IsComplete: next.IsComplete, Magnitude: next.Magnitude}
	if days := next.SpanDays; days.First <= days.Last {
		frame.SpanStart, frame.SpanEnd = int32(days.First), int32(days.Last)+1
	}
	for index, store := range next.Stores {
		if base != nil && index < len(base.state.Stores) && isSameState(base.state.Stores[index], store) {
			continue
		}
		message := &querypb.StoreState{
			Index: uint32(index), Summary: store.Summary, IsUnavailable: store.IsUnavailable,
			RestoreEpoch: store.RestoreEpoch, FirstCellDay: int32(store.FirstCellDay),
		}
		if store.HasConflict {
			message.Conflict = &wire.DayRange{First: int32(store.Conflict.First), Last: int32(store.Conflict.Last)}
		}
		frame.Stores = append(frame.Stores, message)
	}
	return frame
}

func isSameState(a, b coverage.StoreState) bool {
	if coverage.HasSameContent(a.Summary, b.Summary) {
		a.Summary = b.Summary
	}
	return a == b
}

func (r *Reader) buildSections(from, to *keptCut) (sections []*querypb.Section) {
	l := r.node.GetLayout()
	base, next := r.refreshSums(l, from), r.refreshSums(l, to)
	for index := 0; index < len(r.parts) && base != nil && next != nil; index++ {
		changes, err := r.parts[index].AppendChanges(nil, base, next)
		if err != nil {
			r.logger.Debug("a frame lacks a section", "shard", to.cut.Shard, "part", index, "error", err)
			continue
		}
		sections = append(sections, &querypb.Section{Part: uint32(index), Changes: changes})
	}
	return sections
}

// stagedFrame is a decoded frame.
type stagedFrame struct {
	// header has neither Cut nor Stores.
	header     coverage.ShardState
	storeCount int
	// indexes is aligned with stores, and sections with the Parts.
	indexes  []uint32
	stores   []coverage.StoreState
	sections []any
}

// StageFrame implements cut.Data. A section that its Part rejects counts as absent.
func (r *Reader) StageFrame(shard chain.ShardCode, encoded []byte) (payload any, size int, err error) {
	if len(encoded) == 0 || encoded[0] != frameVersion {
		return nil, 0, fmt.Errorf("frame does not have format version %d", frameVersion)
	}
	frame := &querypb.Frame{}
	if err := proto.Unmarshal(encoded[1:], frame); err != nil {
		return nil, 0, err
	}
	staged, err := decodeStates(frame)
	if err != nil {
		return nil, 0, err
	}
	staged.sections, size = make([]any, len(r.parts)), decodedSizeFactor*len(encoded)
	for _, section := range frame.Sections {
		if int(section.Part) >= len(r.parts) {
			return nil, 0, errMalformedFrame
		}
		size -= decodedSizeFactor * len(section.Changes)
		changes, byteCount, err := r.parts[section.Part].StageChanges(shard, section.Changes)
		if err != nil {
			r.logger.Debug("cannot decode a frame's section", "shard", shard, "part", section.Part, "error", err)
			continue
		}
		staged.sections[section.Part], size = changes, size+byteCount
	}
	return staged, size, nil
}

func decodeStates(frame *querypb.Frame) (*stagedFrame, error) {
	staged := &stagedFrame{
		header: coverage.ShardState{
			IsComplete: frame.IsComplete, Magnitude: frame.Magnitude,
			SpanDays: cell.DayRange{First: cell.Day(frame.SpanStart), Last: cell.Day(frame.SpanEnd) - 1},
		},
		storeCount: int(frame.StoreCount),
		indexes:    make([]uint32, len(frame.Stores)), stores: make([]coverage.StoreState, len(frame.Stores)),
	}
	if frame.StoreCount > maxShardStoreCount {
		return nil, errMalformedFrame
	}
	for position, message := range frame.Stores {
		if message.Index >= frame.StoreCount {
			return nil, errMalformedFrame
		}
		staged.indexes[position], staged.stores[position] = message.Index, coverage.StoreState{
			Summary: message.Summary, IsUnavailable: message.IsUnavailable, RestoreEpoch: message.RestoreEpoch,
			FirstCellDay: cell.Day(message.FirstCellDay), HasConflict: message.Conflict != nil,
			Conflict: cell.DayRange{First: cell.Day(message.Conflict.GetFirst()), Last: cell.Day(message.Conflict.GetLast())},
		}
	}
	return staged, nil
}

// ApplyFrame implements cut.Data. The node's mutex orders its calls.
func (r *Reader) ApplyFrame(frame *cut.Frame) {
	staged, shard, old := frame.Payload.(*stagedFrame), frame.Cut.Shard, r.snapshot.Load()
	state := staged.header
	state.Cut, state.Stores = frame.Cut.ID, make([]coverage.StoreState, staged.storeCount)
	if frame.Base != (cut.ID{}) {
		base := old.GetState(shard)
		if base == nil || base.Cut != frame.Base {
			panic(fmt.Sprintf("a frame of shard %d does not start from the reader's cut", shard)) // Invariant D1 of package cut.
		}
		copy(state.Stores, base.Stores)
	}
	for position, index := range staged.indexes {
		state.Stores[index] = staged.stores[position]
	}
	states := append(slices.Clone(old.states), make([]*coverage.ShardState, max(0, int(shard)+1-len(old.states)))...)
	states[shard] = &state
	r.snapshot.Store(&Snapshot{states: states})
	for index, part := range r.parts {
		part.ApplyChanges(shard, frame.Base, frame.Cut.ID, staged.sections[index])
	}
}
