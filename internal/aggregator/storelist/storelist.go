// Package storelist keeps the analysts' own named lists of stores, and resolves them in queries.
package storelist

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

const (
	idPrefix          = "list:"
	maxNameBytes      = 200
	maxOwnLists       = 200
	maxTotalBytes     = 16 << 20
	tombstoneLifetime = 366 * 24 * time.Hour
)

var idPattern = regexp.MustCompile(`^` + idPrefix + `[A-Za-z0-9-]{16,64}$`)

// List is immutable, so a link to it always selects the same stores. Its creator chooses ID, which makes a retry safe.
type List struct {
	ID     string   `json:"id"`
	Name   string   `json:"name"`
	Stores []string `json:"stores"`
	// IsShared offers the list to every analyst. Without it, only those who know ID can use it.
	IsShared bool `json:"is_shared"`
}

type savedList struct {
	List
	OwnerKey string `json:"owner_key"`
	Owner    string `json:"owner"`
	entry    *wire.UserEntry
	hash     uint64 // Of entry.Value.
}

// VisibleList is a list as one caller sees it.
type VisibleList struct {
	List
	Owner string `json:"owner"`
	IsOwn bool   `json:"is_own"`
}

// Listing is the body of GET /v1/store-lists.
type Listing struct {
	Lists []VisibleList `json:"lists"`
	// UnknownIDs has the requested ids that are neither saved nor deleted. By them a client detects a loss.
	UnknownIDs []string `json:"unknown_ids"`
	OwnerKey   string   `json:"owner_key"`
	// Tag is not 0, and changes with the rest.
	Tag uint64 `json:"-"`
}

// Service is safe for concurrent use.
type Service struct {
	Table   *userdata.Table
	decoded sync.Map // From id to *savedList.
}

func getOwnerKey(principal *access.Principal) string {
	if principal.User != nil {
		return "subject:" + principal.User.Subject
	}
	return "token:" + principal.Name
}

// findList returns nil unless this replica has a list with id.
func (s *Service) findList(id string) *savedList {
	entry := s.Table.GetEntry(id)
	if cached, found := s.decoded.Load(id); found && cached.(*savedList).entry == entry {
		return cached.(*savedList)
	}
	list := &savedList{entry: entry, hash: xxh3.Hash(entry.GetValue())}
	if len(entry.GetValue()) == 0 || json.Unmarshal(entry.Value, list) != nil {
		s.decoded.Delete(id)
		return nil
	}
	s.decoded.Store(id, list)
	return list
}

// isVisible requires all of a list's stores: a part would be another test, and the name may describe the others.
func (l *savedList) isVisible(scope *access.Scope) bool {
	return l != nil && !slices.ContainsFunc(l.Stores, func(id string) bool { return !scope.HasStoreID(id) })
}

// ListVisible returns the caller's own lists, the shared ones and those with requestedIDs, by name. It calls
// reserveBytes before it allocates. The listing shares each list's stores.
func (s *Service) ListVisible(
	principal *access.Principal, requestedIDs []string, reserveBytes func(int) error,
) (*Listing, error) {
	if err := s.Table.ConfirmCurrent(); err != nil {
		return nil, err
	}
	const entryBytes = 256 // A VisibleList in a growing slice.
	entries := s.Table.GetEntries()
	if err := reserveBytes(entryBytes * len(entries)); err != nil {
		return nil, err
	}
	listing := &Listing{Lists: []VisibleList{}, UnknownIDs: []string{}, OwnerKey: getOwnerKey(principal)}
	for id := range entries {
		if list := s.findList(id); list.isVisible(principal.GetScope()) {
			if isOwn := list.OwnerKey == listing.OwnerKey; isOwn || list.IsShared || slices.Contains(requestedIDs, id) {
				listing.Lists = append(listing.Lists, VisibleList{list.List, list.Owner, isOwn})
				listing.Tag += list.hash
			}
		}
	}
	slices.SortFunc(listing.Lists, func(a, b VisibleList) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	for _, id := range requestedIDs {
		if entries[id] == nil {
			listing.UnknownIDs = append(listing.UnknownIDs, id)
		}
	}
	listing.Tag = max(1, xxh3.HashSeed(fmt.Appendf(nil, "%q %q", listing.OwnerKey, listing.UnknownIDs), listing.Tag))
	return listing, nil
}

func checkList(list List, scope *access.Scope) error {
	switch {
	case !idPattern.MatchString(list.ID):
		return refusal.New(refusal.Invalid, "id %.80q is not list: and 16 to 64 random letters, digits or hyphens", list.ID)
	case list.Name == "" || len(list.Name) > maxNameBytes:
		return refusal.New(refusal.Invalid, "name has %d bytes; expected 1 to %d", len(list.Name), maxNameBytes)
	case len(list.Stores) == 0:
		return refusal.New(refusal.Invalid, "stores is empty")
	}
	codes := chain.NewIndex(scope.Catalog).Stores
	for _, id := range list.Stores {
		if _, found := codes[id]; !found || !scope.HasStoreID(id) {
			return refusal.New(refusal.Invalid, "%.200q is not the id of one of the token's stores", id)
		}
	}
	return nil
}

// SaveList returns nil once a majority has list. Saving an equal one again succeeds.
func (s *Service) SaveList(principal *access.Principal, list List) error {
	list.Name, list.Stores = strings.TrimSpace(list.Name), slices.Compact(slices.Sorted(slices.Values(list.Stores)))
	if err := cmp.Or(checkList(list, principal.GetScope()), s.Table.ConfirmCurrent()); err != nil {
		return err
	}
	ownerKey := getOwnerKey(principal)
	value, err := json.Marshal(savedList{List: list, OwnerKey: ownerKey, Owner: principal.Name})
	if err != nil {
		return err
	}
	ownCount, totalBytes := 1, len(value)
	for id, entry := range s.Table.GetEntries() {
		if id == list.ID && !slices.Equal(entry.Value, value) {
			return refusal.New(refusal.Conflict, "id %q has been used for another list", id)
		}
		if other := s.findList(id); other != nil && other.OwnerKey == ownerKey && id != list.ID {
			ownCount++
		}
		totalBytes += len(id) + len(entry.Value)
	}
	if ownCount > maxOwnLists || totalBytes > maxTotalBytes {
		return refusal.New(refusal.Invalid, "an analyst can have %d lists, and the chain %d MiB of them; delete some",
			maxOwnLists, maxTotalBytes>>20)
	}
	return s.Table.Put(list.ID, &wire.UserEntry{Value: value})
}

// DeleteList is for the list's owner and the operator. It succeeds for a deleted list too.
func (s *Service) DeleteList(principal *access.Principal, id string) error {
	if err := s.Table.ConfirmCurrent(); err != nil {
		return err
	}
	if !idPattern.MatchString(id) || s.Table.GetEntry(id) == nil {
		return refusal.New(refusal.NotFound, "no store list has the id %.80q", id)
	}
	if list := s.findList(id); list != nil && list.OwnerKey != getOwnerKey(principal) && !principal.IsOperator() {
		return refusal.New(refusal.Forbidden, "only its owner or the operator can delete store list %q", id)
	}
	return s.Table.Put(id, &wire.UserEntry{Expiry: time.Now().Add(tombstoneLifetime).Unix()})
}
