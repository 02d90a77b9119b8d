package storehost

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/tools/shaper"
)

var errLinkDown = errors.New("the store's link is down")

// link is one store's network access.
type link struct {
	shaper   shaper.Link
	counters *trafficCounters

	mutex       sync.Mutex
	isDown      bool
	connections []net.Conn
}

// dial is the store's uplink.Config.Dial.
func (l *link) dial(ctx context.Context, address string) (net.Conn, error) {
	l.mutex.Lock()
	isDown := l.isDown
	l.mutex.Unlock()
	if isDown {
		return nil, errLinkDown
	}
	if err := SleepUntil(ctx, time.Now().Add(l.shaper.RoundTrip)); err != nil { // The TCP handshake.
		return nil, err
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDown {
		return nil, errors.Join(errLinkDown, connection.Close())
	}
	l.connections = append(l.connections, connection)
	l.counters.dialCount.Add(1)
	return countedConnection{l.shaper.WrapConnection(connection), l.counters}, nil
}

// setDown closes the link's connections and refuses new ones, or accepts new ones again.
func (l *link) setDown(isDown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDown = isDown
	if isDown {
		for _, connection := range l.connections {
			_ = connection.Close() // It may be closed already.
		}
		l.connections = nil
	}
}

// SleepUntil returns at deadline, or with the cause of ctx if that ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	if delay := time.Until(deadline); delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return context.Cause(ctx)
}
