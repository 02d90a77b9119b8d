package register

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/aggregator/control"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
)

// Value is one content of the register: the signed objects, a revision and a placement. It is immutable, and implements
// control.Value.
type Value struct {
	// Snapshot is nil until the chain has its first header.
	Snapshot *signed.Snapshot
	// Catalog is that of Snapshot, with the revision and the placement that the aggregators have committed.
	Catalog *chain.Catalog

	version            control.Version
	nodeIDs, memberIDs []string
	excludedIDs        []string
	imposition         imposition
	// sourceNumbers has the known results of getSourceNumber under impositionInUse.
	sourceNumbers map[chain.ShardCode]uint64
}

// unsignedPart is the part of a Value that aggregators can change without the root key.
type unsignedPart struct {
	Revision  uint64          `json:"revision"`
	Placement chain.Placement `json:"placement"`
	// Excluded has the members that were excluded when the placement was proposed.
	Excluded []string `json:"excluded,omitempty"`
	// Imposition and SourceNumbers are no part of the version, since 0.5.0 drops them.
	Imposition    imposition                 `json:"imposition,omitempty"`
	SourceNumbers map[chain.ShardCode]uint64 `json:"source_numbers,omitempty"`
}

// newValue takes the bytes that, with the revisions, identify the value.
func newValue(snapshot *signed.Snapshot, catalog *chain.Catalog, identity []byte) *Value {
	const hashBytes = 16
	v, hash := &Value{Snapshot: snapshot, Catalog: catalog}, sha256.Sum256(identity)
	v.version = control.Version{Revision: catalog.Revision, Hash: hex.EncodeToString(hash[:hashBytes])}
	if snapshot != nil {
		v.version.HeaderRevision = snapshot.Head().Revision
	}
	v.memberIDs = catalog.ListRegisterMembers()
	for _, aggregator := range catalog.Aggregators {
		if !aggregator.Lost {
			v.nodeIDs = append(v.nodeIDs, aggregator.ID)
		}
	}
	return v
}

func newUnsignedValue(catalog *chain.Catalog) (*Value, error) {
	encoded, err := chain.EncodeCatalog(catalog)
	return newValue(nil, catalog, encoded), err
}

// newSignedValue takes the revision and the placement from part, or from the head if part is nil.
func newSignedValue(snapshot *signed.Snapshot, part *unsignedPart) (*Value, error) {
	catalog, err := snapshot.BuildCatalog()
	var excludedIDs []string
	if err == nil && part != nil {
		catalog.Revision, catalog.Placement, excludedIDs = part.Revision, part.Placement, part.Excluded
		err = catalog.Validate()
	}
	if err != nil {
		return nil, err
	}
	// Two complete snapshots of one head can differ in objects that it no longer uses.
	content := snapshot.HeadHash()
	if !snapshot.IsComplete() {
		content = snapshot.Digest()
	}
	placement, err := json.Marshal(catalog.Placement)
	value := newValue(snapshot, catalog, slices.Concat(content[:], placement, []byte(strings.Join(excludedIDs, ","))))
	value.excludedIDs = excludedIDs
	if part != nil {
		value.imposition, value.sourceNumbers = part.Imposition, part.SourceNumbers
	}
	return value, err
}

// getUnsignedPart returns nil if the value is as its head was signed.
func (v *Value) getUnsignedPart() *unsignedPart {
	if v.version.Revision == v.version.HeaderRevision {
		return nil
	}
	return &unsignedPart{v.Catalog.Revision, v.Catalog.Placement, v.excludedIDs, v.imposition, v.sourceNumbers}
}

// GetVersion implements control.Value.
func (v *Value) GetVersion() control.Version { return v.version }

// ListNodes implements control.Value.
func (v *Value) ListNodes() []string { return v.nodeIDs }

// ListMembers implements control.Value.
func (v *Value) ListMembers() []string { return v.memberIDs }

// ListExcluded implements control.Value.
func (v *Value) ListExcluded() []string { return v.excludedIDs }

// NeedsInSyncMajority implements control.Value. Five replicas exclude nobody, and serve with any three of them.
func (v *Value) NeedsInSyncMajority() bool {
	return v.Catalog.ReplicationFactor < chain.QuorumRecoveryCount
}

func (v *Value) getTag() string { return fmt.Sprintf("%d-%s", v.version.Revision, v.version.Hash) }

// CheckSuccessor implements control.Value. Descent is not enough: an unsigned catalog has no header, and the merge of
// two forks keeps a contested code for only one of them.
func (v *Value) CheckSuccessor(next *Value) error {
	required := *v.Catalog
	switch {
	case v.Snapshot == nil && next.Catalog.IsCentralMissing:
		required.AnalystTokens = nil
	case v.Snapshot == nil:
	case !next.Snapshot.Contains(v.Snapshot.HeadHash()):
		return signed.ErrFork
	default: // Stored cells depend only on these.
		required = chain.Catalog{
			ChainID: required.ChainID, Departments: required.Departments, Products: required.Products, Stores: required.Stores,
		}
	}
	return required.CheckSuccessor(next.Catalog)
}

// supersedes reports whether v has every object of other, or a later one in its place.
func (v *Value) supersedes(other *signed.Snapshot) bool {
	return v.Snapshot.Contains(other.HeadHash()) && (v.Snapshot.IsComplete() || v.Snapshot.Includes(other))
}

// buildDescendant returns the value of snapshot as it was signed, completed with the objects of v.
func (v *Value) buildDescendant(snapshot *signed.Snapshot) (*Value, error) {
	joined, err := signed.Join(snapshot, v.Snapshot)
	if err != nil {
		return nil, err
	}
	return newSignedValue(joined, nil)
}

// buildAdoption returns the successor with joined, which includes v.Snapshot. The replicas of v may hold acked or
// restored data, and so may those that joined has signed; see chain.Catalog.MergePlacement. Its revision also exceeds
// usedRevision.
func (v *Value) buildAdoption(joined *signed.Snapshot, usedRevision uint64) (*Value, error) {
	catalog, err := joined.BuildCatalog()
	if err := cmp.Or(err, joined.CheckSize()); err != nil {
		return nil, err
	}
	previous := v.Catalog.Placement
	if joined.HasSupersededPlacement(v.Snapshot, v.Catalog.Placement) {
		previous = catalog.Placement
	} else if v.Snapshot != nil {
		previous = v.Snapshot.GetPlacement()
	}
	part := &unsignedPart{
		Revision:  max(v.Catalog.Revision, catalog.Revision, usedRevision) + 1,
		Placement: catalog.MergePlacement(v.Catalog.Placement, previous),
	}
	next, err := newSignedValue(joined, part)
	if err != nil {
		return nil, err
	}
	return next, v.CheckSuccessor(next)
}
