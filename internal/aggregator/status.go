package aggregator

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/buildinfo"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// Status is the body of GET /v1/status.
type Status struct {
	Node                string        `json:"node"`
	Software            string        `json:"software"`
	IsReady             bool          `json:"ready"`
	ChainRevision       uint64        `json:"chain_revision"`
	PlacementNumber     uint64        `json:"placement_number"`
	GatewaySessionCount int           `json:"gateway_session_count"`
	Peers               []PeerStatus  `json:"peers"`
	Shards              []ShardStatus `json:"shards"`
	ProtocolVersion     int           `json:"protocol_version"`
	// CatalogFormat is the newest catalog format that the node reads.
	CatalogFormat     int       `json:"catalog_format"`
	CertificateExpiry time.Time `json:"certificate_expiry"`
	// WritesWaitFor lists the silent peers for which the writes of some shard wait.
	WritesWaitFor []string `json:"writes_wait_for,omitempty"`
	// IsDiskFailing means that the node's last write failed, or that its writes do not end.
	IsDiskFailing bool `json:"disk_failing,omitempty"`
	// IsSlow means that the node sends queries and gateways to the other replicas.
	IsSlow bool `json:"slow,omitempty"`
	// ForkedStores lists the stores whose restored state has days that the other replicas lack.
	ForkedStores []string `json:"forked_stores,omitempty"`
	// RestoredStoreCount counts the node's stores whose gateways have not synced since a restore.
	RestoredStoreCount int `json:"restored_store_count,omitempty"`
	// NewerGatewayRevision is the highest chain revision that a gateway has reported, if it is above ChainRevision.
	NewerGatewayRevision uint64        `json:"newer_gateway_revision,omitempty"`
	Catalog              CatalogStatus `json:"catalog"`
	// ReplacedIDs is chain.Catalog.ListReplaced.
	ReplacedIDs []string `json:"replaced,omitempty"`
	// RepairBlockedShardCount counts the node's shards with a failed replica that no aggregator can replace.
	RepairBlockedShardCount int `json:"repair_blocked_shard_count,omitempty"`

	counters replica.Counters
}

// CatalogStatus describes the node's catalog, and its part in the register.
type CatalogStatus struct {
	IsSigned   bool        `json:"signed"`
	Header     signed.Hash `json:"header,omitzero"`
	Generation uint64      `json:"generation,omitempty"`
	// HasQuorum means that an edit can commit through this node. WaitsFor lists the silent voters otherwise.
	HasQuorum         bool     `json:"quorum"`
	WaitsFor          []string `json:"waits_for,omitempty"`
	IsCentralMissing  bool     `json:"central_missing,omitempty"`
	MissingStoreCount int      `json:"missing_store_count,omitempty"`
	// Unmerged has the head of each fork.
	Unmerged []signed.Hash `json:"unmerged,omitempty"`
}

func (n *Node) buildCatalogStatus() CatalogStatus {
	current := n.register.GetStatus()
	status := CatalogStatus{HasQuorum: current.HasQuorum, IsCentralMissing: current.Catalog.IsCentralMissing}
	if !current.HasQuorum {
		status.WaitsFor = current.SilentIDs
	}
	if snapshot := current.Snapshot; snapshot != nil {
		status.IsSigned, status.Header, status.Generation = true, snapshot.HeadHash(), snapshot.Head().Generation
		status.MissingStoreCount = snapshot.CountMissingStores()
	}
	for _, fork := range current.Forks {
		status.Unmerged = append(status.Unmerged, fork.HeadHash())
	}
	return status
}

// PeerStatus describes another aggregator, as this node sees it.
type PeerStatus struct {
	ID           string `json:"id"`
	IsResponsive bool   `json:"responsive"`
	// IsTransferStalled means that the peer answers probes, but that this node's bulk data does not reach it.
	IsTransferStalled bool `json:"transfer_stalled,omitempty"`
	// IsOtherRelease means that this node refuses the peer, since their releases cannot run together.
	IsOtherRelease bool `json:"other_release,omitempty"`
}

// ShardStatus describes a shard of which this node is a replica.
type ShardStatus struct {
	Code chain.ShardCode `json:"shard"`
	chain.Shard
	IsReady           bool `json:"ready"`
	HasQuorum         bool `json:"quorum"`
	StoreCount        int  `json:"store_count"`
	UnreadyStoreCount int  `json:"unready_store_count"`
	BehindStoreCount  int  `json:"behind_store_count"`
	// Excluded lists the silent replicas that a restarted peer does not have to wait for.
	Excluded []string `json:"excluded,omitempty"`
}

