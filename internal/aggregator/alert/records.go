package alert

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// The prefixes of the table's keys. docs/internals/formats/user-data.md describes the values.
const (
	rulePrefix         = "rule/"
	progressPrefix     = "progress/"
	notificationPrefix = "notification/"
	signInPrefix       = "sign-in/"
	leasePrefix        = "lease/"
)

const (
	versionBytes = 8
	// maxEntriesPerWrite bounds the buckets that a peer fetches if it has missed the write.
	maxEntriesPerWrite = 128

	historyLifetime       = 35 * 24 * time.Hour
	maxHistoryBytes       = 32 << 20
	ruleTombstoneLifetime = 366 * 24 * time.Hour
	// evictionLifetime is that of the tombstone of an evicted notification. An older disk can only cause a repeat.
	evictionLifetime = 24 * time.Hour
)

// encodeRecord returns an entry that replaces those of lower versions. A zero expiry is none.
func encodeRecord(version uint64, record any, expiry time.Time) *wire.UserEntry {
	text, _ := json.Marshal(record) // Every record has only encodable fields.
	entry := &wire.UserEntry{Value: append(binary.BigEndian.AppendUint64(nil, version), text...)}
	if !expiry.IsZero() {
		entry.Expiry = expiry.Unix()
	}
	return entry
}

// decodeRecord returns false for a nil entry or a tombstone.
func decodeRecord(entry *wire.UserEntry, record any) (version uint64, found bool) {
	value := entry.GetValue()
	if len(value) < versionBytes || json.Unmarshal(value[versionBytes:], record) != nil {
		return 0, false
	}
	return binary.BigEndian.Uint64(value), true
}

func newTombstone(lifetime time.Duration) *wire.UserEntry {
	return &wire.UserEntry{Expiry: time.Now().Add(lifetime).Unix()}
}

type savedRule struct {
	model.Rule
	Owner access.Owner `json:"owner"`
	// FirstDay is the owner's today at the rule's creation.
	FirstDay cell.Day `json:"first_day"`
}

// progress is what the evaluation of a rule remembers. It is saved after the notifications that it accounts for.
type progress struct {
	// Day is the first "today" whose range has not been finished. It is 0 for savedRule.FirstDay.
	Day cell.Day `json:"day,omitempty"`
	// Reported has the keys of the findings that need no further notification, by the first date of their range.
	Reported map[string][]uint64 `json:"reported,omitempty"`
	Problem  string              `json:"problem,omitempty"`
}

type savedNotification struct {
	model.Notification
	OwnerKey string `json:"owner_key"`
	// Stores has every store that its query selected, from encodeStores. Any figure or caveat can describe any of them.
	Stores []byte `json:"stores"`
	// Created is by the system clock, unlike Time.
	Created time.Time `json:"created"`

	version   uint64
	byteCount int
}

func (n *savedNotification) encode() *wire.UserEntry {
	return encodeRecord(n.version, n, n.Created.Add(historyLifetime))
}

func (n *savedNotification) isPending() bool {
	return slices.ContainsFunc(n.Deliveries, func(d model.Delivery) bool { return d.State == model.DeliveryPending })
}

// encodeStores returns two varints for each run of consecutive codes: the codes skipped before it, and its length.
func encodeStores(codes []chain.StoreCode) (encoded []byte) {
	for start, end, nextCode := 0, 0, uint32(0); start < len(codes); start = end {
		end = start + 1
		for end < len(codes) && codes[end] == codes[end-1]+1 {
			end++
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(codes[start]-nextCode)), uint64(end-start))
		nextCode = codes[end-1] + 1
	}
	return encoded
}

// isVisible reports whether scope has every store of n. One may have moved to another region since.
func (n *savedNotification) isVisible(scope *access.Scope) bool {
	if scope.IsWholeChain() {
		return true
	}
	stores, code := scope.Catalog.Stores, uint64(0)
	for reader := bytes.NewReader(n.Stores); reader.Len() > 0; {
		skippedCount, skipErr := binary.ReadUvarint(reader)
		length, lengthErr := binary.ReadUvarint(reader)
		if skipErr != nil || lengthErr != nil {
			return false
		}
		code += skippedCount
		for range length {
			if code >= uint64(len(stores)) || !scope.HasStore(&stores[code]) {
				return false
			}
			code++
		}
	}
	return true
}

// snapshot has the table's rules and notifications. It is immutable.
type snapshot struct {
	rules map[string]*savedRule
	// notifications and pending ascend by Created, then by ID.
	notifications, pending []*savedNotification
	// pendingCounts is keyed by rule id, and ruleCounts by owner key.
	pendingCounts, ruleCounts             map[string]int
	ruleBytes, historyBytes, pendingBytes int
}

