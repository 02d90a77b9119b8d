package jsonreply

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/memo"
)

const (
	// A list of fewer than minBaseStores versions takes less than the ids that a client names.
	minBaseStores = 256
	// A base is sent to new clients for baseSendInterval, and accepted for maxBaseAge. Increases grow with its age.
	baseSendInterval = 10 * time.Minute
	maxBaseAge       = 2 * time.Hour
	maxBaseCount     = int(maxBaseAge / baseSendInterval)
	// A base is of no use to a batch if over one in exceptionDivisor versions is an exception.
	exceptionDivisor = 16
	baseIDBytes      = 12
)

// versionBase is an earlier list of versions that clients keep, so that a reply has only the increases since. Its id
// is a digest of its content, so a client's copy is right whichever node has sent it. It is immutable.
type versionBase struct {
	id string
	// versions is indexed by store code, and has 0 for a store that its batch lacked.
	versions []uint64
	// text is the value of the member version_base.
	text       []byte
	createTime time.Time
}

func newVersionBase(batch *query.Batch, now time.Time) *versionBase {
	base := &versionBase{versions: make([]uint64, len(batch.Directory.GetStoreIDs())), createTime: now}
	index := 0
	for code := range batch.Stores.IterateCodes() {
		base.versions[code] = batch.Versions[index]
		index++
	}
	encoded := encoding.AppendIntegers(binary.AppendUvarint(nil, uint64(len(base.versions))), base.versions, nil)
	digest := sha256.Sum256(encoded)
	base.id = base64.RawURLEncoding.EncodeToString(digest[:baseIDBytes])
	base.text = base64.StdEncoding.AppendEncode(nil, encoded)
	return base
}

// VersionBases holds a node's recent bases by model.Directory, which has exactly the stores that a token may see. A
// base shows stores that a batch does not select. The zero value is ready, and is safe for concurrent use.
type VersionBases struct{ histories memo.Cache[*baseHistory] }

// baseHistory holds the bases of one directory.
type baseHistory struct {
	mutex sync.Mutex
	// bases has the newest first. It is replaced, and never modified.
	bases []*versionBase
}

func (b *VersionBases) getHistory(directory *model.Directory) *baseHistory {
	const bytesPerStore = 12
	key := binary.LittleEndian.AppendUint64(make([]byte, 0, 8), directory.GetFingerprint())
	return b.histories.GetValue(key, func() (*baseHistory, int) {
		return new(baseHistory), maxBaseCount * bytesPerStore * len(directory.GetStoreIDs())
	})
}

func (h *baseHistory) listBases() []*versionBase {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.bases
}

func (h *baseHistory) addBase(added *versionBase) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	kept := slices.DeleteFunc(slices.Clone(h.bases), func(base *versionBase) bool { return base.id == added.id })
	h.bases = slices.Insert(kept[:min(len(kept), maxBaseCount-1)], 0, added)
}

// addVersions adds the versions of batch to scratch, as increases over the returned base, or whole if that is nil.
func (e *packedEncoder) addVersions(batch *query.Batch, known *KnownVersions) *versionBase {
	if known != nil && len(batch.Versions) >= minBaseStores {
		history := known.Bases.getHistory(batch.Directory)
		bases := history.listBases()
		index := slices.IndexFunc(bases, known.hasBase)
		if index >= 0 && known.Now.Sub(bases[index].createTime) < maxBaseAge && e.tryAddIncreases(batch, bases[index]) {
			return bases[index]
		}
		// A base would take over twice the bytes of a shorter list.
		if 2*len(batch.Versions) >= len(batch.Directory.GetStoreIDs()) {
			if len(bases) > 0 && known.Now.Sub(bases[0].createTime) < baseSendInterval && e.tryAddIncreases(batch, bases[0]) {
				return bases[0]
			}
			base := newVersionBase(batch, known.Now)
			history.addBase(base)
			e.tryAddIncreases(batch, base) // It has no exception.
			return base
		}
	}
	e.scratch = encoding.AppendIntegers(e.scratch, batch.Versions, nil)
	return nil
}

// tryAddIncreases returns false, and adds nothing, if batch has too many exceptions.
func (e *packedEncoder) tryAddIncreases(batch *query.Batch, base *versionBase) bool {
	selected := base.versions
	if len(batch.Versions) != len(selected) {
		e.versions = e.versions[:0]
		for code := range batch.Stores.IterateCodes() {
			e.versions = append(e.versions, base.versions[code])
		}
		selected = e.versions
	}
	added, exceptionCount := encoding.AppendIncreases(e.scratch, batch.Versions, selected)
	if exceptionCount > len(batch.Versions)/exceptionDivisor {
		return false
	}
	e.scratch = added
	return true
}

// KnownVersions is what a request with model.KnownVersionsHeader shares with the node.
type KnownVersions struct {
	// IDs is the header's value.
	IDs   string
	Bases *VersionBases
	Now   time.Time
}

// hasBase needs no parser, since no id has a comma and all have one length.
func (k *KnownVersions) hasBase(base *versionBase) bool { return strings.Contains(k.IDs, base.id) }
