package enrolment

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/buildinfo"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

const (
	minBackoff = time.Second
	maxBackoff = 15 * time.Minute
)

// Renewer renews a store's certificate. In an active gateway, only an aggregator's message triggers it, so it ignores
// the store's own clock, and does nothing while the store is offline.
type Renewer struct {
	bundle           *bundle.Bundle
	addressOverrides map[string]string
	logger           *slog.Logger
	triggers         chan struct{}
	catalog          atomic.Pointer[chain.Catalog]
	// lastError is nil unless a renewal is due and has failed.
	lastError atomic.Pointer[error]
	// isRefused is set from an aggregator's refusal of the certificate until the next attempt. wasAccepted is set once an
	// aggregator has accepted a certificate that is not due.
	isRefused, wasAccepted atomic.Bool
}

// NewRenewer returns a Renewer that does nothing until Run. addressOverrides replaces sync addresses, by aggregator id.
func NewRenewer(
	bundle *bundle.Bundle, catalog *chain.Catalog, addressOverrides map[string]string, logger *slog.Logger,
) *Renewer {
	r := &Renewer{bundle: bundle, addressOverrides: addressOverrides, logger: logger, triggers: make(chan struct{}, 1)}
	r.catalog.Store(catalog)
	return r
}

// SetCatalog starts a renewal if catalog gives the store a new host, or revokes its certificate's issuer.
func (r *Renewer) SetCatalog(catalog *chain.Catalog) {
	r.catalog.Store(catalog)
	if slices.Contains(catalog.RevokedSerials, r.bundle.GetIdentity().IssuerSerial) {
		r.HandleRevocation()
	} else if r.isRenewalDue(time.Time{}) {
		r.triggerRenewal()
	}
}

func (r *Renewer) isRenewalDue(now time.Time) bool {
	return r.bundle.CanRenew() && r.bundle.IsRenewalDue(now, r.catalog.Load().Stores[0].GatewayHosts)
}

// ObserveCentralTime starts a renewal if one is due at now.
func (r *Renewer) ObserveCentralTime(now time.Time) {
	if r.isRenewalDue(now) {
		r.triggerRenewal()
	} else {
		r.lastError.Store(nil)
		r.wasAccepted.Store(true)
	}
}

// HandleRevocation starts a renewal, in case an aggregator has refused the certificate only for its issuer.
func (r *Renewer) HandleRevocation() {
	if r.bundle.GetIdentity().IssuerID != "" {
		r.isRefused.Store(true)
		r.triggerRenewal()
	}
}

func (r *Renewer) triggerRenewal() {
	select {
	case r.triggers <- struct{}{}:
	default:
	}
}

// GetInfo returns what the gateway reports about itself.
func (r *Renewer) GetInfo() *wire.GatewayInfo {
	identity := r.bundle.GetIdentity()
	info := &wire.GatewayInfo{
		Software: buildinfo.GetVersion(), IsSelfRenewing: r.bundle.CanRenew(), CatalogFormat: chain.CatalogFormat,
		CertificateExpiry: identity.Expiry.Unix(), CertificateIssuer: identity.IssuerID,
	}
	if err := r.lastError.Load(); err != nil {
		info.RenewalError = strings.ToValidUTF8((*err).Error(), "?")
	}
	return info
}

// Run renews until ctx ends. It calls onAttempt after each attempt, which may have changed the result of GetInfo.
func (r *Renewer) Run(ctx context.Context, onAttempt func()) {
	backoff := minBackoff
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.triggers:
		}
		if r.wasAccepted.Swap(false) {
			backoff = minBackoff
		}
		r.renewCertificate(ctx)
		select {
		case <-r.triggers: // It was for the previous certificate.
		default:
		}
		onAttempt()
		// The backoff grows until an aggregator accepts the new certificate, which can be revoked or due already.
		select {
		case <-ctx.Done():
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

// listIssuerAddresses returns sync addresses by aggregator id. A removed aggregator does not learn that its issuer is
// revoked, so the leaving ones and refusedID, whose certificate was refused, are suspect.
func (r *Renewer) listIssuerAddresses(refusedID string) (trusted, suspect map[string]string) {
	trusted, suspect = map[string]string{}, map[string]string{}
	for _, aggregator := range r.catalog.Load().Aggregators {
		addresses := trusted
		if aggregator.Leaving || aggregator.ID == refusedID {
			addresses = suspect
		}
		addresses[aggregator.ID] = cmp.Or(r.addressOverrides[aggregator.ID], aggregator.SyncAddress)
	}
	return trusted, suspect
}

func (r *Renewer) renewCertificate(ctx context.Context) {
	var refusedID string
	if r.isRefused.Swap(false) {
		refusedID = r.bundle.GetIdentity().IssuerID
	}
	trusted, suspect := r.listIssuerAddresses(refusedID)
	if err := r.bundle.RenewCertificate(buildSender(ctx, r.bundle.BuildSyncClientTLS, trusted, suspect)); err != nil {
		r.lastError.Store(&err)
		r.logger.Warn("cannot renew the certificate", "expiry", r.bundle.GetIdentity().Expiry, "error", err)
		return
	}
	r.lastError.Store(nil)
	identity := r.bundle.GetIdentity()
	r.logger.Info("certificate renewed", "expiry", identity.Expiry, "issuer", identity.IssuerID)
}