// channelLock is a mutex with a capacity of 1 that is held across a round trip. Under testing/synctest, the waiter for
// a sync.Mutex would stop the clock.
type channelLock chan struct{}

func (l channelLock) acquire() { l <- struct{}{} }
func (l channelLock) release() { <-l }

// recordStore decodes the table, and orders this node's writes. It is safe for concurrent use.
type recordStore struct {
	table *userdata.Table
	// writeLock keeps two writes from being in flight at once, which would make the peers' digests differ from each.
	writeLock channelLock

	cacheMutex sync.Mutex
	decoded    map[*wire.UserEntry]any
	cached     *snapshot
	// cachedDigest is the table's digest at the last call of getSnapshot.
	cachedDigest uint64
}

func decodeEntry(key string, entry *wire.UserEntry) any {
	if strings.HasPrefix(key, rulePrefix) {
		rule := &savedRule{}
		if _, found := decodeRecord(entry, rule); found {
			return rule
		}
		return nil
	}
	notification := &savedNotification{byteCount: len(key) + len(entry.Value)}
	version, found := decodeRecord(entry, notification)
	if !found {
		return nil
	}
	notification.version = version
	return notification
}

func (s *recordStore) getSnapshot() *snapshot {
	s.cacheMutex.Lock()
	defer s.cacheMutex.Unlock()
	digest := s.table.GetDigest()
	if s.cached != nil && digest == s.cachedDigest {
		return s.cached
	}
	s.cachedDigest = digest
	listedCount, hasNewEntry := 0, s.cached == nil
	s.visitListedEntries(func(_ string, entry *wire.UserEntry) {
		_, isKnown := s.decoded[entry]
		listedCount, hasNewEntry = listedCount+1, hasNewEntry || !isKnown
	})
	if hasNewEntry || listedCount != len(s.decoded) { // Most writes renew a lease.
		s.cached = s.buildSnapshot()
	}
	return s.cached
}

func (s *recordStore) visitListedEntries(visit func(key string, entry *wire.UserEntry)) {
	for key, entry := range s.table.IterateEntries() {
		if len(entry.Value) > 0 && (strings.HasPrefix(key, rulePrefix) || strings.HasPrefix(key, notificationPrefix)) {
			visit(key, entry)
		}
	}
}

func (s *recordStore) buildSnapshot() *snapshot {
	next := &snapshot{rules: map[string]*savedRule{}, pendingCounts: map[string]int{}, ruleCounts: map[string]int{}}
	decoded := make(map[*wire.UserEntry]any, len(s.decoded)+1)
	s.visitListedEntries(func(key string, entry *wire.UserEntry) {
		record, isKnown := s.decoded[entry]
		if !isKnown {
			record = decodeEntry(key, entry)
		}
		decoded[entry] = record
		switch record := record.(type) {
		case *savedRule:
			next.rules[record.ID] = record
			next.ruleCounts[record.Owner.GetKey()]++
			next.ruleBytes += len(entry.Value)
		case *savedNotification:
			next.notifications = append(next.notifications, record)
			next.historyBytes += record.byteCount
		}
	})
	s.decoded = decoded
	slices.SortFunc(next.notifications, func(a, b *savedNotification) int {
		return cmp.Or(a.Created.Compare(b.Created), cmp.Compare(a.ID, b.ID))
	})
	for _, notification := range next.notifications {
		if notification.isPending() {
			next.pending = append(next.pending, notification)
			next.pendingCounts[notification.RuleID]++
			next.pendingBytes += notification.byteCount
		}
	}
	return next
}

// putEntries returns nil once a majority has entries. After an error, any of them may still take effect.
func (s *recordStore) putEntries(entries userdata.Entries) error {
	batch := userdata.Entries{}
	remainingCount := len(entries)
	for key, entry := range entries {
		batch[key] = entry
		remainingCount--
		if len(batch) < maxEntriesPerWrite && remainingCount > 0 {
			continue
		}
		s.writeLock.acquire()
		err := s.table.PutAll(batch)
		s.writeLock.release()
		if err != nil {
			return err
		}
		batch = userdata.Entries{}
	}
	return nil
}

// evictHistory deletes the oldest finished notifications while the history has over maxBytes.
func (s *recordStore) evictHistory(maxBytes int) error {
	records, tombstones := s.getSnapshot(), userdata.Entries{}
	excessBytes := records.historyBytes - maxBytes
	for _, notification := range records.notifications {
		if excessBytes <= 0 {
			break
		}
		if !notification.isPending() {
			tombstones[notificationPrefix+notification.ID] = newTombstone(evictionLifetime)
			excessBytes -= notification.byteCount
		}
	}
	return s.putEntries(tombstones)
}
