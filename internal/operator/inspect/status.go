// Package inspect implements the commands that contact many nodes of a chain: status, settle and verify.
package inspect

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
)

// maxConcurrentRequests bounds the nodes that are contacted at once.
const maxConcurrentRequests = 64

// Store is the client of a store's gateway, with its admin token.
type Store struct {
	ID string
	*client.Gateway
}

// Nodes is the set of nodes that a command contacts.
type Nodes struct {
	Aggregators []*client.Endpoint
	// OperatorAggregators is empty, or Aggregators with the operator token. A node without a majority answers only
	// that token.
	OperatorAggregators []*client.Endpoint
	Stores              []Store
	// Timeout bounds the wait for each node.
	Timeout time.Duration
}

type reply[T any] struct {
	value T
	err   error
}

// callAll calls each node concurrently, with its own timeout, and returns the replies in order.
func callAll[Node, T any](
	ctx context.Context, timeout time.Duration, nodes []Node, call func(Node, context.Context) (T, error),
) []reply[T] {
	replies := make([]reply[T], len(nodes))
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index, node := range nodes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			replies[index].value, replies[index].err = call(node, ctx)
			return nil
		})
	}
	_ = group.Wait() // Each error is in its reply.
	return replies
}

// NodeStatus is one node's GET /v1/status, or the reason why it has none.
type NodeStatus struct {
	URL    string          `json:"url"`
	Status json.RawMessage `json:"status,omitempty"`
	Error  string          `json:"error,omitempty"`
}

// StatusReport is the result of Nodes.GetStatus.
type StatusReport struct {
	Aggregators []NodeStatus `json:"aggregators"`
	Gateways    []NodeStatus `json:"gateways"`
	// StoreList is nil if no aggregator supplied it.
	*client.StoreList
	StoresError string `json:"stores_error,omitempty"`
	// ChainRevision is the output directory's, or 0.
	ChainRevision uint64 `json:"-"`
}

// GetStatus asks every node for its status.
func (n *Nodes) GetStatus(ctx context.Context) StatusReport {
	listStatuses := func(endpoints []*client.Endpoint) []NodeStatus {
		statuses := []NodeStatus{}
		for index, reply := range callAll(ctx, n.Timeout, endpoints, n.fetchStatus) {
			statuses = append(statuses, NodeStatus{URL: endpoints[index].GetURL(), Status: reply.value})
			if reply.err != nil {
				statuses[index].Error = reply.err.Error()
			}
		}
		return statuses
	}
	var gateways []*client.Endpoint
	for _, store := range n.Stores {
		gateways = append(gateways, store.Endpoint)
	}
	report := StatusReport{Aggregators: listStatuses(n.Aggregators), Gateways: listStatuses(gateways)}
	n.addStores(ctx, &report)
	return report
}

// FindNewestRevision returns the highest chain revision of the aggregators that have responded.
func (r StatusReport) FindNewestRevision() (revision uint64) {
	for _, node := range r.Aggregators {
		var status aggregatorStatus
		if json.Unmarshal(node.Status, &status) == nil {
			revision = max(revision, status.ChainRevision)
		}
	}
	return revision
}

// addStores asks the aggregators that have responded, in turn.
func (n *Nodes) addStores(ctx context.Context, report *StatusReport) {
	for index, endpoint := range slices.Concat(n.Aggregators, n.OperatorAggregators) {
		if report.Aggregators[index%len(n.Aggregators)].Error != "" {
			continue
		}
		reply := callAll(ctx, n.Timeout, []*client.Endpoint{endpoint}, (*client.Endpoint).ListStores)[0]
		if reply.err == nil {
			report.StoreList, report.StoresError = &reply.value, ""
			return
		}
		report.StoresError = reply.err.Error()
	}
}

// fetchStatus repeats the request with the operator token if an aggregator cannot confirm the other one.
func (n *Nodes) fetchStatus(endpoint *client.Endpoint, ctx context.Context) (status json.RawMessage, err error) {
	err = endpoint.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	var refusal *client.Error
	if index := slices.Index(n.Aggregators, endpoint); index >= 0 && len(n.OperatorAggregators) > 0 &&
		errors.As(err, &refusal) && refusal.Code == client.CodeUnavailable {
		err = n.OperatorAggregators[index].Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	}
	return status, err
}

