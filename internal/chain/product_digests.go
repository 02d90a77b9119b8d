package chain

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// ListProductDigests returns, at each index n from 0 to len(c.Products), the digest of the first n products: their ids,
// and the members that they had when their codes were allocated. A later revision of the chain extends that list.
func (c *Catalog) ListProductDigests() []uint64 {
	digests := make([]uint64, len(c.Products)+1)
	var content []byte
	for code, product := range c.Products {
		content = append(content[:0], product.ID...)
		for _, member := range product.Members {
			if int(member) < code {
				content = binary.LittleEndian.AppendUint16(content, uint16(member))
			}
		}
		digests[code+1] = xxh3.HashSeed(content, digests[code])
	}
	return digests
}
