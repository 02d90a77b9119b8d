package workload

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// Return is a late return of one unit.
type Return struct {
	// Version is the release that first includes the return.
	Version uint64
	// Sale is the revised hourly cell, without any late return.
	Sale  cell.Cell
	Cents uint16
}

// ListReturns returns the late returns that store has released up to version, ascending by Version.
func (m *Model) ListReturns(store chain.StoreCode, version uint64) []Return {
	var returns []Return
	var sale []cell.Cell
	for release := m.GetVersion() + 1; release <= version; release++ {
		returnCount := 0
		if !m.IsOffline(store) {
			returnCount += m.ReturnsPerRelease
		}
		if release == m.GetVersion()+1 {
			returnCount += m.Corrections
		}
		if release == m.recallVersion {
			returnCount += recallReturnCount
		}
		random := m.newRandom(streamReturns, uint64(store), release)
		for range returnCount {
			day := m.GetReleaseDay(release) - 1 - cell.Day(random.IntN(min(returnWindowDays, m.Days)))
			storeDay := m.GetStoreDay(store, day)
			hourlyCount := m.Templates[storeDay.Templates[0]].hourlyCount
			if hourlyCount > 0 && m.CountReleasedHours(store, day, release) == hoursPerDay {
				index := random.IntN(hourlyCount)
				sale = m.appendRange(sale[:0], storeDay, day, index, index+1)
				returns = append(returns, Return{Version: release, Sale: sale[0], Cents: uint16(50 + random.Int64N(900))})
			}
		}
	}
	return returns
}

// Change is one cell's values at two versions. Old is empty for a new cell.
type Change struct {
	cell.Cell
	Old cell.Values
}

// ListChanges returns the cells of store that differ between two versions, ascending. fromVersion must not precede
// the end of the history.
func (m *Model) ListChanges(store chain.StoreCode, fromVersion, toVersion uint64) []Change {
	revised := make(map[cell.Key]Change)
	for _, late := range m.ListReturns(store, toVersion) {
		change, isRevised := revised[late.Sale.Key]
		if !isRevised {
			change.Cell = late.Sale
		}
		change.Values[cell.RefundCents] += int64(late.Cents)
		change.Values[cell.RefundUnits]++
		if late.Version <= fromVersion {
			change.Old = change.Values
		} else if !isRevised && int(late.Sale.Slot) < m.CountReleasedHours(store, late.Sale.Day, fromVersion) {
			change.Old = late.Sale.Values
		}
		revised[late.Sale.Key] = change
	}
	var added []cell.Cell
	firstDay, _ := m.GetReleasedThrough(store, fromVersion)
	lastDay, _ := m.GetReleasedThrough(store, toVersion)
	for day := firstDay; day <= lastDay; day++ {
		added = m.AppendHours(added, store, day,
			m.CountReleasedHours(store, day, fromVersion), m.CountReleasedHours(store, day, toVersion))
	}
	added = m.appendWeeklyCells(added, store, fromVersion, toVersion)
	changes := slices.AppendSeq(make([]Change, 0, len(revised)+len(added)), maps.Values(revised))
	changes = slices.DeleteFunc(changes, func(change Change) bool { return change.Old == change.Values })
	for _, c := range added {
		if _, isRevised := revised[c.Key]; !isRevised {
			changes = append(changes, Change{Cell: c})
		}
	}
	slices.SortFunc(changes, func(a, b Change) int { return cell.Compare(a.Cell, b.Cell) })
	return changes
}

// BuildDelta returns the delta from store's state at from to its state at toVersion, and the delta's cell count.
func (m *Model) BuildDelta(store chain.StoreCode, from *wire.Summary, toVersion uint64) (*wire.Delta, int) {
	changes := m.ListChanges(store, from.Version, toVersion)
	cells, digest := make([]cell.Cell, len(changes)), from.Digest
	for index, change := range changes {
		old := cell.Cell{Key: change.Key, Values: change.Old}
		cells[index] = change.Cell
		digest += change.Hash() - old.Hash()
	}
	return &wire.Delta{
		Store:       store,
		FromVersion: from.Version,
		Summary:     m.BuildSummary(store, toVersion, digest),
		Blocks:      crdt.EncodeBlocks(cells, toVersion),
	}, len(cells)
}

// ComputeHistoryDigest returns the digest of store's state at the end of the history.
func (m *Model) ComputeHistoryDigest(store chain.StoreCode) (digest uint64) {
	var cells []cell.Cell
	for day := m.GetFirstDay(); day <= StormDay; day++ {
		cells = m.AppendHistory(cells[:0], store, day)
		digest += cell.SumHashes(cells)
	}
	return digest
}
