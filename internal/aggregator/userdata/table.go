// Package userdata replicates what analysts write, which the operator's signed catalog cannot hold. Its table is a
// CRDT: of two values of a key the greater one wins, and a tombstone wins over both. Every aggregator holds all of it.
package userdata

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	directoryName      = "user-data"
	alertDirectoryName = "alerts"
	// alertBackupPrefix precedes the keys of the table of alerts in a backup, which holds both tables as one.
	alertBackupPrefix = "alerts/"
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
	// Alerts is a second table, which is nil in itself. It is large and changes often, and apart it cannot delay the
	// check of a session. Its user calls its Run.
	Alerts *Table

	node        Node
	isForAlerts bool
	// state can be ahead of a full disk, which reads allow: a restart catches up like an empty disk. mutex orders its
	// replacements, and guards files and isClosed.
	state    atomic.Pointer[tableState]
	mutex    sync.Mutex
	files    tableFiles
	isClosed bool
	// confirmTime is the start of an exchange that reached a majority.
	confirmTime atomic.Pointer[time.Time]
	refresh     singleflight.Group
	fetchQueues sync.Map // From a peer's id to its *fetchQueue.
	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

// Open returns the table in an aggregator's dataDirectory.
func Open(node Node, dataDirectory string, logger *slog.Logger) (*Table, error) {
	t, err := openDirectory(node, filepath.Join(dataDirectory, directoryName), logger)
	if err != nil {
		return nil, err
	}
	t.Alerts, err = openDirectory(node, filepath.Join(dataDirectory, directoryName, alertDirectoryName), logger)
	if err != nil {
		return nil, errors.Join(err, t.Close())
	}
	t.Alerts.isForAlerts = true
	return t, nil
}

// openDirectory returns a replica that has not caught up, since the disk may be an old copy.
func openDirectory(node Node, path string, logger *slog.Logger) (*Table, error) {
	directory, err := vfs.Lock(path)
	if err != nil {
		return nil, err
	}
	t := &Table{node: node, files: tableFiles{directory: directory}}
	state, err := t.files.loadState(logger)
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	t.state.Store(state)
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	t.confirmTime.Store(new(time.Time))
	return t, nil
}

// ReadForBackup returns the entries of both tables. HasCaughtUp is set if they have every earlier write.
func (t *Table) ReadForBackup() *wire.UserData {
	isCurrent := errors.Join(t.ConfirmCurrent(), t.Alerts.ConfirmCurrent()) == nil
	entries := maps.Clone(t.GetEntries())
	for key, entry := range t.Alerts.IterateEntries() {
		entries[alertBackupPrefix+key] = entry
	}
	return &wire.UserData{Entries: entries, HasCaughtUp: isCurrent}
}

// Restore merges the entries of a backup into the tables of a stopped aggregator. The replica may lack later writes, so
// it has to catch up like an empty one.
func Restore(dataDirectory string, entries Entries) error {
	t, err := Open(nil, dataDirectory, slog.Default())
	if err != nil {
		return err
	}
	alertEntries, otherEntries := Entries{}, Entries{}
	for key, entry := range entries {
		if alertKey, isAlert := strings.CutPrefix(key, alertBackupPrefix); isAlert {
			alertEntries[alertKey] = entry
		} else {
			otherEntries[key] = entry
		}
	}
	return errors.Join(
		t.saveIfChanged(t.state.Load().join(otherEntries)),
		t.Alerts.saveIfChanged(t.Alerts.state.Load().join(alertEntries)), t.Close())
}

// Close releases the directory.
func (t *Table) Close() (err error) {
	if t.Alerts != nil {
		err = t.Alerts.Close()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	t.cancel()
	return errors.Join(err, t.files.directory.Close())
}

func (t *Table) describeContent() string {
	if t.isForAlerts {
		return "alerts"
	}
	return "sign-outs and store lists"
}

// GetEntry returns this replica's entry for key, or nil.
func (t *Table) GetEntry(key string) *wire.UserEntry {
	return t.state.Load().buckets[getBucket(key)].entries[key]
}

// GetEntries returns this replica's entries, which it copies after each write. The caller must not modify them.
func (t *Table) GetEntries() Entries { return t.state.Load().getEntries() }

// IterateEntries yields the entries that this replica has at the call.
func (t *Table) IterateEntries() iter.Seq2[string, *wire.UserEntry] {
	return t.state.Load().iterateEntries
}

// GetDigest returns a number that changes with the entries.
func (t *Table) GetDigest() uint64 { return t.state.Load().digest }

// HandleExchange saves the entries of a peer's request.
func (t *Table) HandleExchange(request *wire.UserData) (*wire.UserData, error) {
	if request.IsForAlerts && !t.isForAlerts {
		return t.Alerts.HandleExchange(request)
	}
	if err := t.saveEntries(request.Entries); err != nil {
		return nil, err
	}
	state := t.state.Load()
	reply := &wire.UserData{Digest: state.digest, HasCaughtUp: state.hasCaughtUp, IsProbe: request.IsProbe}
	switch {
	case request.IsProbe || state.digest == request.Digest:
	case len(request.BucketDigests) == bucketCount:
		reply = state.buildPage(request)
	default:
		reply.Entries = state.getEntries()
	}
	return reply, nil
}

// saveEntries applies a write, if it can save it. So each entry that any replica has is on some disk.
func (t *Table) saveEntries(written Entries) error {
	if len(written) == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next, changed := t.state.Load().join(written)
	if err := t.saveIfChanged(next, changed); err != nil {
		return refusal.New(refusal.Unavailable, "aggregator %s cannot save its user data: %v", t.node.GetID(), err)
	}
	t.state.Store(next)
	return nil
}

// mergeEntries makes the entries of a peer readable, also if the disk is full.
func (t *Table) mergeEntries(offered Entries, hasCaughtUp bool) {
	if len(offered) == 0 && (!hasCaughtUp || t.state.Load().hasCaughtUp) { // Expired entries wait for the next write.
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next, changed := t.state.Load().join(offered)
	next.hasCaughtUp = next.hasCaughtUp || hasCaughtUp
	maps.Copy(t.files.recent, changed)
	_ = t.saveIfChanged(next, nil) // Run tries again.
	t.state.Store(next)
}

func (t *Table) retrySave() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = t.saveIfChanged(t.state.Load(), nil) // The next call tries again.
}

// saveIfChanged needs t.mutex.
func (t *Table) saveIfChanged(state *tableState, changed Entries) error {
	switch {
	case state.digest == t.files.savedDigest:
		return nil
	case t.isClosed:
		return fs.ErrClosed
	}
	return t.files.saveState(state, changed)
}
