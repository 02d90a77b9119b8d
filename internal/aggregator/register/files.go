package register

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/storesum/storesum/internal/aggregator/control"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// The files beside catalog.json; see docs/internals/formats/register.md.
const (
	fileFormat = encoding.Format("SSREGST1")

	voteFile     = "register-vote"
	unsignedFile = "register-placement"
	forksFile    = "register-forks"
	originFile   = "register-origin"
	probeFile    = "register-probe"
)

// savedVote is the content of voteFile.
type savedVote struct {
	control.State
	Proposed *encodedValue `json:"proposed,omitempty"`
}

func (r *Register) writeFile(name string, content any) error {
	return writePath(filepath.Join(r.config.DataDirectory, name), content)
}

func writePath(path string, content any) error {
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(path, fileFormat.Encode(encoded))
}

func (r *Register) readFile(name string, content any) {
	r.logReadError(readPath(filepath.Join(r.config.DataDirectory, name), content))
}

// logReadError treats a damaged file as a missing one. That is an old disk, from which the node recovers anyway.
func (r *Register) logReadError(err error) {
	_ = r.logError("ignoring a file of the catalog's register", err)
}

// readPath leaves content unchanged if there is no file.
func readPath(path string, content any) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		data, err = fileFormat.Decode(path, data)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(data, content)
}

// readBundlePart returns nil unless an aggregator has saved a placement for the bundle's signed catalog.
func readBundlePart(b *bundle.Bundle) (*unsignedPart, error) {
	if b.GetInstalledDirectory() == "" || b.Snapshot == nil {
		return nil, nil
	}
	var parts map[signed.Hash]*unsignedPart
	err := readPath(filepath.Join(b.GetInstalledDirectory(), unsignedFile), &parts)
	return parts[b.Snapshot.Digest()], err
}

// ListBundleShards returns the shards of the unsigned placement that an aggregator takes from b at its start, if any.
func ListBundleShards(b *bundle.Bundle) []chain.Shard {
	if part, _ := readBundlePart(b); part != nil { // The start ignores a damaged file too.
		return part.Placement.Shards
	}
	return nil
}

