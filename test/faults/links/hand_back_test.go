package links

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// startGatewayWithSnapshot starts a gateway that has one sale, and the store's part of snapshot.
func (f *fixture) startGatewayWithSnapshot(snapshot *signed.Snapshot, dial transport.DialFunc) *crdttest.Source {
	source := &crdttest.Source{}
	releaseSale(source, 100)
	catalog, err := snapshot.ForStore(0).BuildStoreCatalog()
	f.requireNoError(err)
	f.startGateway(uplink.Config{Source: source, Dial: dial, Catalog: catalog, Snapshot: snapshot.ForStore(0)})
	return source
}

func newSignedHello(snapshot *signed.Snapshot) *wire.GatewayMessage {
	hello := newHello()
	hello.Body, hello.HeaderHash = &wire.GatewayMessage_Hello{Hello: snapshot.Head().Revision}, new(snapshot.HeadHash())[:]
	return hello
}

func TestHandBackResumesAndPrecedesEveryCell(t *testing.T) {
	runOnProfiles(t, storeProfiles[1:2], func(f *fixture, profile linkProfile) {
		f.startAggregators(nil)
		lost, storeLink := f.signCatalog(f.compileCategories(10*categoryCount)), f.newLink()
		storeLink.applyProfile(profile)
		source := f.startGatewayWithSnapshot(lost, storeLink.dial)
		duration := f.waitUntil("the sale is acked", func() bool {
			for _, node := range f.nodes {
				if node.GetSnapshot(0).GetVersions()[0] > 0 && len(node.GetCatalog().Products) < 10*categoryCount {
					f.Fatalf("%s has cells before it has the gateway's categories", node.GetID())
				}
			}
			return source.GetAckedVersion() > 0
		})
		f.checkOverhead(storeLink.nearBytes.Load(), len(lost.ForStore(0).BuildUpdate(nil).Encode()), duration)
	})
}

func TestGatewaysWithOneHeaderUploadItInTurn(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const streamCount = 12
		f.startAggregators(nil)
		lost := f.signCatalog(f.compileCategories(categoryCount + 1))
		var requestCount, helloResponseCount atomic.Int32
		for range streamCount { // None of them answers a request.
			stream := f.sendRequests(newSignedHello(lost))
			f.workers.Go(func() {
				for reply, err := stream.Recv(); err == nil; reply, err = stream.Recv() {
					if reply.GetHandBackRequest() != nil {
						requestCount.Add(1)
					} else if reply.GetHelloResponse() != nil {
						helloResponseCount.Add(1)
					}
				}
			})
		}
		time.Sleep(2 * time.Second)
		if requestCount.Load() != 2 || helloResponseCount.Load() != 0 {
			f.Fatalf(
				"got %d requests and %d hello responses in 2 s, expected 2 and 0",
				requestCount.Load(),
				helloResponseCount.Load(),
			)
		}
		f.requireNoError(f.nodes[0].OfferSnapshot(f.ctx, lost.ForStore(0)))
		time.Sleep(10 * time.Second)
		if requestCount.Load() != 2 || helloResponseCount.Load() != streamCount-2 {
			f.Errorf("got %d requests and %d hello responses, expected 2 and %d",
				requestCount.Load(), helloResponseCount.Load(), streamCount-2)
		}
	})
}

func TestInvalidHandBackChangesNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		lost := f.signCatalog(f.compileCategories(categoryCount + 1))
		wrapUpdate := func(encoded []byte) *wire.Fragment {
			outgoing, err := transport.NewOutgoing(&wire.GatewayMessage{Body: &wire.GatewayMessage_HandBack{HandBack: encoded}})
			f.requireNoError(err)
			return outgoing.GetFragment(0, outgoing.GetSize())
		}
		editUpdate := func(before, after string) *wire.Fragment {
			return wrapUpdate(bytes.ReplaceAll(lost.ForStore(0).BuildUpdate(nil).Encode(), []byte(before), []byte(after)))
		}
		for expected, fragment := range map[string]*wire.Fragment{
			"over the limit":          {Id: 1, Size: chain.MaxCatalogBytes + 1},
			"decode catalog":          wrapUpdate([]byte("{")),
			"not signed by the chain": editUpdate(`"revision":2`, `"revision":3`),
			"no signed header covers": editUpdate("category-7", "category-x"),
			"no central sections":     wrapUpdate(lost.BuildUpdate(nil).Encode()),
			"own entry and header":    wrapUpdate(f.loadBundle("stores/S1").Snapshot.BuildUpdate(nil).Encode()),
		} {
			body := &wire.GatewayMessage_Fragment{Fragment: fragment}
			stream := f.sendRequests(newSignedHello(lost), &wire.GatewayMessage{Body: body})
			var err error
			for err == nil {
				_, err = stream.Recv()
			}
			if revision := f.nodes[0].GetCatalog().Revision; !strings.Contains(err.Error(), expected) || revision != 1 {
				f.Errorf("got revision %d and the error %v, expected revision 1 and %q", revision, err, expected)
			}
		}
		f.waitForAck(f.startGatewayWithSnapshot(lost, f.dialDirectly))
	})
}
