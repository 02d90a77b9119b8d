package uplink

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

const heartbeatInterval = 20 * time.Second

func (c *connection) sendHello() {
	c.isAwaitingWelcome, c.helloSentAt = true, time.Now()
	c.heartbeat.Reset(heartbeatInterval)
	hello := &wire.GatewayMessage{
		Body:      &wire.GatewayMessage_Hello{Hello: c.config.Catalog.Revision},
		Downloads: []*wire.Progress{c.catalogDownload.GetProgress(), c.replyDownload.GetProgress()},
		Info:      c.takeChangedInfo(), ProtocolVersion: wire.ProtocolVersion,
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

func (c *connection) handleWelcome(welcome *wire.Welcome, replyDelay time.Duration) error {
	if err := c.installCatalog(welcome); err != nil {
		return fmt.Errorf("install the aggregator's catalog: %w", err)
	}
	if welcome.UnixTime == 0 {
		return nil
	}
	// An older aggregator would ignore the caveats that it does not know, and call their days exact.
	err := wire.CheckVersion("aggregator "+c.aggregatorID, welcome.GetSenderVersion(), wire.ProtocolVersion)
	if err != nil {
		return err
	}
	roundTrip := time.Since(c.helloSentAt)
	if !c.hasWelcome || roundTrip < c.timeouts.roundTrip {
		c.timeouts.roundTrip = roundTrip
	}
	if c.config.OnWelcome != nil {
		c.config.OnWelcome(!c.hasWelcome)
	}
	c.hasWelcome, c.isAwaitingWelcome, c.timeouts.replyDelay = true, false, replyDelay
	c.overload = overloadBackoff{}
	if c.config.OnCentralTime != nil {
		c.config.OnCentralTime(time.Unix(welcome.UnixTime, 0))
	}
	c.heldUpload, c.protocol.centralTime = welcome.Upload, welcome.UnixTime
	c.handBack, c.handBackHolderID, c.replicaIDs = nil, "", welcome.ReplicaIds
	return c.planResumption()
}
