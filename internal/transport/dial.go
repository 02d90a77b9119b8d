// Package transport carries the sync and peer protocols over mutual TLS.
package transport

import (
	"crypto/tls"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
)

const (
	// MaxGatewayMessageBytes holds about four years of a store's cells, with every category in every hour.
	MaxGatewayMessageBytes = 128 << 20
	maxPeerMessageBytes    = 1 << 30
	// The flow control windows are fixed, because gRPC's bandwidth estimation adds a ping to each round trip.
	peerWindowBytes    = 8 << 20
	gatewayWindowBytes = 1 << 20
	// gatewayWriteBytes bounds a TLS record on a store's link. A reset loses the record that is in transit.
	gatewayWriteBytes = FragmentBytes + 64
	pingInterval      = 10 * time.Second
)

func newClient(
	address string, config *tls.Config, dial DialFunc, options ...grpc.DialOption,
) (*grpc.ClientConn, error) {
	if dial == nil {
		dial = DialTCP
	}
	common := []grpc.DialOption{
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithContextDialer(dial), grpc.WithDisableRetry(),
	}
	return grpc.NewClient("passthrough:///"+address, append(common, options...)...)
}

// NewGatewayClient returns a store's gRPC connection to an aggregator. A nil dial uses TCP.
func NewGatewayClient(address string, config *tls.Config, dial DialFunc) (*grpc.ClientConn, error) {
	return newClient(address, config, dial, grpc.WithReadBufferSize(0), grpc.WithWriteBufferSize(gatewayWriteBytes),
		grpc.WithStaticStreamWindowSize(gatewayWindowBytes), grpc.WithStaticConnWindowSize(gatewayWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxGatewayMessageBytes)))
}

func newPeerClient(address string, config *tls.Config, dial DialFunc) (*grpc.ClientConn, error) {
	config = config.Clone()
	config.NextProtos = []string{PeerProtocol} // gRPC adds its own.
	return newClient(address, config, dial,
		grpc.WithStaticStreamWindowSize(peerWindowBytes), grpc.WithStaticConnWindowSize(peerWindowBytes),
		grpc.WithIdleTimeout(0),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxPeerMessageBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time: pingInterval, Timeout: 3 * time.Second, PermitWithoutStream: true,
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			MinConnectTimeout: 4 * time.Second,
			Backoff: backoff.Config{
				BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 200 * time.Millisecond,
			},
		}))
}
