package checker

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/pki"
)

const (
	// anyAggregator, as the destination of a link that is cut or reset, stands for all of them.
	anyAggregator = "*"
	// resetByteCount lets a connection carry one fragment in each direction, but not two.
	resetByteCount = 7 << 10
)

// link is one direction between two nodes, by id.
type link struct{ source, destination string }

// network holds a TLS-terminating proxy for each aggregator's sync port. A proxy presents the aggregator's certificate
// to the caller and the caller's to the aggregator, so it knows both ends of a connection and reads its messages.
type network struct {
	bundleDirectory string
	capture         *capture
	goroutines      sync.WaitGroup
	// shapers maps a link between aggregators to its *shaper.Link, in a run with sites or slow nodes.
	shapers sync.Map

	mutex   sync.Mutex
	bundles map[pki.Node]*bundle.Bundle
	// The counts allow overlapping faults. A stalled link delivers late; a cut link closes its connections.
	stallCounts, cutCounts, resetCounts map[link]int
	connections                         map[net.Conn]link
}

func newNetwork(bundleDirectory string, capture *capture) *network {
	return &network{
		bundleDirectory: bundleDirectory, capture: capture, bundles: map[pki.Node]*bundle.Bundle{},
		stallCounts: map[link]int{}, cutCounts: map[link]int{}, resetCounts: map[link]int{},
		connections: map[net.Conn]link{},
	}
}

func (n *network) loadBundle(node pki.Node) (*bundle.Bundle, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if loaded := n.bundles[node]; loaded != nil {
		return loaded, nil
	}
	kind := "stores"
	if node.IsAggregator {
		kind = "aggregators"
	}
	loaded, err := bundle.Load(filepath.Join(n.bundleDirectory, kind, node.ID))
	if err == nil {
		n.bundles[node] = loaded
	}
	return loaded, err
}

// startProxy forwards listenAddress to the aggregator at targetAddress until ctx ends.
func (n *network) startProxy(ctx context.Context, aggregatorID, listenAddress, targetAddress string) error {
	target, err := n.loadBundle(pki.Node{IsAggregator: true, ID: aggregatorID})
	if err != nil {
		return err
	}
	config := target.BuildSyncServerTLS()
	config.NextProtos = []string{peerProtocol, frameProtocol, http2Protocol}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", listenAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	n.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.serveConnection(ctx, tls.Server(connection, config), aggregatorID, targetAddress) })
		}
	})
	return nil
}

// serveConnection closes the connection on any error, which the nodes must tolerate.
func (n *network) serveConnection(ctx context.Context, front *tls.Conn, aggregatorID, targetAddress string) {
	defer front.NetConn().Close()
	if front.HandshakeContext(ctx) != nil {
		return
	}
	caller, err := pki.ParseIdentity(front.ConnectionState().PeerCertificates[0])
	if err != nil {
		return
	}
	callerBundle, err := n.loadBundle(caller.GetNode())
	if err != nil || !n.addConnection(front.NetConn(), link{caller.ID, aggregatorID}) {
		return
	}
	defer n.removeConnection(front.NetConn())
	config, protocol := callerBundle.BuildSyncClientTLS(aggregatorID), front.ConnectionState().NegotiatedProtocol
	config.NextProtos = []string{protocol}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: requestTimeout}, Config: config}
	secured, err := dialer.DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	back := n.shapeConnection(secured, link{caller.ID, aggregatorID})
	context.AfterFunc(ctx, func() {
		front.NetConn().Close()
		secured.(*tls.Conn).NetConn().Close()
		back.Close()
	})
	recorder := &connectionRecorder{capture: n.capture, caller: caller, aggregatorID: aggregatorID}
	requestParser, replyParser := recorder.newParsers(protocol)
	n.goroutines.Go(func() {
		defer cancel()
		n.relayBytes(ctx, front, back, link{aggregatorID, caller.ID}, replyParser)
	})
	n.relayBytes(ctx, back, front, link{caller.ID, aggregatorID}, requestParser)
}

// relayBytes records each message before the destination can receive all of it.
func (n *network) relayBytes(ctx context.Context, destination, source net.Conn, direction link, parser messageParser) {
	buffer := make([]byte, 32<<10)
	for remaining := resetByteCount; remaining > 0; {
		length, readErr := source.Read(buffer)
		if n.isResetting(direction) {
			length = min(length, remaining)
			remaining -= length
		}
		parser.parseBytes(buffer[:length])
		for n.isStalled(direction) && sleepFor(ctx, 5*time.Millisecond) {
		}
		if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
			return
		}
	}
}

// isCut needs the mutex.
func (n *network) isCut(direction link) bool {
	return n.cutCounts[direction]+n.cutCounts[link{direction.source, anyAggregator}] > 0
}

func (n *network) isResetting(direction link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.resetCounts[link{direction.source, anyAggregator}] > 0 ||
		n.resetCounts[link{direction.destination, anyAggregator}] > 0
}

func (n *network) addConnection(connection net.Conn, direction link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isCut(direction) {
		return false
	}
	n.connections[connection] = direction
	return true
}

func (n *network) removeConnection(connection net.Conn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.connections, connection)
}

func (n *network) isStalled(direction link) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.stallCounts[direction] > 0
}

// stallLinks holds the bytes on links, whichever end dialed, until restore is called.
func (n *network) stallLinks(links []link) (restore func()) {
	n.adjustCounts(n.stallCounts, links, 1)
	return func() { n.adjustCounts(n.stallCounts, links, -1) }
}

// cutLinks closes the connections that a link's source dials to its destination, until restore is called.
func (n *network) cutLinks(links []link) (restore func()) {
	n.adjustCounts(n.cutCounts, links, 1)
	return func() { n.adjustCounts(n.cutCounts, links, -1) }
}

// resetLinks closes each connection of a store after resetByteCount bytes in one direction, until restore is called.
func (n *network) resetLinks(storeLinks []link) (restore func()) {
	n.adjustCounts(n.resetCounts, storeLinks, 1)
	return func() { n.adjustCounts(n.resetCounts, storeLinks, -1) }
}

func (n *network) adjustCounts(counts map[link]int, links []link, change int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, direction := range links {
		counts[direction] += change
	}
	for connection, direction := range n.connections {
		if n.isCut(direction) {
			connection.Close()
		}
	}
}
