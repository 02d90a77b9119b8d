// Package userdata replicates what analysts write, which the operator's signed catalog cannot hold. Its table is a
// CRDT: a key gets a value once, and may later get a tombstone. Every aggregator holds all of it.
package userdata

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	directoryName                 = "user-data"
	fileName                      = "entries"
	fileFormat    encoding.Format = "SSUSERS\x01"
)

// Entries maps keys to entries. An entry is immutable.
type Entries = map[string]*wire.UserEntry

// Node is the part of an aggregator that a Table uses.
type Node interface {
	GetID() string
	GetCatalog() *chain.Catalog
	// ExchangeUserData runs Table.HandleExchange on the aggregator nodeID.
	ExchangeUserData(ctx context.Context, nodeID string, request *wire.UserData) (*wire.UserData, error)
}

// Table is one aggregator's replica. Its methods are safe for concurrent use.
type Table struct {
	node      Node
	directory *vfs.LockedDirectory
	// state is immutable. It can be ahead of a full disk, which reads allow: a restart catches up like an empty disk.
	// mutex orders its replacements, and guards savedDigest and isClosed.
	state       atomic.Pointer[tableState]
	mutex       sync.Mutex
	savedDigest uint64
	isClosed    bool
	// confirmTime is the start of an exchange that reached a majority.
	confirmTime atomic.Pointer[time.Time]
	refresh     singleflight.Group
	fetchQueues sync.Map // From a peer's id to its *fetchQueue.
	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

type tableState struct {
	*wire.UserData
	getBucketDigests func() []uint64
}

func (t *Table) setState(state *wire.UserData) {
	t.state.Store(&tableState{state, sync.OnceValue(func() []uint64 { return computeBucketDigests(state.Entries) })})
}

// Open returns the table in an aggregator's dataDirectory.
func Open(node Node, dataDirectory string, logger *slog.Logger) (*Table, error) {
	directory, err := vfs.Lock(filepath.Join(dataDirectory, directoryName))
	if err != nil {
		return nil, err
	}
	t, saved := &Table{node: node, directory: directory}, &wire.UserData{}
	content, err := vfs.ReadChecksummed(directory, fileName, fileFormat)
	switch {
	case err == nil:
		err = proto.Unmarshal(content, saved)
	case errors.Is(err, encoding.ErrDamaged):
		logger.Warn("cannot read the sign-outs and store lists; the peers supply them again", "error", err)
		err = nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(err, directory.Close())
	}
	saved.HasCaughtUp = false // The disk may be an old copy.
	t.setState(saved)
	t.savedDigest = saved.Digest
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	t.confirmTime.Store(new(time.Time))
	return t, nil
}

// Restore merges the entries of a backup into the table of a stopped aggregator. The replica may lack later writes, so
// it has to catch up like an empty one.
func Restore(dataDirectory string, entries Entries) error {
	t, err := Open(nil, dataDirectory, slog.Default())
	if err != nil {
		return err
	}
	return errors.Join(t.saveState(Merge(t.GetEntries(), entries)), t.Close())
}

// Close releases the directory.
func (t *Table) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	t.cancel()
	return t.directory.Close()
}

// GetEntries returns this replica's entries. The caller must not modify them.
func (t *Table) GetEntries() Entries { return t.state.Load().Entries }

// HandleExchange saves the entries of a peer's request.
func (t *Table) HandleExchange(request *wire.UserData) (*wire.UserData, error) {
	if err := t.saveEntries(request.Entries); err != nil {
		return nil, err
	}
	state := t.state.Load()
	switch {
	case request.IsProbe || state.Digest == request.Digest:
		return &wire.UserData{Digest: state.Digest, HasCaughtUp: state.HasCaughtUp, IsProbe: request.IsProbe}, nil
	case len(request.BucketDigests) == bucketCount:
		return state.buildPage(request), nil
	}
	return state.UserData, nil
}

// replacesEntry is a total order, in which a tombstone follows every value. held may be nil.
func replacesEntry(offered, held *wire.UserEntry) bool {
	if held == nil {
		return true
	}
	if isTombstone := len(offered.Value) == 0; isTombstone != (len(held.Value) == 0) {
		return isTombstone
	}
	return cmp.Or(bytes.Compare(offered.Value, held.Value), cmp.Compare(offered.Expiry, held.Expiry)) > 0
}

// Merge returns the join of held and offered with its digest, without expired entries.
func Merge(held, offered Entries) *wire.UserData {
	next, now := &wire.UserData{Entries: Entries{}}, time.Now().Unix()
	maps.Copy(next.Entries, held)
	for key, entry := range offered {
		if replacesEntry(entry, next.Entries[key]) {
			next.Entries[key] = entry
		}
	}
	for key, entry := range next.Entries {
		if entry.Expiry != 0 && entry.Expiry < now {
			delete(next.Entries, key)
		} else {
			next.Digest += hashEntry(key, entry)
		}
	}
	return next
}

func hashEntry(key string, entry *wire.UserEntry) uint64 {
	var hasher xxh3.Hasher
	_, _ = fmt.Fprintf(&hasher, "%s %d ", key, entry.Expiry) // A hasher takes every write.
	_, _ = hasher.Write(entry.Value)
	return hasher.Sum64()
}

// saveEntries applies a write, if it can save it. So each entry that any replica has is on some disk.
func (t *Table) saveEntries(written Entries) error {
	if len(written) == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := t.buildNextState(written)
	if err := t.saveIfChanged(next); err != nil {
		return refusal.New(refusal.Unavailable, "aggregator %s cannot save its user data: %v", t.node.GetID(), err)
	}
	t.setState(next)
	return nil
}

// mergeEntries makes the entries of a peer readable, also if the disk is full.
func (t *Table) mergeEntries(offered Entries, hasCaughtUp bool) {
	if len(offered) == 0 && (!hasCaughtUp || t.state.Load().HasCaughtUp) { // Expired entries wait for the next write.
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := t.buildNextState(offered)
	next.HasCaughtUp = next.HasCaughtUp || hasCaughtUp
	_ = t.saveIfChanged(next) // Run tries again.
	t.setState(next)
}

// buildNextState needs t.mutex.
func (t *Table) buildNextState(offered Entries) *wire.UserData {
	previous := t.state.Load()
	next := Merge(previous.Entries, offered)
	next.HasCaughtUp = previous.HasCaughtUp
	return next
}

func (t *Table) retrySave() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = t.saveIfChanged(t.state.Load().UserData) // The next call tries again.
}

// saveIfChanged needs t.mutex.
func (t *Table) saveIfChanged(state *wire.UserData) error {
	if state.Digest == t.savedDigest {
		return nil
	}
	err := t.saveState(state)
	if err == nil {
		t.savedDigest = state.Digest
	}
	return err
}

func (t *Table) saveState(state *wire.UserData) error {
	if t.isClosed {
		return fs.ErrClosed
	}
	content, err := proto.Marshal(state)
	if err != nil {
		return err
	}
	if err := vfs.WriteChecksummed(t.directory, fileName, fileFormat, content); err != nil {
		return err
	}
	return t.directory.Sync()
}
