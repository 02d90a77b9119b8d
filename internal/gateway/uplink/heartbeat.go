package uplink

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

const heartbeatInterval = 20 * time.Second

// LogMarkSource is a crdt.Source that leaves an opaque mark of its progress with the aggregator, to detect its own
// return to a snapshot.
type LogMarkSource interface {
	GetLogMark() []byte
	// CheckLogMark receives the last mark that an aggregator has. The call precedes the claim.
	CheckLogMark(mark []byte) error
}

func (c *connection) sendHello() {
	c.isAwaitingHelloResponse, c.helloSentAt = true, time.Now()
	c.heartbeat.Reset(heartbeatInterval)
	hello := &wire.GatewayMessage{
		Body:      &wire.GatewayMessage_Hello{Hello: c.config.Catalog.Revision},
		Downloads: []*wire.Progress{c.catalogDownload.GetProgress(), c.replyDownload.GetProgress()},
		Info:      c.takeChangedInfo(), ProtocolVersion: wire.ProtocolVersion,
		NeedsConfirmedCatalog: !c.hasHelloResponse && c.mustAwaitCatalog(),
	}
	if source, hasMark := c.config.Source.(LogMarkSource); hasMark {
		// A mark past the standby's log would make its copy look like an old disk.
		if mark := source.GetLogMark(); mark != nil && c.protocol.confirmWrites() {
			hello.LogMark = mark
		}
	}
	c.describeCatalog(hello)
	c.sendMessage(hello)
}

func (c *connection) takeChangedInfo() *wire.GatewayInfo {
	if c.config.GetInfo == nil {
		return nil
	}
	info := c.config.GetInfo()
	if proto.Equal(info, c.sentInfo) {
		return nil
	}
	c.sentInfo = info
	return info
}

func (c *connection) handleHelloResponse(helloResponse *wire.HelloResponse, replyDelay time.Duration) error {
	if err := c.installCatalog(helloResponse); err != nil {
		return fmt.Errorf("install the aggregator's catalog: %w", err)
	}
	c.isCatalogFollowing = helloResponse.IsCatalogFollowing
	if helloResponse.UnixTime == 0 {
		return nil
	}
	// An older aggregator would ignore the caveats that it does not know, and call their days exact.
	err := wire.CheckVersion("aggregator "+c.aggregatorID, helloResponse.ProtocolVersion)
	if err != nil {
		return err
	}
	if err := c.checkCentralTime(time.Unix(helloResponse.UnixTime, 0)); err != nil {
		return err
	}
	roundTrip := time.Since(c.helloSentAt)
	if !c.hasHelloResponse || roundTrip < c.timeouts.roundTrip {
		c.timeouts.roundTrip = roundTrip
	}
	if c.config.OnHelloResponse != nil {
		c.config.OnHelloResponse(!c.hasHelloResponse)
	}
	c.isCatalogConfirmed = c.hasHelloResponse || helloResponse.IsCatalogConfirmed
	c.hasHelloResponse, c.isAwaitingHelloResponse, c.timeouts.replyDelay = true, false, replyDelay
	c.overload = overloadBackoff{}
	if c.config.OnCentralTime != nil {
		c.config.OnCentralTime(time.Unix(helloResponse.UnixTime, 0))
	}
	if source, hasMark := c.config.Source.(LogMarkSource); hasMark {
		if err := source.CheckLogMark(helloResponse.LogMark); err != nil {
			return fmt.Errorf("check the log mark: %w", err)
		}
	}
	c.heldUpload, c.protocol.centralTime = helloResponse.Upload, helloResponse.UnixTime
	c.handBack, c.handBackHolderID, c.replicaIDs = nil, "", helloResponse.ReplicaIds
	return c.planResumption()
}
