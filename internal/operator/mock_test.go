package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/wire"
)

// mockCluster serves the operator endpoints of several aggregators, and checks each revision against the move protocol.
type mockCluster struct {
	t                          *testing.T
	file                       *chainfile.File
	chainPath, outputDirectory string
	output                     strings.Builder
	// releasedDay and withheldDay describe the store that a query selects.
	releasedDay, withheldDay string

	mutex sync.Mutex
	nodes map[string]*mockNode
	// newest is the catalog of snapshot, which every node that is up has.
	newest   *chain.Catalog
	snapshot *signed.Snapshot
	unmerged []*signed.Update
	// losesReply makes the next successful commit look like a timeout.
	losesReply           bool
	newerGatewayRevision uint64
	// onRequest runs under mutex before each request.
	onRequest func(path string)
}

type mockNode struct {
	silentPeerID    string
	id              string
	isDown          bool
	barrierAttempts int
	passedPlacement uint64
}

func newMockCluster(t *testing.T, nodeCount int) *mockCluster {
	directory := t.TempDir()
	m := &mockCluster{
		t: t, file: &chainfile.File{Regions: []chain.Named{{ID: "north"}}}, nodes: map[string]*mockNode{},
		chainPath: filepath.Join(directory, "chain.yaml"), outputDirectory: filepath.Join(directory, "output"),
	}
	for index := range 8 {
		m.file.Stores = append(
			m.file.Stores,
			chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "north", TimeZone: "UTC"},
		)
	}
	for index := range nodeCount {
		m.addNode(fmt.Sprint("agg-", index))
	}
	_, err := bundle.Init(m.writeFile(), m.outputDirectory)
	requireNoError(t, err)
	requireNoError(t, m.installSnapshot(m.readCache().Snapshot))
	return m
}

func (m *mockCluster) readCache() catalogfile.Content {
	content, _, err := catalogfile.ReadSaved(m.outputDirectory)
	requireNoError(m.t, err)
	return content
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected it to contain %q", err, expected)
	}
}

func (m *mockCluster) addNode(id string) *mockNode {
	node := &mockNode{id: id}
	server := httptest.NewServer(httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return err
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		reply, err := m.serveRequest(node, request, body)
		if err != nil {
			return err
		}
		return httpapi.WriteJSON(writer, reply)
	}))
	m.t.Cleanup(server.Close)
	m.nodes[id] = node
	// The operator never dials a sync address.
	syncAddress := fmt.Sprint("127.0.0.1:", len(m.file.Aggregators)+10*len(m.nodes))
	m.file.Aggregators = append(m.file.Aggregators, chainfile.FileAggregator{
		ID: id, SyncAddress: syncAddress, HTTPAddress: server.Listener.Addr().String(),
	})
	return node
}

func (m *mockCluster) unlistNode(id string) {
	m.file.Aggregators = slices.DeleteFunc(m.file.Aggregators, func(entry chainfile.FileAggregator) bool {
		return entry.ID == id
	})
}

func (m *mockCluster) writeFile() string {
	data, err := yaml.Marshal(m.file)
	requireNoError(m.t, err)
	requireNoError(m.t, os.WriteFile(m.chainPath, data, 0o600))
	return m.chainPath
}

// runProcedure opens the output directory anew, as each command does.
func (m *mockCluster) runProcedure(procedure func(*Operator) error) error {
	o, err := Open(m.outputDirectory, &m.output)
	requireNoError(m.t, err)
	defer o.Close()
	o.pollInterval, o.quorumTimeout = time.Millisecond, 0
	return procedure(o)
}

func (m *mockCluster) serveRequest(node *mockNode, request *http.Request, body []byte) (any, error) {
	path := request.URL.Path
	if m.onRequest != nil {
		m.onRequest(path)
	}
	token, _ := bundle.ReadToken(filepath.Join(m.outputDirectory, bundle.OperatorTokenFile))
	switch {
	case node.isDown:
		return nil, client.NewError(http.StatusServiceUnavailable, client.CodeUnavailable, "stopped")
	case request.Header.Get("Authorization") != "Bearer "+token:
		return nil, client.NewError(http.StatusUnauthorized, client.CodeUnauthorized, "wrong token")
	case path == queryPath:
		return m.serveQuery(body)
	case path == storesPath:
		return client.StoreList{Stores: []client.StoreHealth{{Store: "S1", WithheldSince: m.withheldDay}}}, nil
	case path == statusPath:
		return map[string]any{
			"node": node.id, "peers": []any{map[string]any{"id": node.silentPeerID}}, "chain_revision": m.newest.Revision,
			"newer_gateway_revision": m.newerGatewayRevision,
			"protocol_version":       wire.ProtocolVersion,
		}, nil
	case path == subjectsPath:
		return map[string][]string{"subjects": {"subject-1", "subject-2"}}, nil
	case path == barrierPath:
		return nil, node.serveBarrier(body, m.newest.Placement.Number)
	case request.Method == http.MethodGet:
		return m.buildState(), nil
	}
	return m.serveUpdate(request, body)
}

