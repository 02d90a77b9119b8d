package cases

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/wire"
)

// editChain reorders every list, inserts a category and a store at the front, and moves S0 to the south.
func (f *fixture) editChain() {
	file := f.Chain
	file.Stores[0].Region = "south"
	slices.Reverse(file.Regions)
	slices.Reverse(file.Categories)
	slices.Reverse(file.Stores)
	file.Categories = slices.Insert(file.Categories, 0, chainfile.FileCategory{ID: "butter", Department: "dairy"})
	file.Stores = slices.Insert(file.Stores, 0, chainfile.FileStore{ID: "opened", Region: "north", TimeZone: "UTC"})
}

// requireRegion requires the aggregator's next answer to put s in the region that its chain_revision gives it.
func (f *fixture) requireRegion(
	aggregator *localcluster.Aggregator, s *store, regionsByRevision map[uint64]string,
) (revision uint64) {
	f.t.Helper()
	query := buildQuery()
	query.GroupBy, query.Filter.Store = []string{client.DimensionRegion, client.DimensionStore}, []string{s.ID}
	result := f.waitForAnswer(aggregator, query)
	f.requireStores(result, s)
	if result.Rows[0].Region != regionsByRevision[result.ChainRevision] {
		f.t.Fatalf("%s answered %+v, expected the regions %v by revision", aggregator.ID, result, regionsByRevision)
	}
	return result.ChainRevision
}

// One aggregator and one gateway miss an edit, and return on their earlier bundles.
func TestChainFilesDifferDuringRollout(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.sellAndSync(2)
	oldRevision := f.waitForAnswer(f.Aggregators[0], buildQuery()).ChainRevision
	regions := map[uint64]string{oldRevision: "north", oldRevision + 1: "south"}
	outdatedNodes := []*localcluster.Node{f.stores[0].Node, f.Aggregators[2].Node}
	for _, node := range outdatedNodes {
		node.Kill()
		node.BundleDirectory = f.copyDirectory(node.BundleDirectory)
	}
	f.editChain()
	f.applyChain()
	for _, node := range append(outdatedNodes, f.stores[1].Node) {
		f.requireNoError(node.Restart(f.ctx))
		answering := f.Aggregators[2] // Even its first answer must have the edit.
		if node == f.stores[0].Node {
			answering = f.Aggregators[0]
		}
		if revision := f.requireRegion(answering, f.stores[0], regions); revision != oldRevision+1 {
			t.Fatalf("%s answered under revision %d, expected %d", answering.ID, revision, oldRevision+1)
		}
		for _, s := range f.stores {
			s.recordHours(1)
			s.waitUntilAcked()
		}
	}
	f.requireOracleTotals()
	for _, aggregator := range f.Aggregators {
		if revision := f.requireRegion(aggregator, f.stores[0], regions); revision != oldRevision+1 {
			t.Fatalf("%s answered under revision %d, expected %d", aggregator.ID, revision, oldRevision+1)
		}
	}
	f.requireMilkOracle()
}

// The proxy keeps an edit from a running aggregator, which the gateways and its peers are ahead of.
func TestAggregatorThatCannotGetAnEditGivesNoOutdatedAnswer(t *testing.T) {
	f := startFixture(t, fixtureOptions{useProxy: true})
	f.sellAndSync(2)
	outdated := f.Aggregators[2]
	oldRevision := f.waitForAnswer(outdated, buildQuery()).ChainRevision
	regions := map[uint64]string{oldRevision + 1: "south"}
	f.proxy.SetFilter(func(_, targetID string, message proto.Message) bool {
		peerMessage, _ := message.(*wire.PeerMessage)
		request, _ := message.(*wire.GatewayMessage)
		return targetID != outdated.ID || peerMessage.GetRegister() == nil && request.GetHandBack() == nil
	})
	outdated.Kill()
	outdated.BundleDirectory = f.copyDirectory(outdated.BundleDirectory)
	f.editChain()
	f.applyChain()
	f.requireNoError(outdated.Start())
	f.requireNoError(f.stores[1].Restart(f.ctx))
	for range 3 {
		f.sellAndSync(1)
		f.requireRegion(f.Aggregators[0], f.stores[0], regions)
		f.requireUnready(outdated.Node)
		f.requireRefusal(f.callEndpoint(outdated.Node, f.AnalystToken, http.MethodPost, "/v1/query", buildQuery(), nil),
			http.StatusServiceUnavailable, client.CodeUnavailable)
	}
	f.proxy.SetFilter(nil)
	f.requireOracleTotals()
	for _, aggregator := range f.Aggregators {
		f.requireRegion(aggregator, f.stores[0], regions)
	}
	f.requireMilkOracle()
}