// loadValue returns the later of the data directory's catalog and the bundle's, and saves it in the data directory.
func (r *Register) loadValue() (*Value, error) {
	directory, bundle := r.config.DataDirectory, r.config.Bundle.Content
	saved, isIntact, err := catalogfile.ReadSaved(directory)
	if err != nil {
		return nil, fmt.Errorf("%w; replace it with %s from a bundle of the current revision", err, catalogfile.FileName)
	}
	current, err := r.buildSavedValue(cmp.Or(saved, bundle))
	if err != nil {
		return nil, err
	}
	newest, err := selectNewest(current, bundle)
	if err == nil {
		newest, err = r.selectNewestPlacement(current, newest)
	}
	if err != nil {
		return nil, fmt.Errorf("data directory %s does not belong to this bundle: %w", directory, err)
	}
	if newest == current && isIntact {
		r.savedSnapshot = newest.Snapshot
		return newest, nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return newest, r.saveValue(newest, current)
}

func (r *Register) buildSavedValue(saved catalogfile.Content) (*Value, error) {
	if saved.Snapshot == nil {
		return newUnsignedValue(saved.Catalog)
	}
	var parts map[signed.Hash]*unsignedPart
	r.readFile(unsignedFile, &parts)
	return newSignedValue(saved.Snapshot, parts[saved.Snapshot.Digest()])
}

// selectNewestPlacement returns newest with the last placement that the bundle or saved has recorded.
func (r *Register) selectNewestPlacement(saved, newest *Value) (*Value, error) {
	part, err := readBundlePart(r.config.Bundle)
	r.logReadError(err)
	if part == nil {
		return saved.keepLaterPlacement(newest)
	}
	bundled, err := newSignedValue(r.config.Bundle.Snapshot, part)
	if err != nil {
		return nil, err
	}
	if bundled.version.Compare(newest.version) > 0 && bundled.supersedes(newest.Snapshot) {
		return saved.keepLaterPlacement(bundled)
	}
	newest, err = saved.keepLaterPlacement(newest)
	if err != nil {
		return nil, err
	}
	return bundled.keepLaterPlacement(newest)
}

// selectNewest returns current unless bundle is later. Open offers a signed bundle in any case, which records a fork.
func selectNewest(current *Value, bundle catalogfile.Content) (newest *Value, err error) {
	switch {
	case bundle.Catalog.ChainID != current.Catalog.ChainID,
		current.Snapshot == nil && bundle.Snapshot == nil && bundle.Catalog.Revision <= current.Catalog.Revision:
		return current, bundle.Catalog.CheckSuccessor(current.Catalog)
	case current.Snapshot == nil && bundle.Snapshot == nil:
		newest, err = newUnsignedValue(bundle.Catalog)
	case bundle.Snapshot == nil, current.Snapshot.Contains(bundle.Snapshot.HeadHash()),
		isFork(current.Snapshot, bundle.Snapshot):
		return current, nil
	default:
		newest, err = current.buildDescendant(bundle.Snapshot)
	}
	if err != nil {
		return nil, err
	}
	return newest, current.CheckSuccessor(newest)
}

// saveValue first saves the unsigned parts of both values, so that the catalog file finds its own after any crash.
func (r *Register) saveValue(value, previous *Value) error {
	if part := value.getUnsignedPart(); value.Snapshot != nil && part != nil {
		parts := map[signed.Hash]*unsignedPart{}
		if previous.Snapshot != nil {
			parts[previous.Snapshot.Digest()] = previous.getUnsignedPart()
		}
		parts[value.Snapshot.Digest()] = part
		if err := r.writeFile(unsignedFile, parts); err != nil {
			return err
		}
	}
	if r.hasSavedObjects(value) {
		return nil
	}
	r.savedSnapshot = nil
	err := catalogfile.Content{Catalog: value.Catalog, Snapshot: value.Snapshot}.Save(r.config.DataDirectory)
	if err == nil {
		r.savedSnapshot = value.Snapshot
	}
	return err
}

// hasSavedObjects reports whether value differs from the catalog file only in its unsigned part, as a repair does.
func (r *Register) hasSavedObjects(value *Value) bool {
	return r.savedSnapshot != nil && value.Snapshot != nil && r.savedSnapshot.Digest() == value.Snapshot.Digest()
}

// checkSpace precedes each vote, and returns an error unless the disk could also install a successor. A voter that
// could not would keep its placement, and so leave the shards' quorums. A promise needs the space too: a proposer
// confirms no catalog while its proposal of other members lacks a quorum.
func (r *Register) checkSpace(voteBytes int) error {
	const marginBytes = 64 << 10
	// The vote has the changed objects, by which each of the two catalog files can grow.
	requiredBytes, directory := marginBytes+3*int64(voteBytes), r.config.DataDirectory
	if info, err := os.Stat(filepath.Join(directory, catalogfile.FileName)); err == nil {
		requiredBytes += info.Size()
	}
	if available, err := vfs.MeasureAvailableBytes(directory); err == nil && available >= uint64(requiredBytes) {
		return nil
	}
	path := filepath.Join(directory, probeFile) // A privileged process can use more than is available.
	if err := vfs.ReplaceFile(path, make([]byte, requiredBytes)); err != nil {
		return fmt.Errorf("the next catalog needs %d free bytes: %w", requiredBytes, err)
	}
	return os.Remove(path)
}

// saveInBundle lets the catalog outlive the data directory. It never replaces an object that value lacks.
func (r *Register) saveInBundle(value *Value) {
	snapshot, held := value.Snapshot, r.bundleSnapshot
	if snapshot == nil || held != nil && !value.supersedes(held) {
		return
	}
	var err error
	if !held.Includes(snapshot) {
		err = r.config.Bundle.SaveSnapshot(snapshot)
		if err == nil {
			r.bundleSnapshot = snapshot
		}
	}
	directory, part := r.config.Bundle.GetInstalledDirectory(), value.getUnsignedPart()
	if err == nil && directory != "" && part != nil {
		parts := map[signed.Hash]*unsignedPart{r.bundleSnapshot.Digest(): part}
		err = writePath(filepath.Join(directory, unsignedFile), parts)
	}
	if err != nil {
		r.config.Logger.Warn("cannot save the catalog in the bundle, so a loss of every data directory would leave its "+
			"revocations only with the gateways; make --bundle writable and restart", "error", err)
	}
}

func (h host) SaveState(state control.State, proposed *Value) error {
	saved := savedVote{State: state}
	if proposed != nil {
		saved.Proposed = encodeValue(proposed, h.content.Value)
	}
	encoded, err := json.Marshal(saved)
	if err == nil && state.Promised != (control.Ballot{}) {
		err = h.checkSpace(len(encoded))
	}
	if err != nil {
		return h.logError("cannot vote on the catalog", err)
	}
	if control.ChangesMembers(h.content.Value, proposed) { // Readers must see this before any peer sees the vote.
		status := *h.GetStatus()
		status.IsChangingMembers = true
		h.status.Store(&status)
	}
	return h.logError("cannot save a vote on the catalog", h.writeFile(voteFile, json.RawMessage(encoded)))
}

func (r *Register) loadState() (control.State, *Value) {
	var saved savedVote
	r.readFile(voteFile, &saved)
	if saved.Proposed == nil || saved.Record.Version != r.content.version {
		return saved.State, nil
	}
	proposed, err := saved.Proposed.decode([]*Value{r.content.Value}, nil)
	if r.logError("ignoring the saved vote on the catalog", err) != nil {
		return control.State{}, nil
	}
	return saved.State, proposed
}

func listUpdates(snapshots []*signed.Snapshot) (updates []*signed.Update) {
	for _, snapshot := range snapshots {
		updates = append(updates, snapshot.BuildUpdate(nil))
	}
	return updates
}

func (r *Register) loadForks() (forks []*signed.Snapshot) {
	var updates []*signed.Update
	r.readFile(forksFile, &updates)
	for _, update := range updates {
		if fork, err := signed.NewSnapshot(update, nil); r.logError("ignoring a saved fork of the catalog", err) == nil {
			forks = append(forks, fork)
		}
	}
	return forks
}

func (r *Register) loadOrigin() {
	r.readFile(originFile, &r.origin)
	if r.origin == 0 {
		r.mergeOrigin(time.Now().UnixNano())
	}
}

// mergeOrigin keeps the lowest origin of any node. So it changes when every data directory has been lost.
func (r *Register) mergeOrigin(origin int64) {
	if origin != 0 && (r.origin == 0 || origin < r.origin) {
		r.origin = origin
		_ = r.logError("cannot save the origin of the data directories", r.writeFile(originFile, origin))
	}
}
