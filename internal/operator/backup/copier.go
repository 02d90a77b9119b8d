package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const fetchTimeout = 2 * time.Minute

// copier joins the visible states of replicas into a storage.DB. Concurrent calls must name different stores.
type copier struct {
	db             *storage.DB
	nodes          *source
	divergedStores sync.Map // Set of chain.StoreCode.
	// supersededStores is a set too. It outlasts a start of the backup that has ended with errRegressed.
	supersededStores *sync.Map
	hasRegressed     atomic.Bool
}

// newCopier returns a copier for db, which was opened with the catalog of nodes, and publishes the states that db
// holds.
func newCopier(db *storage.DB, nodes *source, supersededStores *sync.Map) *copier {
	c := &copier{db: db, nodes: nodes, supersededStores: supersededStores}
	for shard := range chain.ShardCode(len(nodes.catalog.Placement.Shards)) {
		c.publishStores(db.GetSnapshot(shard).GetStoreCodes())
	}
	return c
}

// callReplica sends request to the aggregator id.
func (c *copier) callReplica(
	ctx context.Context, id string, request *wire.BackupRequest,
) (*wire.BackupResponse, error) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{wire.BackupFormatByte}, request)
	if err == nil {
		encoded, err = c.nodes.callNode(ctx, id, encoded)
	}
	response := &wire.BackupResponse{}
	if err == nil {
		err = proto.Unmarshal(encoded, response)
	}
	if err != nil {
		return nil, fmt.Errorf("read from aggregator %s: %w", id, err)
	}
	return response, nil
}

// copyStores joins and publishes the deltas of one response, which may cover only some of stores. After a failed join,
// the next call asks for that store by manifest.
func (c *copier) copyStores(ctx context.Context, nodeID string, chainRevision uint64, stores []chain.StoreCode) error {
	request := &wire.BackupRequest{ChainRevision: chainRevision}
	manifests := map[chain.StoreCode]*wire.Manifest{}
	for _, store := range stores {
		fetch := &wire.BackupFetch{Store: store, FromVersion: c.db.GetRecord(store).Summary.GetVersion()}
		// A store without a version may still have the days that damage has spared.
		if _, hasDiverged := c.divergedStores.Load(store); hasDiverged || fetch.FromVersion == 0 {
			manifest, err := c.db.GetManifest(store)
			if err != nil {
				return err
			}
			fetch.Manifest, manifests[store] = manifest, manifest
		}
		request.Fetches = append(request.Fetches, fetch)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	response, err := c.callReplica(ctx, nodeID, request)
	before := map[*wire.Delta]*storage.ShardSnapshot{}
	for _, delta := range response.GetDeltas() {
		saved := c.db.GetRecord(delta.Store).Summary
		if crdt.IsOtherHistory(saved, delta.Summary) || crdt.DeletesDay(delta, manifests[delta.Store]) {
			c.supersededStores.Store(delta.Store, nil)
			continue
		}
		c.divergedStores.Delete(delta.Store)
		before[delta] = c.getSnapshot(delta.Store)
		if stageError := c.db.Stage(delta); stageError != nil {
			c.divergedStores.Store(delta.Store, nil)
			err = fmt.Errorf("join store code %d: %w", delta.Store, stageError)
		}
	}
	err = errors.Join(err, c.db.Sync())
	c.publishStores(stores)
	for delta, snapshot := range before {
		if c.lowersFootfall(delta, snapshot) {
			c.supersededStores.Store(delta.Store, nil)
			c.hasRegressed.Store(true)
		}
	}
	return err
}

// isSuperseded reports whether a gateway on an empty or old disk has replaced the store's history on the aggregators.
// The copier then keeps its own state.
func (c *copier) isSuperseded(store chain.StoreCode) bool {
	_, isListed := c.supersededStores.Load(store)
	return isListed
}

// publishStores shows the durable state of stores. Only states that a replica has shown are ever staged.
func (c *copier) publishStores(stores []chain.StoreCode) {
	var heads []crdt.StoreHead
	for _, store := range stores {
		if summary := c.db.GetRecord(store).Summary; summary != nil {
			heads = append(heads, crdt.StoreHead{Store: store, Head: crdt.GetHead(summary)})
		}
	}
	c.db.Publish(heads)
}