// GetStatus returns the state of the node, its peers and its shards.
func (n *Node) GetStatus() Status {
	status := n.buildCoreStatus()
	// The disk is read after IsReady, so a ready node reports no store that it has fetched from a peer.
	status.RestoredStoreCount, status.Catalog = n.countRestoredStores(), n.buildCatalogStatus()
	status.ReplacedIDs, status.RepairBlockedShardCount = n.GetCatalog().ListReplaced(), n.repair.CountBlockedShards()
	return status
}

func (n *Node) hasStateSince(shard chain.ShardCode, minEpoch uint64) bool {
	return slices.ContainsFunc(n.GetCatalog().Stores, func(store chain.Store) bool {
		return store.Shard == shard && n.db.GetRecord(store.Code).Summary.GetEpoch() >= minEpoch
	})
}

// countRestoredStores confirms each store on the disk. After a start no state is committed yet, so Node.restored
// briefly lists every store that was ever restored.
func (n *Node) countRestoredStores() (count int) {
	for code := range *n.restored.Load() {
		record := n.db.GetRecord(code)
		store := n.GetCatalog().GetStore(code)
		isFinal := store != nil && replica.IsFinal(record.Summary, store)
		if !isFinal && crdt.IsRestored(record.Summary.GetEpoch(), record.Promise.Epoch) {
			count++
		}
	}
	return count
}

func (n *Node) buildCoreStatus() Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	catalog := n.GetCatalog()
	status := Status{
		Node: n.GetID(), Software: buildinfo.GetVersion(), ProtocolVersion: wire.ProtocolVersion,
		IsReady: n.core.IsReady(), ChainRevision: catalog.Revision, PlacementNumber: catalog.Placement.Number,
		GatewaySessionCount: n.sessions.countOpen(),
		Peers:               []PeerStatus{}, Shards: []ShardStatus{}, counters: n.core.GetCounters(),
		CatalogFormat: chain.CatalogFormat, CertificateExpiry: n.config.Bundle.GetCertificateExpiry(),
		IsDiskFailing: n.core.IsDiskFailing(), IsSlow: n.core.IsSlow(),
	}
	if revision := n.sessions.highestRevision.Load(); revision > n.active.Load().getGatewayVersion().revision {
		status.NewerGatewayRevision = revision
	}
	for _, aggregator := range catalog.Aggregators {
		if aggregator.ID != n.GetID() {
			isResponsive, link := n.core.IsPeerResponsive(aggregator.ID), n.active.Load().links[aggregator.ID]
			status.Peers = append(status.Peers, PeerStatus{
				ID: aggregator.ID, IsResponsive: isResponsive, IsTransferStalled: isResponsive && link.IsTransferStalled(),
				IsOtherRelease: link.isOtherRelease.Load(),
			})
		}
	}
	for _, code := range n.core.ListForkedStores() {
		status.ForkedStores = append(status.ForkedStores, catalog.Stores[code].ID)
	}
	for _, shard := range n.core.ListShards() {
		status.Shards = append(status.Shards, ShardStatus{
			Code: shard.Code, Shard: catalog.Placement.Shards[shard.Code],
			IsReady: shard.UnreadyCount == 0, HasQuorum: shard.HasQuorum,
			StoreCount: shard.StoreCount, UnreadyStoreCount: shard.UnreadyCount, BehindStoreCount: shard.BehindCount,
			Excluded: shard.Excluded,
		})
		status.WritesWaitFor = append(status.WritesWaitFor, shard.WritesWaitFor...)
	}
	slices.Sort(status.WritesWaitFor)
	status.WritesWaitFor = slices.Compact(status.WritesWaitFor)
	return status
}

// collector exports a Node's Status to Prometheus.
type collector struct{ node *Node }

