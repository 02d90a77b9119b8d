package register

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

func TestOnlyAReadmissionEndsARetirement(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.commitEdit(func(c *chain.Catalog) {
			c.Stores[0].Retirement.Revision = 1
			for _, certificate := range c.Certificates {
				if !certificate.IsAggregator && certificate.ID == c.Stores[0].ID {
					c.RevokedSerials = append(c.RevokedSerials, certificate.Serial)
				}
			}
		})
		endRetirement := func(c *chain.Catalog) { c.Stores[0].Retirement = chain.Retirement{} }
		base, child := f.signEdit(endRetirement)
		f.requireRefusal(f.commitSnapshot(0, base, child), refusal.Invalid)
		f.commitEdit(func(c *chain.Catalog) {
			endRetirement(c)
			c.Certificates = append(c.Certificates, chain.Certificate{ID: c.Stores[0].ID, Serial: "abcdef"})
		})
	})
}
