// Package transport carries the sync and peer protocols over mutual TLS.
package transport

import (
	"crypto/tls"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

const (
	// MaxGatewayMessageBytes holds about four years of a store's cells, with every category in every hour.
	MaxGatewayMessageBytes = 128 << 20
	// The flow control window is fixed, because gRPC's bandwidth estimation adds a ping to each round trip.
	gatewayWindowBytes = 1 << 20
	// gatewayWriteBytes bounds a TLS record on a store's link. A reset loses the record that is in transit.
	gatewayWriteBytes = FragmentBytes + 64
)

// NewGatewayClient returns a store's gRPC connection to an aggregator. A nil dial uses TCP.
func NewGatewayClient(address string, config *tls.Config, dial DialFunc) (*grpc.ClientConn, error) {
	if dial == nil {
		dial = DialTCP
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithContextDialer(dial), grpc.WithDisableRetry(),
		grpc.WithReadBufferSize(0), grpc.WithWriteBufferSize(gatewayWriteBytes),
		grpc.WithStaticStreamWindowSize(gatewayWindowBytes), grpc.WithStaticConnWindowSize(gatewayWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxGatewayMessageBytes)))
}
