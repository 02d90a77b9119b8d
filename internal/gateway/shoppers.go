package gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io/fs"
	"maps"
	"math"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	shopperKeyName                   = "shopper-key"
	shopperKeyFormat encoding.Format = "SSGWKEY1"
	shopperKeyBytes                  = 32
	// keyTagMask selects the bits of a shopper hash that identify its key.
	keyTagMask basket.Shopper = 0xffffff << 40
	// unknownShopper stands for any shopper who may also appear under another hash.
	unknownShopper basket.Shopper = 1
)

// shopperHasher turns shopper ids into hashes. Its invariant is that one person never counts under two hashes.
//
// A directory of format 1 has hashes under the bundle's key. Each of those shoppers keeps that hash for as long as the
// fold holds it. Afterwards, and for any other hash that is not under the store's key, the shopper is unknown.
type shopperHasher struct {
	mac, previousMAC hash.Hash
	keyTag           basket.Shopper
	// previousHashes has the hashes under the previous key that the fold holds.
	previousHashes map[basket.Shopper]bool
	// startHashes has the hashes that the fold has held since the start. Stored data can have an id under the hash of a
	// spelling with capitals; while the fold may hold that, the spelling is unknown. hasMatchedStartHash is set once that
	// has happened since startHashes was last updated.
	startHashes         map[basket.Shopper]bool
	hasMatchedStartHash bool
	// countsAnyHash is set while the log of a format 1 directory is applied.
	countsAnyHash bool
	buffer        []byte
}

func newShopperHasher(key, previousKey []byte) *shopperHasher {
	h := &shopperHasher{mac: hmac.New(sha256.New, key), previousMAC: hmac.New(sha256.New, previousKey)}
	h.keyTag = h.computeHash(h.mac, "")&keyTagMask | 1<<63
	return h
}

func (h *shopperHasher) computeHash(mac hash.Hash, id string) basket.Shopper {
	mac.Reset()
	h.buffer = append(h.buffer[:0], id...)
	mac.Write(h.buffer)
	h.buffer = mac.Sum(h.buffer[:0])
	return basket.Shopper(binary.LittleEndian.Uint64(h.buffer))
}

func (h *shopperHasher) isCurrent(shopper basket.Shopper) bool { return shopper&keyTagMask == h.keyTag }

// spellingHashes has the hash of a shopper id in lower case and, if stored records can have another one, that too.
type spellingHashes struct{ folded, cased basket.Shopper }

// hashSpellings depends only on the key, unless h has previousHashes.
func (h *shopperHasher) hashSpellings(id string) spellingHashes {
	shopper, folded := h.hashShopper(id), pos.FoldCase(id)
	if former, hasChanged := pos.FindFormerSpelling(id, folded); hasChanged && h.isCurrent(shopper) {
		return spellingHashes{folded: h.hashShopper(folded), cased: h.hashCanonical(former)}
	}
	if folded != id && h.isCurrent(shopper) {
		return spellingHashes{folded: h.hashShopper(folded), cased: shopper}
	}
	return spellingHashes{folded: shopper}
}

// hashTransaction returns transaction with the hash in place of the shopper id.
func (h *shopperHasher) hashTransaction(transaction pos.Transaction) pos.Transaction {
	if transaction.ShopperID != "" {
		h.replaceShopperID(&transaction, h.hashSpellings(transaction.ShopperID))
	}
	return transaction
}

// replaceShopperID replaces the shopper id of transaction with hashes, which are those of that id.
func (h *shopperHasher) replaceShopperID(transaction *pos.Transaction, hashes spellingHashes) {
	transaction.Shopper, transaction.ShopperID = hashes.folded, ""
	if hashes.cased != basket.Anonymous {
		transaction.CasedShopper = hashes.cased
		if h.startHashes[hashes.cased] {
			transaction.Shopper, h.hasMatchedStartHash = unknownShopper, true
		}
	}
}

func (h *shopperHasher) hashShopper(id string) basket.Shopper {
	canonical, isExact := pos.NormalizeShopper(id)
	if len(h.previousHashes) > 0 {
		for _, spelling := range [...]string{canonical, id} {
			if previous := h.computeHash(h.previousMAC, spelling); h.previousHashes[previous] {
				return previous
			}
		}
	}
	if !isExact {
		return unknownShopper
	}
	return h.hashCanonical(canonical)
}

