// Package catalogapi defines the admin endpoints through which the operator's commands read and change the catalog.
package catalogapi

import (
	"crypto/ecdsa"
	"encoding/json"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
)

const (
	// RecordPath answers a GET with a State. A PUT takes a signed.Update and the If-Match header, and answers with a
	// CommitResult.
	RecordPath = "/v1/admin/record"
	// RecoverPath takes a POST of a whole signed.Update that contains the node's head, and needs no quorum.
	RecoverPath = RecordPath + "/recover"
	// OfferPath takes a POST of a whole signed.Update, which the cluster joins with its record.
	OfferPath = RecordPath + "/offer"
	// SinceParameter, in a GET of RecordPath, is the hash of a header of which the caller has every object.
	SinceParameter = "since"
)

// State is an aggregator's catalog record.
type State struct {
	// Tag is the value for If-Match.
	Tag      string `json:"tag"`
	Revision uint64 `json:"revision"`
	// Origin is a random id that the first record on empty disks gets, and each later one keeps. It changes only when
	// every aggregator has lost its disk.
	Origin string `json:"origin,omitempty"`
	// IsCommitted means that a quorum has just confirmed this record as the newest. Otherwise WaitsFor lists the silent
	// voters.
	IsCommitted bool     `json:"committed"`
	WaitsFor    []string `json:"waits_for,omitempty"`
	// Update is relative to SinceParameter, unless IsWhole.
	Update  *signed.Update `json:"update,omitempty"`
	IsWhole bool           `json:"is_whole,omitempty"`
	// Placement is the one in force, which the aggregators may have changed since the head was signed.
	Placement chain.Placement `json:"placement"`
	// Unmerged has a whole update for each fork.
	Unmerged []*signed.Update `json:"unmerged,omitempty"`
	// Unsigned is the encoded chain.Catalog, in place of Update, of a chain that has no header yet.
	Unsigned json.RawMessage `json:"unsigned,omitempty"`
}

// CommitResult describes a committed record.
type CommitResult struct {
	Tag          string   `json:"tag"`
	Revision     uint64   `json:"revision"`
	InstalledIDs []string `json:"installed"`
}

// BuildContent returns the record's catalog, with its revision and placement. cached is nil, or the caller's snapshot,
// which the result shares if nothing has changed. A nil key skips the signatures.
func (s *State) BuildContent(cached *signed.Snapshot, key *ecdsa.PublicKey) (content catalogfile.Content, err error) {
	if s.Unsigned != nil {
		content.Catalog, err = chain.DecodeCatalog(s.Unsigned)
		return content, err
	}
	base := cached
	if s.IsWhole {
		base = nil
	}
	content.Snapshot, err = base.Apply(s.Update, key)
	if err != nil {
		return content, err
	}
	if cached != nil && cached.Digest() == content.Snapshot.Digest() {
		content.Snapshot = cached
	}
	content.Catalog, err = content.Snapshot.BuildCatalog()
	if err != nil {
		return content, err
	}
	content.Catalog.Revision, content.Catalog.Placement = s.Revision, s.Placement
	return content, content.Catalog.Validate()
}

// RevocationsPath takes no token, so that a client can ask a node that may itself be revoked.
const RevocationsPath = "/v1/revocations"

// Revocations lists the revoked certificates as of a chain revision.
type Revocations struct {
	Revision uint64   `json:"chain_revision"`
	Serials  []string `json:"revoked_serials"`
}
