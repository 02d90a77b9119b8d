package scan

import (
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/arena"
)

// Workspace holds the memory of the results of one batch. It is not safe for concurrent use.
type Workspace struct {
	results    arena.Arena[model.Result]
	measures   arena.Arena[model.MeasureColumn]
	dimensions arena.Arena[model.DimensionColumn]
	labels     arena.Arena[string]
	values     arena.Arena[int64]
	codes      arena.Arena[uint32]
	indexes    arena.Arena[int]
}

var workspacePool = sync.Pool{New: func() any { return new(Workspace) }}

// NewWorkspace returns an empty Workspace.
func NewWorkspace() *Workspace { return workspacePool.Get().(*Workspace) }

// Release recycles the memory of every result of w. Without it, they stay valid and are garbage collected.
func (w *Workspace) Release() {
	w.results.Clear()
	w.measures.Clear()
	w.dimensions.Clear()
	w.labels.Clear()
	w.values.Reset()
	w.codes.Reset()
	w.indexes.Reset()
	workspacePool.Put(w)
}

// AllocateValues returns a slice with arbitrary elements, which is valid as long as the results.
func (w *Workspace) AllocateValues(length int) []int64 { return w.values.Allocate(length) }

// scratch holds the memory of one step on one table.
type scratch struct {
	values  arena.Arena[int64]
	codes   arena.Arena[uint32]
	rows    arena.Arena[row]
	entries arena.Arena[sortEntry]
	bytes   []byte
	// These evaluate the columns of the table's total, and of its rows.
	total, block evaluator
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func getScratch() *scratch { return scratchPool.Get().(*scratch) }

func (s *scratch) release() {
	s.values.Reset()
	s.codes.Reset()
	s.rows.Reset()
	s.entries.Reset()
	s.total.detach()
	s.block.detach()
	if cap(s.bytes) > maxPooledBytes {
		s.bytes = nil
	}
	scratchPool.Put(s)
}