func (m *mockCluster) buildState() catalogapi.State {
	state := catalogapi.State{
		Tag: m.snapshot.Digest().String(), Revision: m.newest.Revision, Update: m.snapshot.BuildUpdate(nil), IsWhole: true,
		Placement: m.newest.Placement, Unmerged: m.unmerged,
	}
	voterCount := 0
	for _, aggregator := range m.newest.Aggregators {
		if m.newest.HoldsShards(aggregator.ID) {
			voterCount++
			if m.nodes[aggregator.ID].isDown {
				state.WaitsFor = append(state.WaitsFor, aggregator.ID)
			}
		}
	}
	state.IsCommitted = 2*len(state.WaitsFor) < voterCount
	return state
}

func (m *mockCluster) serveUpdate(request *http.Request, body []byte) (any, error) {
	if request.Method == http.MethodPut && request.Header.Get("If-Match") != m.snapshot.Digest().String() {
		return nil, client.NewError(http.StatusConflict, client.CodeConflict, "stale tag")
	}
	update, err := signed.DecodeUpdate(body)
	if err != nil {
		return nil, err
	}
	next, err := m.snapshot.Apply(update, nil)
	if errors.Is(err, signed.ErrFork) {
		m.unmerged = append(m.unmerged, update)
		return nil, client.NewError(http.StatusConflict, client.CodeConflict, "%v", err)
	} else if err == nil {
		err = m.installSnapshot(next)
	}
	switch {
	case err != nil:
		return nil, client.NewError(http.StatusBadRequest, client.CodeInvalid, "%v", err)
	case m.losesReply:
		m.losesReply = false
		return nil, client.NewError(http.StatusServiceUnavailable, client.CodeUnavailable, "timeout")
	case request.URL.Path == catalogapi.RecoverPath:
		m.unmerged = nil
	}
	return catalogapi.CommitResult{InstalledIDs: slices.Sorted(maps.Keys(m.nodes))}, nil
}

func (m *mockCluster) serveQuery(body []byte) (any, error) {
	var query client.Query
	err := json.Unmarshal(body, &query)
	withholding := []string{}
	if query.From <= m.withheldDay && m.withheldDay <= query.To {
		withholding = query.Filter.Store
	}
	rows := []map[string]any{{"day": m.releasedDay}, {"day": nil}}
	return map[string]any{"rows": rows, "coverage": map[string]any{"withholding": withholding}}, err
}

// serveBarrier passes on every second attempt.
func (n *mockNode) serveBarrier(body []byte, placementNumber uint64) error {
	if string(body) != fmt.Sprintf(`{"placement_number":%d}`, placementNumber) {
		return client.NewError(http.StatusConflict, client.CodeConflict, "other placement")
	}
	n.barrierAttempts++
	if n.barrierAttempts%2 == 1 {
		return client.NewError(http.StatusServiceUnavailable, client.CodeUnavailable, "not caught up")
	}
	n.passedPlacement = placementNumber
	return nil
}

func (m *mockCluster) installSnapshot(snapshot *signed.Snapshot) error {
	catalog, err := snapshot.BuildCatalog()
	if err == nil && m.newest != nil {
		err = m.newest.CheckSuccessor(catalog)
		m.checkMoves(m.newest, catalog)
	}
	if err == nil {
		m.snapshot, m.newest = snapshot, catalog
	}
	return err
}

func (m *mockCluster) checkMoves(previous, next *chain.Catalog) {
	for code, before := range previous.Placement.Shards {
		after := next.Placement.Shards[code]
		if memberCount := len(after.ListMembers()); memberCount > min(len(after.Replicas), len(after.GetFinalReplicas()))+1 {
			m.t.Errorf("shard %d changes more than one replica: %+v", code, after)
		}
		if slices.Equal(before.Replicas, after.Replicas) {
			continue
		}
		if !slices.Equal(before.Next, after.Replicas) {
			m.t.Errorf("shard %d went from %+v to %+v without a joint step", code, before, after)
		}
		for _, id := range after.Replicas {
			if m.nodes[id].passedPlacement != previous.Placement.Number && !previous.GetAggregator(id).Lost {
				m.t.Errorf("shard %d finished its step before %s passed the barrier", code, id)
			}
		}
	}
}

// expectReplicaCounts checks the final placement: how many shards each aggregator of the catalog holds.
func (m *mockCluster) expectReplicaCounts(expected string) {
	m.t.Helper()
	counts := map[string]int{}
	for _, aggregator := range m.newest.Aggregators {
		counts[aggregator.ID] = 0
	}
	for _, shard := range m.newest.Placement.Shards {
		for _, id := range slices.Concat(shard.Replicas, shard.Next) {
			counts[id]++
		}
	}
	if actual := fmt.Sprint(counts); actual != "map["+expected+"]" {
		m.t.Errorf("replica counts = %s, expected %s", actual, expected)
	}
}
