package link

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/txlog"
)

// MaxIndexedCount bounds the returns, the voids and the parts that can be found by one id. Some tills put one
// constant there for every refund without a receipt, and an index entry for each would cost quadratic time.
const MaxIndexedCount = 256

// HashID returns the key of a transaction's own id in the id index. The keys derived from it differ only in the low 4
// bits, so the index answers all lookups for a new sale from the same cache lines.
func HashID[T string | []byte](id T) uint64 { return xxh3.HashString(string(id)) }

// GetVoidKey returns the key of the voids of the transaction whose own key is idHash.
func GetVoidKey(idHash uint64) uint64 { return idHash ^ 1 }

// GetReturnKey returns the key of the returns of the sale whose own key is idHash.
func GetReturnKey(idHash uint64) uint64 { return idHash ^ 2 }

// getDerivedKey returns the key of the derived records whose original's own key is idHash.
func getDerivedKey(idHash uint64) uint64 { return idHash ^ 3 }

// getRenamedKey returns the key of the conflicts that were resubmitted with a suffix to the id whose key is idHash.
func getRenamedKey(idHash uint64) uint64 { return idHash ^ 4 }

// getPartKey returns the key of the parts, dated at unixTime, of the receipt whose own key is idHash. Without the time,
// all ids such as lane3/123 would share one key.
func getPartKey(idHash uint64, unixTime int64) uint64 {
	return xxh3.HashSeed(nil, idHash+uint64(unixTime))
}

// IndexTransaction adds the transaction record at position to the id index.
func (l *Linker) IndexTransaction(position txlog.Position, payload []byte) error {
	id, originalID := decodeIDs(payload)
	if len(id) > 0 {
		l.ids.Insert(HashID(id), position)
	}
	if payload[0]&renamedFlag != 0 || slices.Contains(id, '/') {
		if err := l.indexSentID(position, payload); err != nil {
			return err
		}
	}
	if len(originalID) == 0 {
		return nil
	}
	if len(id) == 0 || payload[0]&copyFlag != 0 {
		l.ids.Insert(getDerivedKey(HashID(originalID)), position)
		return nil
	}
	key := GetVoidKey(HashID(originalID))
	if Kind(payload[0]&kindMask) == KindReturn {
		key = GetReturnKey(HashID(originalID))
	}
	return l.insertBounded(key, position)
}

// indexSentID indexes a renamed conflict, or a part of a receipt, under the id by which a void can name it.
func (l *Linker) indexSentID(position txlog.Position, payload []byte) error {
	var r Record
	if err := r.Decode(position, payload); err != nil {
		return err
	}
	if r.SuffixBytes > 0 {
		l.ids.Insert(getRenamedKey(HashID(r.getSentID())), position)
	}
	if !r.mayFollowMissingPart() {
		return nil
	}
	return l.insertBounded(getPartKey(HashID(r.GetReceiptID()), r.Time), position)
}

// insertBounded indexes position under a key that any number of transactions can share.
func (l *Linker) insertBounded(key uint64, position txlog.Position) error {
	earlier, err := l.ids.Find(key)
	if len(earlier) < MaxIndexedCount {
		l.ids.Insert(key, position)
	}
	return err
}

// findPositions returns the candidates under keys, ascending.
func (l *Linker) findPositions(keys ...uint64) (positions []txlog.Position, err error) {
	for _, key := range keys {
		found, err := l.ids.Find(key)
		if err != nil {
			return nil, err
		}
		positions = append(positions, found...)
	}
	slices.Sort(positions)
	return slices.Compact(positions), nil
}

// findRecords returns the records under keys that isMatch selects, oldest first.
func (l *Linker) findRecords(isMatch func(*Record) bool, keys ...uint64) (matches []*Record, err error) {
	positions, err := l.findPositions(keys...)
	for _, position := range positions {
		candidate, err := l.store.ReadRecord(position)
		if err != nil {
			return nil, err
		}
		if isMatch(candidate) && !l.store.IsOrphaned(candidate) {
			matches = append(matches, candidate)
		}
	}
	return matches, err
}

// FindFirstRecord returns the oldest record under key that isMatch selects, or nil.
func (l *Linker) FindFirstRecord(key uint64, isMatch func(*Record) bool) (*Record, error) {
	positions, err := l.findPositions(key)
	for _, position := range positions {
		candidate, err := l.store.ReadRecord(position)
		if err != nil {
			return nil, err
		}
		if isMatch(candidate) && !l.store.IsOrphaned(candidate) {
			return candidate, nil
		}
	}
	return nil, err
}

// FindTransaction returns the record with id, or nil.
func (l *Linker) FindTransaction(id string) (*Record, error) {
	return l.FindFirstRecord(HashID(id), func(r *Record) bool { return r.ID == id })
}

// FindOriginal returns the sale or return with id, or nil.
func (l *Linker) FindOriginal(id string) (*Record, error) {
	original, err := l.FindTransaction(id)
	if original != nil && original.Kind != KindSale && original.Kind != KindReturn {
		original = nil
	}
	return original, err
}
