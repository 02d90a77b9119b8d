// Package signed holds a catalog as objects that the chain's root key authenticates, and relates the copies of
// different holders. It does no I/O.
//
// A Header names the shared sections, the placement and the central sections by hash, and lists the stores whose
// entries it changes. An Entry has a signature of its own, which is renewed only when it changes. So the chain of
// headers tells any holder which objects are current, and an edit costs the holders only the objects that it changes.
package signed

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash has %d characters; expected %d", len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// object is an immutable value with the bytes that its hash covers.
type object[Value any] struct {
	value   Value
	encoded json.RawMessage
	hash    Hash
}

func newObject[Value any](value Value) *object[Value] {
	encoded := encodeJSON(&value)
	return &object[Value]{value, encoded, sha256.Sum256(encoded)}
}

// decodeObject returns nil for no bytes. It decodes only those whose hash isAuthentic accepts.
func decodeObject[Value any](name string, encoded []byte, isAuthentic func(Hash) bool) (*object[Value], error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	decoded := &object[Value]{encoded: encoded, hash: sha256.Sum256(encoded)}
	if !isAuthentic(decoded.hash) {
		return nil, fmt.Errorf("no signed header covers the %s object %.12s", name, decoded.hash)
	}
	if err := json.Unmarshal(encoded, &decoded.value); err != nil {
		return nil, fmt.Errorf("decode the %s object: %w", name, err)
	}
	return decoded, nil
}

// encodeJSON takes only parts of a validated catalog, none of which can fail to encode.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// sharedSections is what every node holds.
type sharedSections struct {
	chain.Catalog
	// TimeZoneHashes names the zones' rules by hash, so that a gateway needs only those of its own zones.
	TimeZoneHashes map[string]Hash `json:"time_zone_hashes"`
	// FormerTimeZoneHashes authenticates the rules that a holder keeps until it gets the current ones.
	FormerTimeZoneHashes []Hash `json:"former_time_zone_hashes,omitempty"`
}

// extractShared clears what is not shared, so that a new field of chain.Catalog is signed and sent by default.
func extractShared(catalog *chain.Catalog) chain.Catalog {
	shared := *catalog
	shared.Revision, shared.MinEpoch, shared.RevokedSerials, shared.RevokedTokenDigests = 0, 0, nil, nil
	shared.Placement, shared.Stores, shared.TimeZones, shared.OmittedPromises = chain.Placement{}, nil, nil, nil
	shared.StoreGroups, shared.AnalystTokens, shared.Certificates, shared.IsCentralMissing = nil, nil, nil, false
	shared.UserSections, shared.RevokedUserDigests = chain.UserSections{}, nil
	return shared
}

// centralSections is what no gateway holds.
type centralSections struct {
	StoreGroups   []chain.StoreGroup   `json:"store_groups,omitempty"`
	AnalystTokens []chain.AnalystToken `json:"analyst_tokens,omitempty"`
	Certificates  []chain.Certificate  `json:"certificates,omitempty"`
	chain.UserSections
}

// Entry is one encoded chain.Store, as the header with EditID has signed it.
type Entry struct {
	Store     json.RawMessage `json:"store"`
	EditID    string          `json:"edit_id"`
	Signature []byte          `json:"signature"`
}

func (e *Entry) computeHash() Hash { return hashMessage("store "+e.EditID, e.Store) }

// decodedEntry is immutable.
type decodedEntry struct {
	Entry
	store chain.Store
	// isStale means that a later header has changed the store.
	isStale bool
}

// hashMessage prefixes kind, so that no signature is valid for another kind of object, or for a certificate.
func hashMessage(kind string, encoded []byte) Hash {
	return sha256.Sum256(slices.Concat([]byte("storesum "+kind+"\n"), encoded))
}

// signHash follows RFC 6979, so equal edits have equal bytes.
func signHash(hash Hash, key crypto.Signer) ([]byte, error) {
	return key.Sign(nil, hash[:], crypto.SHA256)
}

// verifyHash accepts any signature if key is nil.
func verifyHash(hash Hash, signature []byte, key *ecdsa.PublicKey) bool {
	return key == nil || ecdsa.VerifyASN1(key, hash[:], signature)
}

// listAdditions returns the distinct elements of candidates that known lacks, in their order.
func listAdditions[Element comparable](known, candidates []Element) (additions []Element) {
	isKnown := make(map[Element]bool, len(known))
	for _, element := range known {
		isKnown[element] = true
	}
	for _, element := range candidates {
		if !isKnown[element] {
			isKnown[element], additions = true, append(additions, element)
		}
	}
	return additions
}