// WriteTable writes one line per node, and then the aggregators' warnings. It returns the number of nodes that are
// unreachable, not ready, without a quorum for reads or writes, on a failing disk, unable to send bulk data, past
// their certificate's expiry or disconnected.
func (r *StatusReport) WriteTable(writer io.Writer) (unhealthyCount int) {
	writeSection := func(header string, nodes []NodeStatus, describe func(json.RawMessage) (string, bool, error)) {
		if len(nodes) == 0 {
			return
		}
		table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, header)
		var failures []string
		for _, node := range nodes {
			line, isHealthy, err := describe(node.Status)
			if node.Error != "" {
				failures = append(failures, fmt.Sprintf("%s  error: %s\n", node.URL, node.Error))
			} else if err != nil {
				failures = append(failures, fmt.Sprintf("%s  error: unexpected status: %v\n", node.URL, err))
			} else {
				fmt.Fprintf(table, "%s\t%s\n", node.URL, line)
			}
			if err != nil || !isHealthy {
				unhealthyCount++
			}
		}
		table.Flush()
		fmt.Fprintln(writer, strings.Join(failures, ""))
	}
	writeSection("URL\tAGGREGATOR\tREADY\tREVISION\tPLACEMENT\tSHARDS\tNO QUORUM\tMOVING\tSTORES\tUNREADY\tBEHIND\t"+
		"GATEWAYS\tSOFTWARE\tSILENT PEERS", r.Aggregators, describeAggregator)
	var replacedIDs []string
	for _, node := range r.Aggregators {
		var status aggregatorStatus
		if json.Unmarshal(node.Status, &status) == nil {
			status.writeWarnings(writer, r.ChainRevision)
			replacedIDs = append(replacedIDs, status.ReplacedIDs...)
		}
	}
	slices.Sort(replacedIDs)
	for _, id := range slices.Compact(replacedIDs) {
		fmt.Fprintf(writer, "%s: it was silent for replace_after, so other aggregators take its shards. Run storesum "+
			"cluster add-aggregator %[1]s, or remove it.\n\n", id)
	}
	writeSection("URL\tSTORE\tCONNECTED\tVERSION\tACKED", r.Gateways, describeGateway)
	return unhealthyCount
}

// aggregatorStatus is the part of an aggregator's status that the commands read.
type aggregatorStatus struct {
	Node                string    `json:"node"`
	Software            string    `json:"software"`
	IsReady             bool      `json:"ready"`
	ChainRevision       uint64    `json:"chain_revision"`
	PlacementNumber     uint64    `json:"placement_number"`
	GatewaySessionCount int       `json:"gateway_session_count"`
	CertificateExpiry   time.Time `json:"certificate_expiry"`
	WritesWaitFor       []string  `json:"writes_wait_for"`
	IsDiskFailing       bool      `json:"disk_failing"`
	ForkedStores        []string  `json:"forked_stores"`
	ReplacedIDs         []string  `json:"replaced"`
	BlockedShardCount   int       `json:"repair_blocked_shard_count"`
	// NewerGatewayRevision is 0 unless it is above ChainRevision.
	NewerGatewayRevision uint64 `json:"newer_gateway_revision"`
	Catalog              struct {
		IsCentralMissing  bool     `json:"central_missing"`
		MissingStoreCount int      `json:"missing_store_count"`
		UnmergedHeaders   []string `json:"unmerged"`
	} `json:"catalog"`
	Peers []struct {
		ID                string `json:"id"`
		IsResponsive      bool   `json:"responsive"`
		IsTransferStalled bool   `json:"transfer_stalled"`
		IsOtherRelease    bool   `json:"other_release"`
	} `json:"peers"`
	Shards []struct {
		Replicas          []string `json:"replicas"`
		Next              []string `json:"next"`
		HasQuorum         bool     `json:"quorum"`
		StoreCount        int      `json:"store_count"`
		UnreadyStoreCount int      `json:"unready_store_count"`
		BehindStoreCount  int      `json:"behind_store_count"`
	} `json:"shards"`
}

func describeAggregator(encoded json.RawMessage) (line string, isHealthy bool, err error) {
	var status aggregatorStatus
	err = json.Unmarshal(encoded, &status)
	var noQuorumCount, movingCount, storeCount, unreadyCount, behindCount int
	for _, shard := range status.Shards {
		if !shard.HasQuorum {
			noQuorumCount++
		}
		if len(shard.Next) > 0 {
			movingCount++
		}
		storeCount += shard.StoreCount
		unreadyCount += shard.UnreadyStoreCount
		behindCount += shard.BehindStoreCount
	}
	var silentPeers []string
	for _, peer := range status.Peers {
		if !peer.IsResponsive {
			silentPeers = append(silentPeers, peer.ID)
		}
	}
	line = fmt.Sprintf("%s\t%t\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%s", status.Node, status.IsReady,
		status.ChainRevision, status.PlacementNumber, len(status.Shards), noQuorumCount, movingCount, storeCount,
		unreadyCount, behindCount, status.GatewaySessionCount, cmp.Or(status.Software, "-"), strings.Join(silentPeers, ","))
	canSync := len(status.WritesWaitFor) == 0 && !status.IsDiskFailing && !status.expiresWithin(0) &&
		len(status.listStalledPeers())+len(status.listRefusedPeers()) == 0
	return line, status.IsReady && noQuorumCount == 0 && canSync && !status.needsRecovery(), err
}

