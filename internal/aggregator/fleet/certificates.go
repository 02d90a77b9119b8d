package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const bindingFormat encoding.Format = "SSTOKEN\x01"

// IssueCertificate enrols or renews the gateway that TLS has authenticated as caller. An error with the code
// PermissionDenied is final; another aggregator may succeed after any other.
func (s *Service) IssueCertificate(
	ctx context.Context, caller pki.Identity, request *wire.CertificateRequest,
) (*wire.CertificateReply, error) {
	catalog := s.node.GetCatalog()
	code, isKnown := chain.NewIndex(catalog).Stores[caller.ID]
	switch {
	case !isKnown:
		return nil, fmt.Errorf("store %q is not in catalog revision %d; run storesum cluster apply",
			caller.ID, catalog.Revision)
	case caller.IsToken && request.ProtocolVersion < wire.ProtocolVersion:
		return nil, status.Error(codes.PermissionDenied, "the gateway runs 0.4.0 or earlier; upgrade it, and enrol again")
	case slices.Contains(s.node.GetRevocations().Serials, caller.Serial):
		return nil, status.Error(codes.PermissionDenied, "the store's certificate or enrolment token is revoked")
	}
	reply, err := s.bundle.IssueCertificate(caller, request, catalog.Stores[code].GatewayHosts, time.Now())
	if err == nil && caller.IsToken {
		reply.SignedCatalog, err = s.node.EncodeStoreCatalog(code)
	}
	if err == nil && caller.IsToken {
		binding := &wire.TokenBinding{Serial: caller.Serial, PublicKey: request.PublicKey}
		err = s.consumeToken(ctx, binding, len(request.KeySignature) > 0)
	}
	logger := s.logger.With("store", caller.ID, "origin_serial", caller.Serial, "is_enrolment", caller.IsToken)
	if err != nil {
		logger.Warn("refused a certificate request", "error", err)
		return nil, err
	}
	logger.Info("issued a certificate")
	return reply, nil
}

// consumeToken succeeds if a majority of the aggregators has bound the token to this key, and none that responds has
// bound it to another. Each binds a token once and majorities intersect, so at most one key succeeds. The second
// condition keeps that true after a disk is lost. Two keys that race can both fail, which needs no consensus to
// resolve: the operator creates another token.
//
// The bound key is public once the gateway runs, so only a caller that has proved that it has the key may repeat.
func (s *Service) consumeToken(ctx context.Context, binding *wire.TokenBinding, hasKeyProof bool) error {
	replies, failures := s.callAll(ctx, &wire.FleetRequest{Body: &wire.FleetRequest_BindToken{BindToken: binding}})
	for _, reply := range replies {
		if !bytes.Equal(reply.BoundKey, binding.PublicKey) || reply.WasBound && !hasKeyProof {
			return status.Error(codes.PermissionDenied, "the enrolment token was already used for another bundle "+
				"directory; storesum cluster replace-gateway revokes that one and prints a new token")
		}
	}
	if len(replies) <= len(failures) {
		return fmt.Errorf("enrolment needs a majority of the aggregators, and %d of %d recorded the token: %v",
			len(replies), len(replies)+len(failures), failures)
	}
	return nil
}

// bindToken returns the key that the token is durably bound to on this aggregator.
func (s *Service) bindToken(binding *wire.TokenBinding) (*wire.FleetReply, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	name := fmt.Sprintf("token-%x", binding.Serial)
	boundKey, err := vfs.ReadChecksummed(s.directory, name, bindingFormat)
	wasBound := !errors.Is(err, fs.ErrNotExist)
	if !wasBound {
		boundKey = binding.PublicKey
		err = vfs.WriteChecksummed(s.directory, name, bindingFormat, boundKey)
	}
	if err != nil {
		return nil, err
	}
	return &wire.FleetReply{BoundKey: boundKey, WasBound: wasBound}, s.directory.Sync()
}
