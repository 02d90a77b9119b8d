package relay

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/refusal"
)

func TestStolenRelayPushesNothingAfterTheAdminTokenIsReplaced(t *testing.T) {
	runPair(t, false, func(t *testing.T, survivor, stolen *machine) {
		survivor.config.AdminToken = "replaced"
		survivor.startRelay(survivor.killRelay())
		time.Sleep(time.Second)
		stolen.saveSale()
		time.Sleep(time.Second)
		if survivor.hasSale(stolen.sales[0]) {
			t.Fatal("the survivor has saved a sale of the stolen relay")
		}
		body, _ := (&push{Lane: stolen.config.Lane}).encodeBody()
		if _, err := survivor.relay.Load().ReceivePush(body); refusal.GetCode(err) != refusal.Unauthorized {
			t.Errorf("a push without a proof gets the error %v, expected %s", err, refusal.Unauthorized)
		}

		stolen.cutPower()
		stolen.config.AdminToken = survivor.config.AdminToken // It is now the replacement.
		stolen.startRelay(nil)
		requireTwoCopies(t, survivor, stolen)
	})
}

func TestPeerOfVersion1GetsNoSale(t *testing.T) {
	runPair(t, true, func(t *testing.T, current, outdated *machine) {
		outdated.isVersion1.Store(true)
		current.startRelay(current.killRelay())
		time.Sleep(time.Second)
		copyCount, status := current.saveSale(), current.relay.Load().GetStatus()
		if copyCount != 1 || outdated.hasSale(current.sales[0]) || status.PeerError != errOutdatedPeer.Error() {
			t.Errorf("the sale has %d copies, and the status is %+v; expected one and a refusal", copyCount, status)
		}
	})
}
