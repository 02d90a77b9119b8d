package chain

import "github.com/zeebo/xxh3"

// ListProductDigests returns, at each index n from 0 to len(c.Products), the digest of the ids of the first n products.
// A later revision of the chain extends that list.
func (c *Catalog) ListProductDigests() []uint64 {
	digests := make([]uint64, len(c.Products)+1)
	for code := range c.Products {
		digests[code+1] = xxh3.HashStringSeed(c.Products[code].ID, digests[code])
	}
	return digests
}
