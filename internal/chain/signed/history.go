package signed

import (
	"cmp"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// Header is one edit of the catalog.
type Header struct {
	ChainID  string `json:"chain_id"`
	Revision uint64 `json:"revision"`
	// Generation starts at 1, and rises with each Recover.
	Generation uint64 `json:"generation"`
	// Parents is empty in the first header, and can have several hashes after Recover. Each has a lower Revision.
	Parents []Hash `json:"parents,omitempty"`
	// EditID ties entries to this header. Two forks can share a Revision, but not an EditID.
	EditID     string `json:"edit_id"`
	Shared     Hash   `json:"shared"`
	Placement  Hash   `json:"placement"`
	Central    Hash   `json:"central"`
	StoreCount int    `json:"store_count"`
	MinEpoch   uint64 `json:"min_epoch,omitempty"`
	// ChangedStores has the first and last code of each range of stores whose entries have EditID.
	ChangedStores [][2]chain.StoreCode `json:"changed_stores,omitempty"`
	// NewStoreShards has the shards of the last codes, which this edit adds. Storage indexes a store by its position in
	// its shard, so even a store whose entry is lost needs one. A new chain omits it: every aggregator's bundle has those.
	NewStoreShards []chain.ShardCode `json:"new_store_shards,omitempty"`
	// ReadmittedStores has, in a merge, the stores that a restore took for retired while another branch changed them.
	ReadmittedStores []chain.StoreCode `json:"readmitted_stores,omitempty"`
	// PlacementSource is, in a recovery that has copied Placement from a holder without a quorum, the head under which
	// the aggregators had committed it.
	PlacementSource Hash `json:"placement_source,omitzero"`
	// RevokedSerials and RevokedTokenDigests are the revocations that this edit adds. So no descendant can undo one, and
	// a revocation costs each gateway only a header.
	RevokedSerials      []string `json:"revoked_serials,omitempty"`
	RevokedTokenDigests []string `json:"revoked_token_digests,omitempty"`
	// RevokedUserDigests is the same for users.
	RevokedUserDigests []chain.UserRevocationDigest `json:"revoked_user_digests,omitempty"`
}

func (h *Header) changesStore(code chain.StoreCode) bool {
	return slices.ContainsFunc(h.ChangedStores, func(codes [2]chain.StoreCode) bool {
		return codes[0] <= code && code <= codes[1]
	})
}

// SignedHeader is an encoded Header with the root key's signature.
type SignedHeader struct {
	Header    json.RawMessage `json:"header"`
	Signature []byte          `json:"signature"`
}

// computeHash returns the hash that identifies the header. It excludes Signature, which is malleable.
func (h *SignedHeader) computeHash() Hash { return hashMessage("header", h.Header) }

type decodedHeader struct {
	Header
	signed SignedHeader
	hash   Hash
}

func decodeHeader(signed SignedHeader, key *ecdsa.PublicKey) (*decodedHeader, error) {
	header := &decodedHeader{signed: signed, hash: signed.computeHash()}
	if !verifyHash(header.hash, signed.Signature, key) {
		return nil, fmt.Errorf("header %.12s is not signed by the chain's root key", header.hash)
	}
	if err := json.Unmarshal(signed.Header, &header.Header); err != nil {
		return nil, fmt.Errorf("decode header %.12s: %w", header.hash, err)
	}
	if header.StoreCount < max(1, len(header.NewStoreShards)) || header.StoreCount > chain.MaxStores {
		return nil, fmt.Errorf("header %.12s has the invalid store_count %d", header.hash, header.StoreCount)
	}
	return header, nil
}

// history is an immutable set of headers.
type history struct {
	// headers ascend by revision, and then by hash. So parents precede children, and all holders agree on the order.
	headers []*decodedHeader
	byHash  map[Hash]*decodedHeader
}

func newHistory(headers []*decodedHeader) *history {
	h := &history{byHash: make(map[Hash]*decodedHeader, len(headers))}
	for _, header := range headers {
		if h.byHash[header.hash] == nil {
			h.byHash[header.hash], h.headers = header, append(h.headers, header)
		}
	}
	slices.SortFunc(h.headers, compareHeaders)
	return h
}

func compareHeaders(a, b *decodedHeader) int {
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), slices.Compare(a.hash[:], b.hash[:]))
}

func (h *history) getHead() *decodedHeader { return h.headers[len(h.headers)-1] }

