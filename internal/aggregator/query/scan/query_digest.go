package scan

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/encoding"
)

// QueryDigest identifies a query, apart from its MinVersions. The server has by then written the token's scope and the
// members of each store list into the filter, so a digest covers those. The hash is cryptographic because callers
// share the cache that it is the key of.
type QueryDigest [sha256.Size]byte

var digestInputPool = sync.Pool{New: func() any { return new([]byte) }}

// ComputeDigest returns the digest of query.
func ComputeDigest(query *model.Query) QueryDigest {
	const maxPooledBytes = 1 << 20
	pooled, filter := digestInputPool.Get().(*[]byte), &query.Filter
	input := appendStrings((*pooled)[:0], []string{query.From, query.To, query.Range, query.OrderBy, query.RefundBasis})
	for _, list := range [...][]string{
		query.GroupBy, query.Measures, query.Columns,
		filter.Region, filter.Store, filter.Department, filter.Category, filter.StoreGroup,
	} {
		input = appendStrings(input, list)
	}
	input = appendLength(input, filter.HourOfDay)
	for _, hour := range filter.HourOfDay {
		input = binary.AppendVarint(input, int64(hour))
	}
	for _, number := range [...]int{query.Limit, query.Offset, query.CompareDays, query.AlsoCompareDays} {
		input = binary.AppendVarint(input, int64(number))
	}
	for _, flag := range [...]bool{query.Bounds, query.AllowPartial, query.CoverageDetails, query.StoresOf != nil} {
		input = appendFlag(input, flag)
	}
	if query.StoresOf != nil {
		input = binary.AppendVarint(input, int64(*query.StoresOf))
	}
	if len(filter.Attribute) > 0 {
		for _, name := range slices.Sorted(maps.Keys(filter.Attribute)) {
			input = appendStrings(encoding.AppendBytes(input, name), filter.Attribute[name])
		}
	}
	digest := sha256.Sum256(input)
	if cap(input) <= maxPooledBytes {
		*pooled = input
		digestInputPool.Put(pooled)
	}
	return digest
}

func appendFlag(input []byte, flag bool) []byte {
	if flag {
		return append(input, 1)
	}
	return append(input, 0)
}

// appendLength tells a nil list, which selects everything, from an empty one, which is refused.
func appendLength[T any](input []byte, list []T) []byte {
	return binary.AppendUvarint(appendFlag(input, list == nil), uint64(len(list)))
}

func appendStrings(input []byte, list []string) []byte {
	input = appendLength(input, list)
	for _, element := range list {
		input = encoding.AppendBytes(input, element)
	}
	return input
}
