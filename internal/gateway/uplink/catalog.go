package uplink

import (
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// RefoldingSource is a crdt.Source that applies its privacy settings to each cell that ReadDelta has not yet returned.
type RefoldingSource interface {
	HasUnsentReleases() bool
}

// mustAwaitCatalog reports whether a push could send cells that a catalog which the gateway has yet to read forbids.
func (c *connection) mustAwaitCatalog() bool {
	source, canRefold := c.config.Source.(RefoldingSource)
	return canRefold && (!c.isCatalogConfirmed || c.isCatalogFollowing) && source.HasUnsentReleases()
}

// expectsHelloResponse reports whether one will arrive without another hello.
func (c *connection) expectsHelloResponse() bool {
	return c.isAwaitingHelloResponse || c.isCatalogFollowing
}

// describeCatalog sets the fields of hello that identify the gateway's catalog.
func (c *Client) describeCatalog(hello *wire.GatewayMessage) {
	if c.config.Snapshot != nil {
		hello.HeaderHash, hello.ZoneDigest = new(c.config.Snapshot.HeadHash())[:], c.config.Snapshot.ComputeZoneDigest()
		return
	}
	count, digests := len(c.config.Catalog.Products), c.config.Catalog.ListProductDigests()
	hello.ProductCount, hello.ProductDigest, hello.MemberDigest = uint32(count), digests[count].IDs, digests[count].Members
}

func (c *connection) installCatalog(helloResponse *wire.HelloResponse) error {
	received, err := c.decodeCatalog(helloResponse)
	if err != nil || received.Catalog == nil {
		return err
	}
	current := catalogfile.Content{Catalog: c.config.Catalog, Snapshot: c.config.Snapshot}
	next, err := current.BuildGatewaySuccessor(received)
	if err != nil || next == current {
		return err
	}
	if c.config.OnCatalog != nil {
		if err := c.config.OnCatalog(current, next); err != nil {
			return err
		}
	}
	c.config.Catalog, c.config.Snapshot = next.Catalog, next.Snapshot
	if c.identity.IsRevoked(next.Catalog.RevokedSerials) {
		return fmt.Errorf("it revokes certificate %s, which this connection uses", c.identity.Serial)
	}
	// The aggregator takes no request until a hello shows that the gateway has accepted the codes of this generation.
	if next.Snapshot != nil && !next.Snapshot.IsInGeneration(current.Snapshot.HeadHash()) {
		c.sendHello()
	}
	return nil
}

// decodeCatalog returns the zero Content if helloResponse has no catalog.
func (c *Client) decodeCatalog(helloResponse *wire.HelloResponse) (content catalogfile.Content, err error) {
	if len(helloResponse.CommonUpdate) == 0 {
		if len(helloResponse.Catalog) > 0 {
			content.Catalog, err = chain.DecodeCatalog(helloResponse.Catalog)
		}
		return content, err
	}
	update, err := signed.DecodeSplitUpdate(helloResponse.CommonUpdate, helloResponse.StoreUpdate)
	if err != nil {
		return content, err
	}
	snapshot, err := c.config.Snapshot.Apply(update, c.config.Bundle.GetRootKey())
	if err != nil {
		return content, err
	}
	store := c.config.Catalog.Stores[0]
	content.Snapshot = snapshot.ForStore(store.Code)
	if !content.Snapshot.HasCurrentEntry(store.ID) {
		return content, errors.New("store " + store.ID +
			" has lost its code to another store; see docs/operators/recover-catalog.md")
	}
	content.Catalog, err = content.Snapshot.BuildStoreCatalog()
	return content, err
}

// listReplicaIDs prefers the last hello response's list to the catalog's. The list is unsigned, so it can only select
// among the catalog's aggregators.
func (c *Client) listReplicaIDs() []string {
	catalog := c.config.Catalog
	isUnknown := func(id string) bool { return catalog.GetAggregator(id) == nil }
	if len(c.replicaIDs) == 0 || slices.ContainsFunc(c.replicaIDs, isUnknown) {
		return catalog.Placement.Shards[catalog.Stores[0].Shard].ListMembers()
	}
	return c.replicaIDs
}

// listBundleAggregators returns the other addresses in a bundle that the gateway's catalog does not descend from. After
// a restore, only they may reach the aggregators that need the gateway's branch for a merge.
func (c *Client) listBundleAggregators() []chain.Aggregator {
	bundled := c.config.Bundle.Content
	if bundled.Snapshot == nil || c.config.Snapshot.Contains(bundled.Snapshot.HeadHash()) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(bundled.Catalog.Aggregators), func(aggregator chain.Aggregator) bool {
		known := c.config.Catalog.GetAggregator(aggregator.ID)
		return known != nil && known.SyncAddress == aggregator.SyncAddress
	})
}

// handBack is the upload of the gateway's snapshot on one connection.
type handBack struct {
	upload *transport.Outgoing
	attempt
}

// continueHandBack sends what the window allows. The aggregator discards every request until its hello response.
func (c *connection) continueHandBack(request *wire.HandBackRequest) error {
	if c.config.Snapshot == nil || c.hasHelloResponse {
		return errors.New("the aggregator has sent an unexpected request for the signed catalog")
	}
	if c.handBack == nil {
		update := c.config.Snapshot.BuildHandBack(signed.ParseHash(request.HeaderHash))
		upload, err := transport.NewOutgoing(&wire.GatewayMessage{
			Body: &wire.GatewayMessage_HandBack{HandBack: update.Encode()},
		})
		if err != nil {
			return err
		}
		offset := upload.GetResumeOffset(request.Upload)
		c.attempt, c.handBack = nil, &handBack{upload, attempt{sentOffset: offset, confirmedOffset: offset}}
	}
	if offset := c.handBack.upload.GetResumeOffset(request.Upload); offset > c.handBack.confirmedOffset {
		c.handBack.confirmOffset(offset)
		c.handBackHolderID = c.aggregatorID
	}
	c.sendFragments(&c.handBack.attempt, c.handBack.upload, 0)
	return nil
}
