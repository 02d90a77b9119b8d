package aggregator

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/register"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/refusal"
)

// listRevocations returns the union of all that the node knows. No two credentials share a serial or a digest, so a
// fork's revocations hold under every catalog.
func (n *Node) listRevocations(content register.Content) *bundle.Revocations {
	saved := n.config.Bundle.GetRevocations()
	revocations := &bundle.Revocations{
		Serials:       slices.Concat(saved.Serials, content.Catalog.RevokedSerials),
		TokenDigests:  slices.Concat(saved.TokenDigests, content.Catalog.RevokedTokenDigests),
		SharedDigests: slices.Clone(saved.SharedDigests),
	}
	for _, fork := range content.Forks {
		serials, tokenDigests, isSharedTokenRevoked := fork.ListRevocations()
		revocations.Serials = append(revocations.Serials, serials...)
		revocations.TokenDigests = append(revocations.TokenDigests, tokenDigests...)
		revocations.Users = append(revocations.Users, fork.ListUserDigests()...)
		if isSharedTokenRevoked {
			revocations.SharedDigests = append(revocations.SharedDigests, chain.HashToken(n.config.Bundle.AnalystToken))
		}
	}
	return revocations
}

// GetRevocations returns the revoked credentials. The pointer changes with them.
func (n *Node) GetRevocations() *bundle.Revocations { return n.active.Load().revocations }

func (v *activeCatalog) isRevoked(identity pki.Identity) bool {
	return identity.IsRevoked(v.revocations.Serials)
}

// buildTokenRefusal returns nil unless content shows that the catalog lacks something that an answer could depend on.
func buildTokenRefusal(content register.Content) error {
	addsStores := func(fork *signed.Snapshot) bool { return fork.AddsStoresTo(content.Snapshot) }
	switch {
	case content.Catalog.IsCentralMissing:
		return refusal.New(refusal.Unavailable,
			"the aggregators have lost the catalog's tokens and store groups; the operator must run storesum cluster recover")
	case slices.ContainsFunc(content.Forks, addsStores):
		return refusal.New(refusal.Unavailable,
			"a fork of the catalog has stores that answers would omit; the operator must run storesum cluster recover")
	}
	return nil
}

// CheckCatalogComplete returns the refusal for analysts' tokens while the node knows that its catalog is incomplete.
func (n *Node) CheckCatalogComplete() error {
	if n.register.GetStatus().IsAdopting {
		return refusal.New(refusal.Unavailable, "aggregator %s is adopting a newer catalog; retry", n.GetID())
	}
	return n.active.Load().tokenRefusal
}