// Describe sends nothing, which makes the collector unchecked: the set of peers changes with the catalog.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	sendMetric := func(valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("storesum_"+name, help, nil, labels), valueType, value)
	}
	sendGauge := func(name, help string, value float64) { sendMetric(prometheus.GaugeValue, name, help, value, nil) }
	sendCounter := func(name, help string, value uint64) {
		sendMetric(prometheus.CounterValue, name, help, float64(value), nil)
	}
	indicator := map[bool]float64{true: 1}

	status := c.node.GetStatus()
	var behindCount, unreadyCount int
	for _, shard := range status.Shards {
		behindCount, unreadyCount = behindCount+shard.BehindStoreCount, unreadyCount+shard.UnreadyStoreCount
	}
	for _, peer := range status.Peers {
		sendMetric(prometheus.GaugeValue, "peer_responsive", "1 if the peer has answered recently.",
			indicator[peer.IsResponsive], prometheus.Labels{"peer": peer.ID})
		sendMetric(prometheus.GaugeValue, "writes_wait_for_peer", "1 if the writes of a shard wait for the silent peer.",
			indicator[slices.Contains(status.WritesWaitFor, peer.ID)], prometheus.Labels{"peer": peer.ID})
	}
	sendGauge("replica_ready", "1 if the node has recovered every store that it holds.", indicator[status.IsReady])
	sendGauge("replica_disk_failing", "1 if the last write failed, or writes do not end.", indicator[status.IsDiskFailing])
	sendGauge("replica_slow", "1 if the node lacks a quorum, or is much slower than its peers.", indicator[status.IsSlow])
	sendGauge("replica_behind_stores", "Stores for which a peer has a newer state.", float64(behindCount))
	sendGauge("replica_unready_stores", "Stores that the node has not yet recovered.", float64(unreadyCount))
	sendGauge("catalog_incomplete", "1 if the catalog has a fork, or has lost its central sections or a store's entry.",
		indicator[status.Catalog.IsCentralMissing || status.Catalog.MissingStoreCount+len(status.Catalog.Unmerged) > 0])
	sendGauge("gateway_sessions", "Connected gateways.", float64(status.GatewaySessionCount))
	sendGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.",
		float64(status.CertificateExpiry.Unix()))
	gapCount, unfinishedCount := c.node.fleet.CountHeldProblems()
	sendGauge("stores_with_gaps", "Stores in this node's shards that have a gap that is not cleared.", float64(gapCount))
	sendGauge("stores_unfinished", "Closed stores in this node's shards that have unreleased or withheld days.",
		float64(unfinishedCount))
	sendGauge("stores_with_one_copy", "Stores with lanes, connected to this node, whose new sales are on one machine.",
		float64(c.node.fleet.CountOneCopyStores()))
	sendGauge("last_backup_timestamp_seconds", "When storesum backup last reported a success to this node, or 0.",
		float64(c.node.fleet.GetBackupTime()))
	sendGauge("store_certificate_earliest_expiry_timestamp_seconds",
		"When the first certificate of an open store expires, by its last contact.", c.node.fleet.GetEarliestExpiry())
	sendCounter("gateway_sessions_total", "Connections that gateways have opened.", c.node.sessions.openedCount.Load())
	sendCounter("replica_applied_deltas_total", "Deltas joined and fsynced.", status.counters.AppliedDeltas)
	sendCounter("replica_invalid_deltas_total", "Gateway deltas refused as invalid.", status.counters.InvalidDeltas)
	sendCounter("replica_digest_mismatches_total", "Joins that did not match their digest.",
		status.counters.DigestMismatches)
	sendCounter("replica_disk_failures_total", "Writes that the disk failed.", status.counters.DiskFailures)
	sendCounter("replica_fetches_total", "Anti-entropy requests sent.", status.counters.Fetches)
	sendCounter("replica_redirects_total", "Pushes sent to a faster replica.", status.counters.RedirectedPushes)
	sendCounter("replica_exclusions_total", "Exclusions of a shard's silent replica.", status.counters.Exclusions)
	sendShed := func(work, resource string, count uint64) {
		labels := prometheus.Labels{"work": work, "resource": resource}
		sendMetric(prometheus.CounterValue, "shed_total", budget.ShedHelp, float64(count), labels)
	}
	sendShed("push", "memory", status.counters.ShedPushes+c.node.uploads.refusedCount.Load())
	sendShed("restore", "memory", c.node.downloads.refusedCount.Load())
	sendShed("handshake", "cpu", c.node.shedHandshakeCount.Load())
	sendGauge("replaced_aggregators", "Listed aggregators whose shards the cluster has moved away by itself.",
		float64(len(status.ReplacedIDs)))
	sendGauge("repair_blocked_shards", "Shards with a failed replica that no aggregator can replace.",
		float64(status.RepairBlockedShardCount))
	if availableBytes, err := c.node.measureAvailableBytes(); err == nil {
		sendGauge("disk_available_bytes", "Free space on the data directory's file system.", float64(availableBytes))
	}
}
