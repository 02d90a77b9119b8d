package enrolment

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/buildinfo"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/wire"
)

const (
	minBackoff = time.Second
	maxBackoff = 15 * time.Minute
)

// Renewer renews a store's certificate. Only an aggregator's message triggers it, so it ignores the store's own clock,
// and does nothing while the store is offline.
type Renewer struct {
	bundle           *pki.Bundle
	addressOverrides map[string]string
	logger           *slog.Logger
	triggers         chan struct{}
	catalog          atomic.Pointer[chain.Catalog]
	// lastError is nil unless a renewal is due and has failed.
	lastError atomic.Pointer[error]
}

// NewRenewer returns a Renewer that does nothing until Run. addressOverrides replaces sync addresses, by aggregator id.
func NewRenewer(
	bundle *pki.Bundle, catalog *chain.Catalog, addressOverrides map[string]string, logger *slog.Logger,
) *Renewer {
	r := &Renewer{bundle: bundle, addressOverrides: addressOverrides, logger: logger, triggers: make(chan struct{}, 1)}
	r.catalog.Store(catalog)
	return r
}

// SetCatalog starts a renewal if catalog gives the store a new host.
func (r *Renewer) SetCatalog(catalog *chain.Catalog) {
	r.catalog.Store(catalog)
	if r.isRenewalDue(time.Time{}) {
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
	}
}

// HandleRevocation starts a renewal, in case an aggregator has refused the certificate only for its issuer.
func (r *Renewer) HandleRevocation() {
	if r.bundle.GetIdentity().IssuerID != "" {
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
		r.renewCertificate(ctx)
		select {
		case <-r.triggers: // It was for the previous certificate.
		default:
		}
		onAttempt()
		// The backoff grows after a success too, in case an issuer's wrong clock leaves the new certificate due.
		select {
		case <-ctx.Done():
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

func (r *Renewer) renewCertificate(ctx context.Context) {
	addresses := map[string]string{}
	for _, aggregator := range r.catalog.Load().Aggregators {
		addresses[aggregator.ID] = cmp.Or(r.addressOverrides[aggregator.ID], aggregator.SyncAddress)
	}
	if err := r.bundle.RenewCertificate(buildSender(ctx, addresses, r.bundle.BuildSyncClientTLS)); err != nil {
		r.lastError.Store(&err)
		r.logger.Warn("cannot renew the certificate", "expiry", r.bundle.GetIdentity().Expiry, "error", err)
		return
	}
	r.lastError.Store(nil)
	identity := r.bundle.GetIdentity()
	r.logger.Info("certificate renewed", "expiry", identity.Expiry, "issuer", identity.IssuerID)
}
