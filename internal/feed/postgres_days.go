package feed

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client/model"
)

// partHashBytes is the size of an entry of storesum_parts.hashes: a partKey and the hash of the part's rows.
const partHashBytes = 12

// partKey is the index of a detail table, above the 16 bits of a part's number.
type partKey uint32

type storeDayKey struct{ store, day string }

// savedDay is what the database has of a store-day.
type savedDay struct {
	id     int64
	hashes []byte
}

// tableEdit holds the parts that a page removes from one detail table, and those that it then adds.
type tableEdit struct {
	removedIDs, addedIDs []int64
	removedNumbers       []int32
	added                []rowGroup
}

// pageEdit is the difference between a page and the database. A page has whole store-days, of which a release or a
// return changes a small share, so only the parts with another hash are rewritten.
type pageEdit struct {
	tables [len(detailTables)]tableEdit
	// removedIDs are the replaced and deleted store-days. addedIDs, addedDays and addedHashes are aligned.
	removedIDs, addedIDs []int64
	addedDays            []*model.StoreDay
	addedHashes          [][]byte
	hashInput            []byte
}

// replaceStoreDays gives each new store-day of page an id from firstID on.
func replaceStoreDays(ctx context.Context, transaction pgx.Tx, page *model.Changes, firstID int64) error {
	saved, err := readSavedDays(ctx, transaction, page)
	if err != nil {
		return err
	}
	var edit pageEdit
	for index := range page.StoreDays {
		day := &page.StoreDays[index]
		key := storeDayKey{day.Store, day.Day}
		edit.replaceDay(saved[key], day, firstID+int64(index))
		delete(saved, key)
	}
	for _, old := range saved { // These are of page.DeletedStores.
		edit.replaceDay(old, &model.StoreDay{IsDeleted: true}, 0)
	}
	return edit.execute(ctx, transaction)
}

func readSavedDays(ctx context.Context, transaction pgx.Tx, page *model.Changes) (map[storeDayKey]savedDay, error) {
	stores, days := make([]string, len(page.StoreDays)), make([]string, len(page.StoreDays))
	for index := range page.StoreDays {
		stores[index], days[index] = page.StoreDays[index].Store, page.StoreDays[index].Day
	}
	rows, _ := transaction.Query(ctx, `SELECT store, to_char(day, 'YYYY-MM-DD'), day_id, hashes FROM (
			SELECT store, day, day_id FROM unnest($1::text[], $2::text[]::date[]) k (store, day)
				JOIN storesum_days USING (store, day)
			UNION ALL SELECT store, day, day_id FROM storesum_days WHERE store = ANY ($3)
		) d JOIN storesum_parts USING (day_id)`, stores, days, page.DeletedStores) // ForEachRow returns its error.
	saved := map[storeDayKey]savedDay{}
	var key storeDayKey
	var day savedDay
	_, err := pgx.ForEachRow(rows, []any{&key.store, &key.day, &day.id, &day.hashes}, func() error {
		saved[key] = day
		return nil
	})
	return saved, err
}

// replaceDay keeps the id of old, and uses newID if that is zero.
func (e *pageEdit) replaceDay(old savedDay, day *model.StoreDay, newID int64) {
	id := newID
	if old.id != 0 {
		id, e.removedIDs = old.id, append(e.removedIDs, old.id)
	}
	obsolete := make(map[partKey]uint64, len(old.hashes)/partHashBytes)
	for entry := range slices.Chunk(old.hashes, partHashBytes) {
		obsolete[partKey(binary.BigEndian.Uint32(entry))] = binary.BigEndian.Uint64(entry[4:])
	}
	hashes := make([]byte, 0, len(old.hashes))
	for tableIndex := range detailTables {
		for p := range iterateParts(day, tableIndex) {
			key, hash, t := partKey(tableIndex)<<16|partKey(p.number), e.hashPart(p), &e.tables[tableIndex]
			hashes = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(hashes, uint32(key)), hash)
			if oldHash, found := obsolete[key]; found && oldHash == hash {
				delete(obsolete, key)
			} else {
				t.addedIDs, t.added = append(t.addedIDs, id), append(t.added, p)
			}
		}
	}
	for key := range obsolete {
		t := &e.tables[key>>16]
		t.removedIDs, t.removedNumbers = append(t.removedIDs, id), append(t.removedNumbers, int32(uint16(key)))
	}
	if !day.IsDeleted {
		e.addedIDs, e.addedDays = append(e.addedIDs, id), append(e.addedDays, day)
		e.addedHashes = append(e.addedHashes, hashes)
	}
}

func (e *pageEdit) hashPart(p rowGroup) uint64 {
	input := e.hashInput[:0]
	addRow := func(a *model.Amounts, other int64) {
		for _, value := range [...]int64{a.SalesCents, a.Units, a.RefundCents, a.RefundUnits, other} {
			input = binary.LittleEndian.AppendUint64(input, uint64(value))
		}
	}
	if p.hour != nil {
		input = append(append(input, p.hour.Hour...), p.hour.UTCHour...)
	}
	if p.rows == nil {
		addRow(&p.hour.Amounts, p.hour.Footfall)
	}
	for index := range p.rows {
		key := int64(p.rows[index].CategoryKey)
		if p.rows[index].MayLackFolded {
			key = ^key
		}
		addRow(&p.rows[index].Amounts, key)
	}
	e.hashInput = input
	return xxh3.Hash(input)
}

func (e *pageEdit) execute(ctx context.Context, transaction pgx.Tx) error {
	var batch pgx.Batch
	for index, t := range postgresDetailTables {
		edit := &e.tables[index]
		batch.Queue("DELETE FROM "+t.name+` f USING unnest($1::bigint[], $2::integer[]) k (day_id, part)
			WHERE f.day_id = k.day_id AND f.part = k.part`, edit.removedIDs, edit.removedNumbers,
		).Exec(func(tag pgconn.CommandTag) error {
			// A restore of rows alone keeps the indexes, and would add the missing ones after this page.
			if tag.RowsAffected() != int64(len(edit.removedIDs)) {
				return fmt.Errorf("%w: %s has %d of the %d rows that this page replaces",
					errIncompleteTables, t.name, tag.RowsAffected(), len(edit.removedIDs))
			}
			return nil
		})
	}
	batch.Queue("DELETE FROM storesum_days WHERE day_id = ANY ($1)", e.removedIDs)
	batch.Queue("DELETE FROM storesum_parts WHERE day_id = ANY ($1)", e.removedIDs)
	batch.Queue("INSERT INTO storesum_parts SELECT * FROM unnest($1::bigint[], $2::bytea[])", e.addedIDs, e.addedHashes)
	if err := transaction.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	err := copyRows(ctx, transaction, daysTable, func(w *copyWriter) {
		for index, day := range e.addedDays {
			w.writeDay(e.addedIDs[index], day)
		}
	})
	for tableIndex := 0; tableIndex < len(detailTables) && err == nil; tableIndex++ {
		err = copyRows(ctx, transaction, postgresDetailTables[tableIndex], func(w *copyWriter) {
			for index, p := range e.tables[tableIndex].added {
				w.writeTuple(e.tables[tableIndex].addedIDs[index], p)
			}
		})
	}
	return err
}
