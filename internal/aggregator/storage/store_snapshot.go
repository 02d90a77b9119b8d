package storage

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// storeSnapshot is one immutable state of a store: a snapshot's data plus pending records.
type storeSnapshot struct {
	storeState
	snapshot   *ShardSnapshot
	storeIndex int
	dropCount  int
	catalog    *chain.Catalog
}

// getStoreSnapshot returns the newest state of a store whose WAL sequence number is at most maxSequence.
func (db *DB) getStoreSnapshot(store chain.StoreCode, maxSequence int64) (*storeSnapshot, error) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	s, storeIndex, err := db.findStore(store)
	if err != nil {
		return nil, err
	}
	state := s.stores[storeIndex].rewindToSequence(maxSequence)
	return &storeSnapshot{state, s.snapshot.Load(), storeIndex, s.dropCount, db.catalog}, nil
}

// rewindToSequence returns the state without the records after maxSequence, and with the summary and magnitudes of the
// last record that remains.
func (s storeState) rewindToSequence(maxSequence int64) storeState {
	if s.promiseSequence > maxSequence {
		s.promise = s.previousPromise
	}
	for index, record := range s.pending {
		if record.sequence > maxSequence {
			s.pending = s.pending[:index]
			break
		}
		s.summary, s.magnitudes = record.summary, record.magnitudes
	}
	return s
}

// readParts calls read with the parts of one day, oldest first. They are valid during the call. An error from
// read means damage.
func (v *storeSnapshot) readParts(
	w *workspace,
	day cell.Day,
	use access,
	read func(parts []blockReference) error,
) error {
	d := v.snapshot.findDay(day)
	if d == nil {
		d = &shardDay{day: day}
	}
	return v.snapshot.readDay(d, func() (err error) {
		w.parts, err = d.appendPartsFor(w.parts[:0], v.storeIndex, use, &w.buffer)
		if err != nil {
			return err
		}
		for _, record := range v.pending {
			if l := record.findLayer(day); l != nil {
				w.parts = append(w.parts, l.blockReference)
			}
		}
		return read(w.parts)
	})
}

// listDays returns every day that has or had cells, ascending.
func (v *storeSnapshot) listDays(w *workspace) (infos []crdt.DayInfo, err error) {
	days := make([]cell.Day, len(v.snapshot.days))
	for index, d := range v.snapshot.days {
		days[index] = d.day
	}
	for _, record := range v.pending {
		for index := range record.layers {
			days = append(days, record.layers[index].day)
		}
	}
	slices.Sort(days)
	for _, day := range slices.Compact(days) {
		err := v.readParts(w, day, entryAccess, func(parts []blockReference) error {
			if description := describeParts(parts); len(parts) > 0 {
				infos = append(infos, crdt.DayInfo{Day: day, Version: description.version, Digest: description.digest})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return infos, nil
}

// computeDigest returns the digest of the store's cells, which a store that lost its summary still has.
func (v *storeSnapshot) computeDigest(w *workspace) (digest uint64, err error) {
	if v.summary != nil {
		return v.summary.Digest, nil
	}
	days, err := v.listDays(w)
	for _, info := range days {
		digest += info.Digest
	}
	return digest, err
}

// computeMagnitudes sums the absolute values of the store's cells.
func (v *storeSnapshot) computeMagnitudes(w *workspace) (total magnitudes, err error) {
	days, err := v.listDays(w)
	for index := 0; index < len(days) && err == nil; index++ {
		err = v.readParts(w, days[index].Day, wholeBlockAccess, func(parts []blockReference) (err error) {
			w.rows, err = w.readRows(w.rows, parts)
			dayTotal, _ := sumMagnitudes(w.rows) // The day was in range when it was joined.
			total.Add(&dayTotal)
			return err
		})
	}
	return total, err
}

// canExpire reports whether input, an expired block, may replace the hours of its day. A gateway, which sends rows,
// could otherwise make the hourly queries of its whole shard fail. It may only return a day that an aggregator has
// expired, and that can have been under a shorter retention.
func (v *storeSnapshot) canExpire(input *wire.Block) bool {
	day := cell.Day(input.Day)
	_, isExpiredInShard := v.snapshot.FindExpiredDay(day, day)
	return input.Encoding == wire.Block_COLUMNS || isExpiredInShard ||
		day <= v.snapshot.shard.db.getLastExpirableDay(v.catalog)
}