func (h *shopperHasher) hashCanonical(canonical string) basket.Shopper {
	return h.computeHash(h.mac, canonical)&^keyTagMask | h.keyTag
}

// selectCounted returns the identity under which the fold counts shopper.
func (h *shopperHasher) selectCounted(shopper basket.Shopper) basket.Shopper {
	if shopper == basket.Anonymous || h.isCurrent(shopper) || h.previousHashes[shopper] || h.countsAnyHash {
		return shopper
	}
	return privacy.UnknownShopper
}

// hasSameContent reports whether transaction repeats existing. Their shoppers are compared unless one has a hash that
// is not under the store's key.
func (h *shopperHasher) hasSameContent(existing *link.Record, transaction pos.Transaction) bool {
	if transaction.Shopper != basket.Anonymous && existing.Shopper != basket.Anonymous &&
		(!h.isCurrent(transaction.Shopper) || !h.isCurrent(existing.Shopper) ||
			transaction.CasedShopper == existing.Shopper) &&
		transaction.HashContent() != existing.ContentHash {
		transaction.Shopper = existing.Shopper
	}
	return transaction.HashContent() == existing.ContentHash
}

// loadShopperKey sets up the hasher. The key is generated here and never leaves the data directory. It has one copy in
// the checkpoint and one in a file, so that the log's hashes stay usable when either is damaged.
func (e *engine) loadShopperKey() error {
	saved, err := vfs.ReadChecksummed(e.directory, shopperKeyName, shopperKeyFormat)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, encoding.ErrDamaged) {
		return err
	}
	if e.state.ShopperKey == nil {
		e.state.ShopperKey, e.needsCheckpoint = saved, true
	}
	if e.state.ShopperKey == nil {
		e.state.ShopperKey, err = e.generateShopperKey()
		if err != nil {
			return err
		}
	}
	e.shoppers = newShopperHasher(e.state.ShopperKey, e.state.PreviousShopperKey)
	if bytes.Equal(saved, e.state.ShopperKey) {
		return nil
	}
	if err := vfs.WriteChecksummed(e.directory, shopperKeyName, shopperKeyFormat, e.state.ShopperKey); err != nil {
		return err
	}
	return e.directory.Sync()
}

// generateShopperKey returns a key whose tag no stored hash has, so that isCurrent accepts no hash of an earlier key.
func (e *engine) generateShopperKey() ([]byte, error) {
	usedTags := map[basket.Shopper]bool{}
	for shopper := range e.buffer.ListShoppers() {
		usedTags[shopper&keyTagMask] = true
	}
	for _, entry := range e.rejected.Entries {
		if entry.Transaction != nil {
			usedTags[entry.Transaction.Shopper&keyTagMask] = true
		}
	}
	err := e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		usedTags[r.Shopper&keyTagMask] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	for {
		key := make([]byte, shopperKeyBytes)
		_, _ = rand.Read(key) // It never fails.
		if !usedTags[newShopperHasher(key, nil).keyTag] {
			return key, nil
		}
	}
}

// refreshPreviousHashes finds the hashes of earlier spellings, and under the previous key, that the fold still holds.
// Without any of the latter, it forgets that key.
func (e *engine) refreshPreviousHashes() {
	if h := e.shoppers; h.hasMatchedStartHash {
		held := e.buffer.ListShoppers()
		maps.DeleteFunc(h.startHashes, func(shopper basket.Shopper, _ bool) bool { return !held[shopper] })
		h.hasMatchedStartHash = false
	}
	if e.state.PreviousShopperKey == nil {
		return
	}
	held := e.buffer.ListShoppers()
	maps.DeleteFunc(held, func(shopper basket.Shopper, _ bool) bool {
		return shopper <= unknownShopper || shopper == privacy.UnknownShopper || e.shoppers.isCurrent(shopper)
	})
	e.shoppers.previousHashes = held
	if len(held) == 0 {
		e.state.PreviousShopperKey, e.needsCheckpoint = nil, true
	}
}
