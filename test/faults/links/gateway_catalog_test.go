package links

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chaintest"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

// startObservedGateway also returns the last catalog that the gateway has installed.
func (f *fixture) startObservedGateway(config uplink.Config) (*uplink.Client, *atomic.Pointer[catalogfile.Content]) {
	installed := &atomic.Pointer[catalogfile.Content]{}
	config.Source, config.OnCatalog = &crdttest.Source{}, func(_, next catalogfile.Content) error {
		installed.Store(&next)
		return nil
	}
	client, _ := f.startGateway(config)
	return client, installed
}

func TestEditRepeatsNoHandshake(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, _, log := f.startLoggedGateway()
		catalog := f.compileCategories(categoryCount + 1)
		catalog.RevokedSerials = []string{"0123456789abcdef"}
		f.installCatalog(0, catalog)
		time.Sleep(time.Minute)
		log.expectAggregators("after an edit that revokes another node", 0, 1)
	})
}

func TestGatewayRefusesACatalogWithoutTheRootSignature(t *testing.T) {
	runFixture(t, func(f *fixture) {
		catalog := f.compileCategories(categoryCount + 1)
		unsigned, err := chain.EncodeCatalog(catalog.ForStore(0))
		f.requireNoError(err)
		update := f.signCatalog(catalog).WithoutStores().BuildUpdate(nil).Encode()
		f.startScriptedAggregator(func(request *wire.GatewayMessage) *wire.AggregatorMessage {
			reply := buildHelloResponse(time.Now())
			reply.GetHelloResponse().Catalog = unsigned
			if request.GetClaim() != nil {
				reply.GetHelloResponse().CommonUpdate = bytes.ReplaceAll(update, []byte(`"revision":2`), []byte(`"revision":3`))
			}
			return reply
		})
		client, installed := f.startObservedGateway(uplink.Config{Dial: f.dialDirectly})
		f.waitUntil("the gateway reports the signature", func() bool {
			return strings.Contains(client.GetStatus().LastError, "not signed by the chain's root key")
		})
		if installed.Load() != nil {
			f.Errorf("the gateway has installed revision %d", installed.Load().Catalog.Revision)
		}
	})
}

func TestUpgradedGatewayGetsTheSignedCatalogOfItsRevision(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		bundle := f.loadBundle("stores/S1")
		client, installed := f.startObservedGateway(uplink.Config{
			Dial: f.dialDirectly, Catalog: chaintest.BuildUnsignedCatalog(bundle.Catalog),
		})
		f.waitUntil("the gateway has a catalog", func() bool { return installed.Load() != nil })
		if hash := installed.Load().Snapshot.HeadHash(); hash != bundle.Snapshot.HeadHash() {
			f.Errorf("got header %s and the status %+v, expected %s", hash, client.GetStatus(), bundle.Snapshot.HeadHash())
		}
	})
}

func TestUnsignedGatewayWithOtherCategoryCodesIsRefused(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		hello, digests := newHello(), f.loadBundle("stores/S1").Catalog.ListProductDigests()
		count := len(digests) - 1
		hello.ProductCount = uint32(count)
		hello.ProductDigest, hello.MemberDigest = digests[count].IDs+1, digests[count].Members
		claim := &wire.GatewayMessage{RequestId: 1, Body: &wire.GatewayMessage_Claim{Claim: &wire.Claim{Claimant: 1}}}
		stream := f.sendRequests(hello, claim)
		var reply *wire.AggregatorMessage
		for reply.GetRequestId() == 0 {
			var err error
			reply, err = stream.Recv()
			f.requireNoError(err)
		}
		if !strings.Contains(reply.GetRefusal().GetMessage(), "other category codes") {
			f.Errorf("the claim got %v, expected a refusal of the category codes", reply)
		}
	})
}

func TestGatewayFollowsAPlacementWithoutASignature(t *testing.T) {
	runFixture(t, func(f *fixture) {
		pair := f.buildRevision(2)
		pair.Placement.Shards[0].Replicas, pair.ReplicationFactor = []string{"agg-0", "agg-1"}, 2
		for index := range f.nodes {
			f.startOnCatalog(index, pair, f.dialDirectly)
		}
		f.waitForRevision(f.nodes[0], 2)
		var isPairUnreachable atomic.Bool
		log := &dialLog{fixture: f}
		f.waitForAck(f.startGatewayWithSnapshot(f.signed[0], func(ctx context.Context, address string) (net.Conn, error) {
			if isPairUnreachable.Load() && address != formatAddress(2) {
				return nil, net.ErrClosed
			}
			return log.dial(ctx, address)
		}))
		register, placement := f.nodes[0].GetRegister(), pair.Clone().Placement
		placement.Number, placement.Shards[0].Next = 3, []string{"agg-0", "agg-2"}
		f.requireNoError(register.CommitPlacement(f.ctx, register.GetStatus().Value, placement))
		time.Sleep(5 * time.Second)
		isPairUnreachable.Store(true)
		log.closeConnection(1)
		log.closeConnection(0)
		time.Sleep(500 * time.Millisecond) // An aggregator outside the list is dialed only after 1.5 s of backoff.
		log.expectAggregators("after the signed replicas have failed", 0, 1, 2)
	})
}
