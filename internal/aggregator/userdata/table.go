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
	// state is immutable, and durable before it is stored. mutex orders its replacements, and guards isClosed.
	state    atomic.Pointer[wire.UserData]
	mutex    sync.Mutex
	isClosed bool
	// confirmTime is the start of an exchange that reached a majority.
	confirmTime atomic.Pointer[time.Time]
	refresh     singleflight.Group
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
	t.state.Store(saved)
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
	return t.directory.Close()
}

// GetEntries returns this replica's entries. The caller must not modify them.
func (t *Table) GetEntries() Entries { return t.state.Load().Entries }

// HandleExchange saves the entries of a peer's request.
func (t *Table) HandleExchange(request *wire.UserData) (*wire.UserData, error) {
	if err := t.mergeEntries(request.Entries, false); err != nil {
		return nil, err
	}
	state := t.state.Load()
	if state.Digest != request.Digest {
		return state, nil
	}
	return &wire.UserData{Digest: state.Digest, HasCaughtUp: state.HasCaughtUp}, nil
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
	var encoded []byte
	for key, entry := range next.Entries {
		if entry.Expiry != 0 && entry.Expiry < now {
			delete(next.Entries, key)
		} else {
			encoded = fmt.Appendf(encoded[:0], "%s %d %s", key, entry.Expiry, entry.Value)
			next.Digest += xxh3.Hash(encoded)
		}
	}
	return next
}

func (t *Table) mergeEntries(offered Entries, hasCaughtUp bool) error {
	if len(offered) == 0 && (!hasCaughtUp || t.state.Load().HasCaughtUp) { // Expired entries wait for the next write.
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.state.Load()
	next := Merge(previous.Entries, offered)
	next.HasCaughtUp = hasCaughtUp || previous.HasCaughtUp
	if next.Digest == previous.Digest && next.HasCaughtUp == previous.HasCaughtUp {
		return nil
	}
	if err := t.saveState(next); err != nil {
		return refusal.New(refusal.Unavailable, "aggregator %s cannot save its user data: %v", t.node.GetID(), err)
	}
	t.state.Store(next)
	return nil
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