// validate requires that the headers are exactly the last one and its ancestors.
func (h *history) validate() error {
	if len(h.headers) == 0 {
		return errors.New("the catalog has no header")
	}
	for _, header := range h.headers {
		for _, hash := range header.Parents {
			if parent := h.byHash[hash]; parent == nil || parent.Revision >= header.Revision {
				return fmt.Errorf("the header of revision %d lacks its parent %.12s", header.Revision, hash)
			}
		}
	}
	if len(h.listHeadersSince(h.getHead().hash)) > 0 {
		return ErrFork
	}
	return nil
}

// listHeadersSince returns all headers but that with hash and its ancestors.
func (h *history) listHeadersSince(hash Hash) []*decodedHeader {
	// While each header is the only parent of the next, every earlier one is its ancestor.
	index := len(h.headers) - 1
	for index > 0 && slices.Equal(h.headers[index].Parents, []Hash{h.headers[index-1].hash}) {
		index--
		if h.headers[index].hash == hash {
			return h.headers[index+1:]
		}
	}
	var later []*decodedHeader
	isHeld := map[Hash]bool{hash: true}
	for _, header := range slices.Backward(h.headers) {
		if !isHeld[header.hash] {
			later = append(later, header)
			continue
		}
		for _, parent := range header.Parents {
			isHeld[parent] = true
		}
	}
	slices.Reverse(later)
	return later
}

// listTips returns the hashes of the headers that are no parent of another.
func (h *history) listTips() (tips []Hash) {
	for _, header := range h.headers {
		tips = slices.DeleteFunc(tips, func(tip Hash) bool { return slices.Contains(header.Parents, tip) })
		tips = append(tips, header.hash)
	}
	return tips
}

// findLastIndex returns the index of the last header that matches, or -1.
func (h *history) findLastIndex(matches func(*decodedHeader) bool) int {
	index := len(h.headers) - 1
	for index >= 0 && !matches(h.headers[index]) {
		index--
	}
	return index
}

// isCurrent reports whether entry is from the last header that changes its store.
func (h *history) isCurrent(entry *decodedEntry) bool {
	index := h.findLastIndex(func(header *decodedHeader) bool { return header.changesStore(entry.store.Code) })
	return index >= 0 && h.headers[index].EditID == entry.EditID
}

// rankEntry returns the index of the header that signed entry, or -1.
func (h *history) rankEntry(entry *decodedEntry) int {
	return h.findLastIndex(func(header *decodedHeader) bool { return header.EditID == entry.EditID })
}

// rankCentral returns the index of the last header with the central sections of hash, or -1.
func (h *history) rankCentral(hash Hash) int {
	return h.findLastIndex(func(header *decodedHeader) bool { return header.Central == hash })
}

func (h *history) findShard(code chain.StoreCode) (shard chain.ShardCode, found bool) {
	for _, header := range slices.Backward(h.headers) {
		index := int(code) - header.StoreCount + len(header.NewStoreShards)
		if 0 <= index && index < len(header.NewStoreShards) {
			return header.NewStoreShards[index], true
		}
	}
	return 0, false
}

func (h *history) listRevocations() (serials, tokenDigests []string) {
	for _, header := range h.headers {
		serials = append(serials, header.RevokedSerials...)
		tokenDigests = append(tokenDigests, header.RevokedTokenDigests...)
	}
	return listAdditions(nil, serials), listAdditions(nil, tokenDigests) // Two forks can list the same one.
}

func (h *history) listUserDigests() (digests []chain.UserRevocationDigest) {
	for _, header := range h.headers {
		digests = append(digests, header.RevokedUserDigests...)
	}
	return listAdditions(nil, digests)
}

// listOmittedPromises returns, for each store that a merge has added to, or readmitted in, a branch with a later
// restore than another branch, the epoch of that restore.
func (h *history) listOmittedPromises() map[chain.StoreCode]uint64 {
	promises := map[chain.StoreCode]uint64{}
	for _, header := range h.headers {
		for _, hash := range header.Parents {
			parent := h.byHash[hash]
			lacksRestore := func(other Hash) bool { return h.byHash[other].MinEpoch < parent.MinEpoch }
			if !slices.ContainsFunc(header.Parents, lacksRestore) {
				continue
			}
			for code := chain.StoreCode(parent.StoreCount); int(code) < header.StoreCount; code++ {
				promises[code] = max(promises[code], parent.MinEpoch)
			}
			for _, code := range header.ReadmittedStores {
				promises[code] = max(promises[code], parent.MinEpoch)
			}
		}
	}
	return promises
}
