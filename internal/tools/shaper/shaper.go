// Package shaper gives connections the delay and bandwidth of a slow link, for benchmarks and tests.
package shaper

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Shape describes a network link. The zero value adds no delay and no limit.
type Shape struct {
	RoundTrip time.Duration
	// BitsPerSecond applies to each direction, and is shared by all its connections. 0 means no limit.
	BitsPerSecond int
}

const (
	segmentBytes = 1460
	// maxSegmentsInFlight bounds the bytes that one direction of a shaped connection holds, like a socket buffer.
	maxSegmentsInFlight = 64
	// Without a bandwidth limit, the buffer must not limit the bytes of a round trip either.
	unlimitedSegmentBytes, maxUnlimitedSegments = 64 << 10, 1024
)

// Link shapes connections.
type Link struct {
	Shape
	upstream, downstream direction
	replacement          atomic.Pointer[Shape]
}

// SetShape replaces Shape for the bytes that the link has not yet read, also on open connections.
func (l *Link) SetShape(shape Shape) { l.replacement.Store(&shape) }

func (l *Link) getShape() Shape { return *cmp.Or(l.replacement.Load(), &l.Shape) }

// WrapConnection returns connection as seen from the other end of the link.
func (l *Link) WrapConnection(connection net.Conn) net.Conn {
	if l.Shape == (Shape{}) {
		return connection
	}
	nearEnd, linkEnd := net.Pipe()
	l.joinConnections(linkEnd, connection, maxSegmentsInFlight)
	return nearEnd
}

// ServeProxy forwards the connections of listener to targetAddress over the link, until listener is closed.
func (l *Link) ServeProxy(listener net.Listener, targetAddress string) {
	for {
		nearEnd, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			time.Sleep(l.getShape().RoundTrip) // The TCP handshake.
			if farEnd, err := net.Dial("tcp", targetAddress); err == nil {
				l.joinConnections(nearEnd, farEnd, maxUnlimitedSegments)
			} else {
				nearEnd.Close()
			}
		}()
	}
}

func (l *Link) joinConnections(nearEnd, farEnd net.Conn, maxSegments int) {
	go l.upstream.forwardBytes(l.getShape, nearEnd, farEnd, maxSegments)
	go l.downstream.forwardBytes(l.getShape, farEnd, nearEnd, maxSegments)
}

// direction serializes the bytes that one direction of a link carries.
type direction struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

// reserveBandwidth returns when byteCount bytes, sent now, arrive at the other end.
func (d *direction) reserveBandwidth(shape Shape, byteCount int) time.Time {
	if shape.BitsPerSecond == 0 {
		return time.Now().Add(shape.RoundTrip / 2)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); d.busyUntil.Before(now) {
		d.busyUntil = now
	}
	d.busyUntil = d.busyUntil.Add(time.Duration(8*byteCount) * time.Second / time.Duration(shape.BitsPerSecond))
	return d.busyUntil.Add(shape.RoundTrip / 2)
}

// forwardBytes copies source to target with the link's delays, and closes both when either fails.
func (d *direction) forwardBytes(getShape func() Shape, source, target net.Conn, maxSegments int) {
	type segment struct {
		data    []byte
		arrival time.Time
	}
	segments := make(chan segment, maxSegments)
	go func() {
		defer target.Close()
		for next := range segments {
			time.Sleep(time.Until(next.arrival))
			if _, err := target.Write(next.data); err != nil {
				source.Close()
			}
		}
	}()
	defer close(segments)
	var buffer []byte
	for {
		readBytes := segmentBytes
		if getShape().BitsPerSecond == 0 {
			readBytes = unlimitedSegmentBytes
		}
		for getShape().BitsPerSecond > 0 && len(segments) > maxSegmentsInFlight {
			time.Sleep(time.Millisecond)
		}
		buffer = slices.Grow(buffer[:0], readBytes)[:readBytes]
		byteCount, err := source.Read(buffer)
		if byteCount > 0 {
			segments <- segment{slices.Clone(buffer[:byteCount]), d.reserveBandwidth(getShape(), byteCount)}
		}
		if err != nil {
			return
		}
	}
}
