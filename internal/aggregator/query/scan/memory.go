package scan

import (
	"sync/atomic"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
)

const (
	// maxTableBytes bounds the accumulators of one query.
	maxTableBytes = 512 << 20
	// largeTableBytes is the size from which turning a table into rows is bulk work.
	largeTableBytes = budget.SmallRequestBytes
)

// MemoryReservation counts the memory of one query, as a part of its request's. It is safe for concurrent use.
type MemoryReservation struct {
	request   *budget.Reservation
	usedBytes atomic.Int64
}

// NewMemoryReservation returns an empty reservation inside that of request.
func NewMemoryReservation(request *budget.Reservation) *MemoryReservation {
	return &MemoryReservation{request: request}
}

func (m *MemoryReservation) addBytes(byteCount int) {
	m.usedBytes.Add(int64(byteCount))
	m.request.AddBytes(byteCount)
}

// reserveBytes counts memory that the query is about to allocate, unless the request or the node has no room for it.
func (m *MemoryReservation) reserveBytes(byteCount int) error {
	err := m.request.ReserveAllocation(byteCount)
	if err == nil {
		m.usedBytes.Add(int64(byteCount))
	}
	return err
}

// CheckLimits returns a refusal if the query or the node is over its limit.
func (m *MemoryReservation) CheckLimits() error {
	if m.usedBytes.Load() > maxTableBytes {
		return newTooManyRowsError("the query's groups need more than the limit of %d MiB", maxTableBytes>>20)
	}
	return m.request.CheckMemory()
}

func (m *MemoryReservation) IsLarge() bool { return m.usedBytes.Load() > largeTableBytes }

// ReplaceWithResult counts result, which may be nil, in place of the tables that it was built from.
func (m *MemoryReservation) ReplaceWithResult(result *model.Result) {
	m.request.AddBytes(EstimateResultBytes(result) - int(m.usedBytes.Swap(0)))
}

// EstimateResultBytes returns the memory of the columns of results, which may be nil.
func EstimateResultBytes(results ...*model.Result) (byteCount int) {
	for _, result := range results {
		if result != nil {
			byteCount += result.RowCount * getRowBytes(len(result.Dimensions), len(result.Measures))
		}
	}
	return byteCount
}

func getRowBytes(dimensionCount, measureCount int) int { return 4*dimensionCount + 8*measureCount }
