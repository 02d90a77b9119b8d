package storage

import (
	"bytes"
	"errors"
	"io/fs"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// See docs/internals/formats/replica-state.md.
const (
	replicaStateName                   = "replica"
	replicaStateFormat encoding.Format = "SSREPLS1"
	// spareStateName holds the state without its exclusions, while it has both those and other fields.
	spareStateName = "replica.spare"
)

// recordLostRecords lists every store in the replica state's EmptyStores, before a write to the WAL hides its damage.
func (db *DB) recordLostRecords() {
	state, err := db.LoadReplicaState()
	for _, store := range db.catalog.Stores {
		db.lostStores = append(db.lostStores, store.Code)
	}
	if err == nil {
		state.EmptyStores = db.lostStores
		err = db.SaveReplicaState(state)
	}
	if err != nil { // A full disk must not prevent a start.
		db.logger.Error("cannot save that the WAL has lost records", "error", err)
	}
}

// LoadReplicaState returns the last argument of SaveReplicaState. A damaged file counts as none, as on an empty disk.
// After a damaged WAL, EmptyStores lists every store.
func (db *DB) LoadReplicaState() (*wire.ReplicaState, error) {
	// A killed process may have left a replacement or a removal that a power loss would still undo.
	if err := db.directory.Sync(); err != nil {
		return nil, err
	}
	payload, err := vfs.ReadChecksummed(db.directory, replicaStateName, replicaStateFormat)
	if errors.Is(err, encoding.ErrDamaged) {
		db.logger.Error("the replica state will be taken from peers", "error", err)
		err = db.SaveReplicaState(nil)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	state := &wire.ReplicaState{}
	err = proto.Unmarshal(payload, state)
	db.savedExclusionCount = len(state.Exclusions)
	if db.lostStores != nil {
		state.EmptyStores = db.lostStores
	}
	return state, err
}

// SaveReplicaState replaces the state atomically and durably. To erase the exclusions needs no free space, because the
// other replicas' writes wait for that. Nor does an unchanged state, with which a replica tries its disk.
//
// If only some exclusions end and there is no space, it erases all. A set that a disk lacks only makes a restart wait.
func (db *DB) SaveReplicaState(state *wire.ReplicaState) error {
	exclusionCount := len(state.GetExclusions())
	err := db.writeReplicaState(state)
	if err != nil && exclusionCount > 0 && exclusionCount < db.savedExclusionCount {
		err = db.writeReplicaState(removeExclusions(state))
	}
	if err == nil {
		db.savedExclusionCount, db.lostStores = exclusionCount, nil
	}
	return err
}

func removeExclusions(state *wire.ReplicaState) *wire.ReplicaState {
	return &wire.ReplicaState{Conflicts: state.Conflicts, EmptyStores: state.EmptyStores}
}

func (db *DB) writeReplicaState(state *wire.ReplicaState) error {
	options := proto.MarshalOptions{Deterministic: true}
	payload, err := options.Marshal(state)
	if err != nil {
		return err
	}
	if len(state.GetExclusions()) > 0 && len(state.Conflicts)+len(state.EmptyStores) > 0 {
		spare, err := options.Marshal(removeExclusions(state))
		if err == nil {
			err = vfs.WriteChecksummed(db.directory, spareStateName, replicaStateFormat, spare)
		}
		if err != nil {
			return err
		}
	}
	spare, _ := vfs.ReadChecksummed(db.directory, spareStateName, replicaStateFormat) // An error leaves it empty.
	current, _ := vfs.ReadChecksummed(db.directory, replicaStateName, replicaStateFormat)
	switch {
	case len(payload) == 0:
		err = db.directory.Remove(replicaStateName)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	case bytes.Equal(payload, current):
	case bytes.Equal(payload, spare):
		err = db.directory.Rename(spareStateName, replicaStateName)
	default:
		err = vfs.WriteChecksummed(db.directory, replicaStateName, replicaStateFormat, payload)
	}
	if err != nil {
		return err
	}
	return db.directory.Sync()
}
