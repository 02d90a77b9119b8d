package chain

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// ProductDigest identifies the meaning of a catalog's first product codes.
type ProductDigest struct {
	IDs uint64
	// Members covers the members that each folded product had when its code was allocated.
	Members uint64
}

// ListProductDigests returns, at each index n from 0 to len(c.Products), the digest of the first n products. A later
// revision of the chain extends that list.
func (c *Catalog) ListProductDigests() []ProductDigest {
	digests := make([]ProductDigest, len(c.Products)+1)
	var members []byte
	for code, product := range c.Products {
		members = members[:0]
		for _, member := range product.Members {
			if int(member) < code {
				members = binary.LittleEndian.AppendUint16(members, uint16(member))
			}
		}
		digests[code+1] = ProductDigest{
			IDs: xxh3.HashStringSeed(product.ID, digests[code].IDs), Members: xxh3.HashSeed(members, digests[code].Members),
		}
	}
	return digests
}
