package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"

	"github.com/storesum/storesum/internal/encoding"
)

// maxBaseCount allows one base for each aggregator that a client uses, since they create theirs at different times.
const maxBaseCount = 24

// versionBase is an earlier list of versions, by store code. A reply has only the increases over it. See
// docs/internals/formats/batch.md.
type versionBase struct {
	id       string
	versions []int64
}

// versionBases has the last used base first. It is immutable.
type versionBases []*versionBase

// formatIDs returns the value of model.KnownVersionsHeader.
func (b versionBases) formatIDs() string {
	ids := make([]string, len(b))
	for index, base := range b {
		ids[index] = base.id
	}
	return cmp.Or(strings.Join(ids, ","), "none")
}

// findBase returns nil if no base has id.
func (b versionBases) findBase(id string) *versionBase {
	if index := slices.IndexFunc(b, func(base *versionBase) bool { return base.id == id }); index >= 0 {
		return b[index]
	}
	return nil
}

func (b versionBases) prependBases(used versionBases) versionBases {
	merged := slices.Clone(used)
	for _, base := range b {
		if len(merged) < maxBaseCount && used.findBase(base.id) == nil {
			merged = append(merged, base)
		}
	}
	return merged
}

// expandCompactMembers sets the packed members and the base of a reply that has the compact ones.
func (r *batchReply) expandCompactMembers(known versionBases, storeCount int) (err error) {
	if r.CompactStores != nil {
		r.PackedStores, err = decompressMember(r.CompactStores)
	}
	if err == nil && r.CompactCaveats != nil {
		r.PackedCaveats, err = decompressMember(r.CompactCaveats)
	}
	if err != nil || r.VersionBaseID == "" {
		return err
	}
	r.base = known.findBase(r.VersionBaseID)
	if r.VersionBase != nil {
		d := encoding.NewDecoder(r.VersionBase)
		r.base = &versionBase{r.VersionBaseID, make([]int64, d.ReadCount(storeCount))}
		d.ReadIntegers(r.base.versions, nil)
		if !d.IsComplete() {
			return errors.New("version_base is malformed")
		}
	}
	if r.base == nil || len(r.base.versions) != storeCount {
		return fmt.Errorf("version_base_id %.40q names no known list of %d versions", r.VersionBaseID, storeCount)
	}
	return nil
}

func decompressMember(block []byte) ([]byte, error) {
	const maxSnappyRatio = 32 // A copy of at most 64 bytes takes at least 2.
	if size, err := snappy.DecodedLen(block); err == nil && size > maxSnappyRatio*len(block) {
		return nil, fmt.Errorf("a compact member of %d bytes claims to have %d", len(block), size)
	}
	return snappy.Decode(nil, block)
}
