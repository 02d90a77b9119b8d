package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

const replyTimeout = 1500 * time.Millisecond

type gateway struct {
	world        *world
	id           string
	store        chain.StoreCode
	disk, backup source
	source       crdt.Source
	protocol     *uplink.Protocol // Nil while down.
	connection   *connection
	// onlyTarget, if set, replaces the random choice of an aggregator.
	onlyTarget *aggregator
	request    *wire.GatewayMessage // The last one sent.
	deadline   time.Duration
	manifest   *wire.Manifest // The last one received.

	// editSummary, if set, changes the summary of each push.
	editSummary func(*wire.Summary)
}

type connection struct {
	target  *aggregator
	process *process
	session *replica.Session
	// lastPush is the summary of the last push that the session received.
	lastPush  *wire.Summary
	isAborted bool
}

func (w *world) newEmptySource(store chain.StoreCode) source {
	if store == tillStore && !w.isScripted {
		return &gatewaySource{world: w, disk: newDisk(w, nil)}
	}
	return cellSource{w, &crdttest.Source{}}
}

func (w *world) addGateway(store chain.StoreCode, disk source) *gateway {
	g := &gateway{world: w, id: fmt.Sprint("g", len(w.gateways)), store: store, disk: disk, backup: disk.copyDisk()}
	w.gateways = append(w.gateways, g)
	g.startProcess()
	w.scheduleRepeatedly(150*time.Millisecond, func() bool {
		if g.protocol != nil && !w.isHealed && !w.isScripted && w.random.IntN(4) == 0 {
			g.disk.releaseVersion()
		}
		g.sendNextRequest()
		return true
	})
	return g
}

func (g *gateway) startProcess() {
	g.stopProcess()
	source, err := g.disk.openSource()
	if err != nil {
		g.world.reportFailure("%s does not start: %v", g.id, err)
		return
	}
	g.source, g.protocol = source, uplink.NewProtocol(g.store, source, g.world.random.Uint64()|1)
	if _, isAnnouncing := source.(announcingSource); isAnnouncing {
		g.protocol.MaxPushBytes = partBytes
	}
}

func (g *gateway) stopProcess() {
	g.closeConnection()
	g.protocol = nil
}

func (g *gateway) closeConnection() {
	if c := g.connection; c != nil {
		g.callAggregator(func(node *replica.Node) { node.CloseSession(c.session) })
		g.connection = nil
	}
}

func (g *gateway) callAggregator(call func(*replica.Node)) {
	c := g.connection
	g.world.sendMessage(g.id, c.target.id, func() { c.process.runStep(func() { call(c.process.node) }) })
}

func (g *gateway) openConnection() {
	w := g.world
	c := &connection{target: g.onlyTarget}
	if c.target == nil {
		c.target = w.drawAggregator()
	}
	c.process = c.target.process
	c.session = replica.NewSession(g.store, func(message *wire.AggregatorMessage) {
		w.checkConfirmation(g.store, c, message)
		c.process.cuts.node.SendReply(g.store, c.lastPush, message, func(reply *wire.AggregatorMessage) {
			w.sendMessage(c.target.id, g.id, func() {
				if g.connection == c {
					g.handleMessage(reply)
				}
			})
		})
	})
	g.connection = c
	g.protocol.Reset()
}

func (g *gateway) hasLostPower() bool {
	real, isReal := g.disk.(*gatewaySource)
	return isReal && real.disk.hasLostPower()
}

func (g *gateway) sendNextRequest() {
	if g.protocol == nil {
		return
	}
	if g.hasLostPower() {
		g.world.restartGateway("gateway power loss", g, g.disk)
		return
	}
	c, hasTimedOut := g.connection, g.protocol.IsWaiting() && g.world.now > g.deadline
	if c == nil || c.process == nil || c.process != c.target.process || c.isAborted || hasTimedOut {
		g.closeConnection()
		g.openConnection()
	}
	request, err := g.protocol.PollRequest()
	if err != nil {
		g.closeConnection()
	}
	if request == nil || g.hasLostPower() { // A write within PollRequest can be the one that loses power.
		return
	}
	if delta := request.GetPush(); delta != nil {
		if g.editSummary != nil {
			g.editSummary(delta.Summary)
		}
		g.world.recordPush(g, delta)
	}
	if request.GetClaim() != nil {
		g.world.recordEvent("claim", g.id, g.connection.target.id)
	}
	g.request, g.deadline = request, g.world.now+replyTimeout
	c = g.connection
	g.callAggregator(func(node *replica.Node) {
		c.lastPush = request.GetPush().GetSummary()
		node.HandleGatewayMessage(c.session, request)
	})
}

func (g *gateway) handleMessage(message *wire.AggregatorMessage) {
	w, wasWaiting := g.world, g.protocol.IsWaiting()
	err := g.protocol.HandleMessage(message)
	if errors.Is(err, uplink.ErrFenced) {
		w.recordEvent("gateway fenced", g.id)
	}
	if err != nil {
		g.closeConnection()
	}
	if err != nil || !wasWaiting || g.protocol.IsWaiting() {
		return
	}
	switch body := message.Body.(type) {
	case *wire.AggregatorMessage_Grant:
		w.recordGrant(g, body.Grant)
	case *wire.AggregatorMessage_Ack:
		w.recordAck(g, g.request.GetPush().Summary)
		w.injectFork(g)
		w.startFollowingRead()
	case *wire.AggregatorMessage_Diverged:
		g.manifest = body.Diverged
	case *wire.AggregatorMessage_State:
		w.recordEvent("gateway restored", g.id)
	case *wire.AggregatorMessage_ConflictSaved:
		w.recordConflict(g, g.request.GetFencedDays())
		w.startFollowingRead()
	}
	if message.Conflict != nil {
		g.disk.adoptConflict(message.Conflict)
	}
	g.sendNextRequest()
}
