// Package enrolment gets a gateway's certificates from the aggregators: the first for a token, and then each renewal.
package enrolment

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

const requestTimeout = 30 * time.Second

// CreateBundle writes the bundle of the store that token names to directory, and returns the store's id.
// addressOverrides replaces sync addresses, by aggregator id.
func CreateBundle(ctx context.Context, token, directory string, addressOverrides map[string]string) (string, error) {
	enrolment, err := bundle.ParseEnrolment(token)
	if err != nil {
		return "", err
	}
	maps.Copy(enrolment.Addresses, addressOverrides)
	err = enrolment.CreateBundle(directory, buildSender(ctx, enrolment.BuildSyncClientTLS, enrolment.Addresses))
	// An aggregator refuses an expired token in the TLS handshake, where it can give no reason.
	if err != nil && time.Now().After(enrolment.Expiry) {
		return "", fmt.Errorf("the token expired at %s, and this machine's clock shows %s; "+
			"create another with storesum cluster invite", enrolment.Expiry.Format(time.RFC3339),
			time.Now().UTC().Format(time.RFC3339))
	}
	if err != nil {
		return "", fmt.Errorf("cannot enrol store %q: %w", enrolment.ID, err)
	}
	return enrolment.ID, nil
}

// buildSender returns a sender that tries one group of addresses after another, each in random order. A group is by
// aggregator id.
func buildSender(
	ctx context.Context, buildTLS func(aggregatorID string) *tls.Config, groups ...map[string]string,
) bundle.RequestSender {
	return func(request *wire.CertificateRequest) (*wire.CertificateReply, error) {
		failures := []error{errors.New("no aggregator issued a certificate; it is safe to try again")}
		for _, addresses := range groups {
			for id, address := range addresses {
				reply, err := callAggregator(ctx, address, buildTLS(id), request)
				switch result := status.Convert(err); result.Code() {
				case codes.OK:
					return reply, nil
				case codes.PermissionDenied:
					return nil, errors.New(result.Message())
				default:
					failures = append(failures, fmt.Errorf("%s at %s: %s", id, address, result.Message()))
				}
			}
		}
		return nil, errors.Join(failures...)
	}
}

func callAggregator(
	ctx context.Context, address string, config *tls.Config, request *wire.CertificateRequest,
) (*wire.CertificateReply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	connection, err := transport.NewGatewayClient(address, config, nil)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return wire.NewSyncClient(connection).IssueCertificate(ctx, request)
}