func (s *aggregatorStatus) needsRecovery() bool {
	return s.Catalog.IsCentralMissing || len(s.Catalog.UnmergedHeaders) > 0
}

func (s *aggregatorStatus) listStalledPeers() (ids []string) {
	for _, peer := range s.Peers {
		if peer.IsTransferStalled {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

func (s *aggregatorStatus) listRefusedPeers() (ids []string) {
	for _, peer := range s.Peers {
		if peer.IsOtherRelease {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

func (s *aggregatorStatus) expiresWithin(duration time.Duration) bool {
	return !s.CertificateExpiry.IsZero() && time.Until(s.CertificateExpiry) < duration
}

func (s *aggregatorStatus) writeWarnings(writer io.Writer, chainRevision uint64) {
	if s.ChainRevision < chainRevision {
		fmt.Fprintf(writer, "%s: it has chain revision %d, and the output directory has %d, so it may lack a revocation. "+
			"Run storesum cluster apply.\n\n", s.Node, s.ChainRevision, chainRevision)
	} else if s.NewerGatewayRevision > 0 {
		fmt.Fprintf(writer, "%s: it has chain revision %d, and a gateway has %d. Run storesum cluster recover.\n\n",
			s.Node, s.ChainRevision, s.NewerGatewayRevision)
	}
	if s.needsRecovery() {
		fmt.Fprintf(writer, "%s: its catalog has forked, or has lost its analyst tokens. Run storesum cluster recover.\n\n",
			s.Node)
	}
	if count := s.Catalog.MissingStoreCount; count > 0 {
		fmt.Fprintf(writer, "%s: its catalog lacks the entries of %d stores. Connect their gateways, or see "+
			"docs/operators/restore.md.\n\n", s.Node, count)
	}
	if s.BlockedShardCount > 0 {
		fmt.Fprintf(writer, "%s: no aggregator can replace the failed replica of %d shards. Start that replica, or a spare "+
			"with free space in its zone.\n\n", s.Node, s.BlockedShardCount)
	}
	if s.IsDiskFailing {
		fmt.Fprintf(writer, "%s: its disk is full, failing or hung. Free space, or restart the node on an empty disk.\n\n",
			s.Node)
	}
	if ids := s.listStalledPeers(); len(ids) > 0 {
		fmt.Fprintf(writer, "%s: its bulk data does not reach %s, although probes do. Check the path and its MTU.\n\n",
			s.Node, strings.Join(ids, " or "))
	}
	if ids := s.listRefusedPeers(); len(ids) > 0 {
		fmt.Fprintf(writer, "%s: it cannot run beside the release of %s. Stop all aggregators, upgrade each, and start "+
			"them; see docs/operators/upgrading.md.\n\n", s.Node, strings.Join(ids, " and "))
	}
	if len(s.ForkedStores) > 0 {
		fmt.Fprintf(writer, "%s: its backup has days of %s that the other replicas lack. Restore those too, or keep their "+
			"history by restarting every restored node on an empty disk.\n\n", s.Node, strings.Join(s.ForkedStores, ", "))
	}
	// A peer of another release is running, and --lost would split the cluster.
	if len(s.WritesWaitFor) > 0 && len(s.listRefusedPeers()) == 0 {
		fmt.Fprintf(writer, "%s: writes wait for %s. Start it, or remove it with --lost if its disk is gone. "+
			"Until then stores keep recording, and appear disconnected.\n\n", s.Node, strings.Join(s.WritesWaitFor, " or "))
	}
	if s.expiresWithin(bundle.ExpiryWarning) {
		verb := "expires"
		if s.expiresWithin(0) {
			verb = "expired"
		}
		fmt.Fprintf(writer, "%s: its certificate %s on %s. Run storesum cluster renew.\n\n",
			s.Node, verb, formatTime(s.CertificateExpiry, time.DateOnly))
	}
}

func describeGateway(encoded json.RawMessage) (line string, isHealthy bool, err error) {
	var status client.GatewayStatus
	err = json.Unmarshal(encoded, &status)
	line = fmt.Sprintf("%s\t%t\t%d\t%d", status.Store, status.Connected, status.Version, status.AckedVersion)
	return line, status.Connected, err
}