// requireMilkOracle compares the category that every sale contains, with the journals, once its days have closed.
func (f *fixture) requireMilkOracle() {
	f.t.Helper()
	var expectedCents int64
	for _, s := range f.stores {
		s.advanceClock(2 * oneDay)
		s.waitUntilAcked()
		for _, transaction := range s.journal {
			if transaction.Type == client.TypeSale {
				expectedCents += transaction.Lines[0].AmountCents
			}
		}
	}
	query := buildQuery()
	query.GroupBy, query.Filter.Category = []string{client.DimensionCategory}, categoryIDs[:1]
	if rows := f.waitForAnswer(f.Aggregators[0], query).Rows; len(rows) != 1 || rows[0].SalesCents != expectedCents {
		f.t.Fatalf("%s has the rows %+v, expected %d cents", categoryIDs[0], rows, expectedCents)
	}
}

// The nodes keep their first bundles, as on separate machines. One aggregator misses the edit and then loses its disk.
func TestOutdatedBundlesCatchUpWithAppliedChain(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	for _, node := range f.ListNodes() {
		node.BundleDirectory = f.copyDirectory(node.BundleDirectory)
	}
	f.requireNoError(f.Start(f.ctx))
	f.startMonitor()
	f.sellAndSync(2)
	f.stores[0].Link.Cut()
	f.requireNoError(f.Aggregators[0].Wipe())
	f.editChain()
	f.applyChain()
	opened, err := f.AddGateway("opened")
	f.requireNoError(err)
	f.requireNoError(opened.Restart(f.ctx))
	f.addStore(opened)
	for _, s := range f.stores {
		s.recordHours(2)
	}
	f.requireNoError(f.Aggregators[0].Start())
	f.stores[0].Link.Restore()
	f.requireOracleTotals()
	f.requireMilkOracle()
}

// This is the procedure in docs/operators/change-chain.md. The gateway has no address overrides, and keeps its first
// bundle.
func TestAggregatorAddressesChangeOneAtATime(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	clear(s.AggregatorAddresses)
	s.BundleDirectory = f.copyDirectory(s.BundleDirectory)
	f.requireNoError(s.Restart(f.ctx))
	for index, aggregator := range f.Aggregators {
		f.sellAndSync(1)
		entry := &f.Chain.Aggregators[index]
		entry.SyncAddress, entry.HTTPAddress = f.reserveAddress(), f.reserveAddress()
		f.applyChain()
		aggregator.SyncAddress, aggregator.HTTPAddress = entry.SyncAddress, entry.HTTPAddress
		f.requireNoError(aggregator.Restart(f.ctx))
	}
	f.sellAndSync(1)
	f.requireOracleTotals()
}

func TestSyncAddressesChangeWhileAnAggregatorIsDown(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	clear(s.AggregatorAddresses)
	f.requireNoError(s.Restart(f.ctx))
	dead, survivors := f.Aggregators[0], f.Aggregators[1:]
	dead.Kill()
	f.waitForExclusion(survivors, dead.ID)
	for index, aggregator := range survivors {
		f.sellAndSync(1)
		entry := &f.Chain.Aggregators[index+1]
		entry.SyncAddress = f.reserveAddress()
		f.applyChain()
		aggregator.SyncAddress = entry.SyncAddress
		f.requireNoError(aggregator.Restart(f.ctx))
	}
	f.sellAndSync(1)
	f.requireNoError(dead.Restart(f.ctx))
	f.requireOracleTotals()
}

