package storehost

import (
	"context"
	"net"
	"sync/atomic"
)

// Traffic counts what the stores have done since their start.
type Traffic struct {
	// ReceivedBytes includes TLS, but no TCP header.
	ReceivedBytes, DialCount, InstalledCatalogCount int64
}

type trafficCounters struct {
	receivedBytes, dialCount, installedCatalogCount atomic.Int64
}

type countedConnection struct {
	net.Conn
	counters *trafficCounters
}

func (c countedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.counters.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

// ReadTraffic returns the sums over the host's stores.
func (h *Host) ReadTraffic(_ *struct{}, traffic *Traffic) error {
	c := &h.counters
	*traffic = Traffic{c.receivedBytes.Load(), c.dialCount.Load(), c.installedCatalogCount.Load()}
	return nil
}

// ReadTraffic returns the sums over all stores.
func (f *Fleet) ReadTraffic(ctx context.Context) (sum Traffic, err error) {
	replies := make([]Traffic, len(f.clients))
	err = f.callAll(ctx, "Host.ReadTraffic", func(index int) (any, any) { return &struct{}{}, &replies[index] })
	if err != nil {
		return sum, err
	}
	for _, reply := range replies {
		sum.ReceivedBytes += reply.ReceivedBytes
		sum.DialCount += reply.DialCount
		sum.InstalledCatalogCount += reply.InstalledCatalogCount
	}
	return sum, nil
}