func (f *fixture) reserveAddress() string {
	f.t.Helper()
	address, reservation, err := localcluster.ReserveAddress()
	f.requireNoError(err)
	f.t.Cleanup(func() { reservation.Close() })
	return address
}

// This is the procedure in docs/operators/access.md.
func TestTokensRotate(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	f.sellAndSync(1)
	analystPath := filepath.Join(f.BundleDirectory, bundle.AnalystTokenFile)
	posPath := filepath.Join(s.BundleDirectory, bundle.POSTokenFile)
	for _, path := range []string{analystPath, posPath, filepath.Join(f.BundleDirectory, bundle.OperatorTokenFile)} {
		f.requireNoError(os.Remove(path))
	}
	f.requireNoError(f.RunInit(f.ctx))
	for _, node := range f.ListNodes() {
		f.requireNoError(node.Restart(f.ctx))
	}
	_, err := f.runQuery(f.Aggregators[0], buildQuery())
	f.requireRefusal(err, http.StatusUnauthorized, client.CodeUnauthorized)
	f.requireRefusal(f.callEndpoint(s.Node, s.POSToken, http.MethodPost, "/v1/transactions", []byte{}, nil),
		http.StatusUnauthorized, client.CodeUnauthorized)

	f.AnalystToken, err = bundle.ReadToken(analystPath)
	f.requireNoError(err)
	s.POSToken, err = bundle.ReadToken(posPath)
	f.requireNoError(err)
	f.requireNoError(f.callEndpoint(s.Node, s.POSToken, http.MethodPost, "/v1/transactions", []byte{}, nil))
	f.editChain()
	f.applyChain()
	f.sellAndSync(1)
	f.requireOracleTotals()
}

// The systemd units in deploy/ listen on every interface, so even a client on the same machine needs TLS.
func TestCommandsReachWildcardListenersOverTLS(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 1})
	s, aggregator := f.stores[0], f.Aggregators[0]
	wildcardAddress := strings.Replace(aggregator.HTTPAddress, "127.0.0.1", "0.0.0.0", 1)
	aggregator.ExtraArguments = []string{"--http-listen", wildcardAddress}
	s.ExtraArguments = []string{"--listen", strings.TrimPrefix(s.HTTPAddress, "127.0.0.1")}
	roots, err := bundle.ReadRoots(filepath.Join(f.BundleDirectory, bundle.AuthorityFile))
	f.requireNoError(err)
	for _, node := range f.ListNodes() {
		f.requireNoError(node.Start())
		endpoint := client.NewEndpoint("https://"+node.HTTPAddress, "", client.WithTLS(&tls.Config{RootCAs: roots}))
		defer endpoint.Close()
		f.waitUntil(func() error { return endpoint.Call(f.ctx, http.MethodGet, "/readyz", nil, nil) })
		err := f.callEndpoint(node, "", http.MethodGet, "/healthz", nil, nil)
		if err == nil || !strings.Contains(err.Error(), "https://") {
			t.Fatalf("plain HTTP to %s gave %v, expected an error that names the https address", node.ID, err)
		}
	}
	s.generateHour()
	s.HTTPAddress = "https://" + s.HTTPAddress
	s.replayJournal(formatDate(0))
	f.runCommand("settle", "--bundle", s.BundleDirectory, "--gateway", s.HTTPAddress)
	access := []string{"--chain-dir", f.BundleDirectory, "--aggregator", "https://" + aggregator.HTTPAddress}
	f.runCommand(append([]string{"verify", "--gateway", s.ID + "=" + s.HTTPAddress}, access...)...)
	output := f.runCommand(append([]string{"query", "--from", formatDate(0), "--format", "json"}, access...)...)
	expected := fmt.Sprintf(`"total":{"sales_cents":%d,`, s.oracle.SumTotals().SalesCents)
	if !strings.Contains(output, expected) {
		t.Fatalf("storesum query printed %s, expected %s", output, expected)
	}
}
