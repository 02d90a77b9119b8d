package operator

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

// DefaultTokenDays is how long an unused enrolment token stays valid.
const DefaultTokenDays = 7

// Revoke makes the aggregators refuse every certificate and enrolment token issued so far to nodes, and each renewal
// of them. Renew or InviteStores readmits a node.
func (o *Operator) Revoke(ctx context.Context, nodes []pki.Node) error {
	return o.revokeNodes(ctx, nodes, true)
}

// revokeNodes also retires the stores among nodes, if shouldRetire is set.
func (o *Operator) revokeNodes(ctx context.Context, nodes []pki.Node, shouldRetire bool) error {
	err := o.editCatalog(ctx, func(next *chain.Catalog) error {
		storeCodes := chain.NewIndex(next).Stores
		for _, node := range nodes {
			code, isStore := storeCodes[node.ID]
			isStore = isStore && !node.IsAggregator
			if len(o.directory.ListSerials(node)) == 0 && !isStore {
				return fmt.Errorf("the chain has no %s", node)
			} else if isStore && shouldRetire {
				retireStore(next, &next.Stores[code])
			}
			revokeSerials(next, o.directory.ListSerials(node)...)
		}
		return o.revokeReportedSerials(ctx, next, nodes)
	})
	if err != nil {
		return err
	}
	for _, node := range nodes {
		o.printLine("revoked every certificate of %s", node)
	}
	return nil
}

// revokeReportedSerials covers a store's certificate whose record a central loss has taken, and that would otherwise
// renew itself for ever.
func (o *Operator) revokeReportedSerials(ctx context.Context, next *chain.Catalog, nodes []pki.Node) error {
	list, _ := o.listStores(ctx) // The recorded certificates are revoked in any case.
	isReported, storeCodes := map[pki.Node]bool{}, chain.NewIndex(next).Stores
	for _, store := range list.Stores {
		// A known serial is this store's, and revoked already, or another node's that a stolen issuer has named.
		node, serial := pki.Node{ID: store.Store}, store.Certificate.Serial
		if serial != "" && slices.Contains(nodes, node) && !o.directory.HasIssued(serial) {
			isReported[node] = true
			if code, isListed := storeCodes[node.ID]; isListed && !slices.Contains(next.RevokedSerials, serial) {
				renewRetirement(next, &next.Stores[code])
			}
			revokeSerials(next, serial)
		}
	}
	for _, node := range nodes {
		if !isReported[node] && len(o.directory.ListSerials(node)) == 0 {
			return fmt.Errorf("the record of the certificates of %s was lost; revoke it once its gateway has connected", node)
		}
	}
	return nil
}

// publishCertificates lists the certificates that this output directory has issued in the cluster's catalog. Issuing
// must work while no aggregator does, so a failure is only a warning.
func (o *Operator) publishCertificates(ctx context.Context) {
	silent := *o
	silent.output = io.Discard // Scripts read the enrolment tokens from the output.
	err := silent.commitEdit(ctx, func(*record, *chain.Catalog) ([]pki.Node, error) { return nil, nil })
	if err != nil {
		fmt.Fprintf(o.Warnings, "warning: only this copy of the output directory can revoke the new certificates, "+
			"until it runs storesum cluster apply: %v\n", err)
	}
}

// Renew writes a new certificate and key to the bundle of each of nodes. It needs no node, so it also works for
// one whose certificate has expired. Earlier certificates stay valid until they expire.
func (o *Operator) Renew(ctx context.Context, nodes []pki.Node) error {
	o.refreshCache(ctx)
	var paths []string
	for _, node := range nodes {
		paths = append(paths, filepath.Join(o.directory.GetBundlePath(node), bundle.CertificateFile))
		if o.directory.HasIssuer(node) {
			paths = append(paths, filepath.Join(o.directory.GetBundlePath(node), bundle.IssuerFile))
		}
	}
	if err := o.directory.ReissueBundles(nodes, time.Now()); err != nil {
		return err
	}
	o.publishCertificates(ctx)
	o.printLine("%s", strings.Join(paths, "\n"))
	o.printLine("renewed %d certificates; copy each file above into its node's bundle (no restart is needed)", len(nodes))
	return nil
}

// RenewExpiring renews every unrevoked certificate that expires before deadline or is missing from its bundle. For a
// store that has enrolled or renewed by itself, the certificate that it reported counts, and the bundle's is
// renewed without a message. For an aggregator both count, because the last renewal may never have been copied
// to it.
func (o *Operator) RenewExpiring(ctx context.Context, deadline time.Time) error {
	o.refreshCache(ctx)
	list, err := o.listStores(ctx)
	if err != nil {
		o.printLine("cannot tell which stores have renewed by themselves: %v", err)
	}
	reportedExpiries := map[pki.Node]time.Time{}
	for _, store := range list.Stores {
		if store.Certificate.Issuer != "" {
			reportedExpiries[pki.Node{ID: store.Store}] = store.Certificate.Expiry
		}
	}
	isRevoked, expiringIDs := o.directory.ListRevokedNodes(), o.listExpiringAggregators(ctx, deadline)
	var nodes, spareNodes []pki.Node
	for _, node := range bundle.ListNodes(o.directory.Catalog) {
		bundleExpiry, _ := o.directory.ReadCertificateExpiry(node) // An unreadable certificate has the zero time.
		expiry, isReported := reportedExpiries[node]
		if !isReported {
			expiry = bundleExpiry
		}
		switch {
		case isRevoked[node]:
		case expiry.Before(deadline) || node.IsAggregator && slices.Contains(expiringIDs, node.ID):
			nodes = append(nodes, node)
		case bundleExpiry.Before(deadline) && !bundleExpiry.IsZero(): // The store does not use it, but may get a copy.
			spareNodes = append(spareNodes, node)
		}
	}
	if err := o.directory.ReissueBundles(spareNodes, time.Now()); err != nil {
		return err
	}
	if len(nodes) == 0 {
		if len(spareNodes) > 0 {
			o.publishCertificates(ctx)
		}
		o.printLine("no certificate expires before %s", deadline.Format(time.DateOnly))
		return nil
	}
	return o.Renew(ctx, nodes)
}

// listExpiringAggregators returns those that respond, and whose certificate in use expires before deadline.
func (o *Operator) listExpiringAggregators(ctx context.Context, deadline time.Time) []string {
	ids, _, _ := callAll(ctx, o.directory.Catalog.Aggregators, func(aggregator chain.Aggregator) error {
		var status struct {
			Expiry time.Time `json:"certificate_expiry"`
		}
		err := o.cluster.callEndpoint(ctx, aggregator, http.MethodGet, statusPath, nil, &status)
		if invalid, found := errors.AsType[x509.CertificateInvalidError](err); found && invalid.Reason == x509.Expired {
			return nil
		}
		if err == nil && (status.Expiry.IsZero() || !status.Expiry.Before(deadline)) {
			return errors.New("its certificate does not expire before the deadline")
		}
		return err
	})
	return ids
}

// InviteStores reports a line with the id and a new enrolment token for each of storeIDs or, if that is empty, for each
// unrevoked store in the chain file. It needs no node.
func (o *Operator) InviteStores(ctx context.Context, storeIDs []string, expiry time.Time) error {
	o.refreshCache(ctx)
	if len(storeIDs) == 0 {
		isRevoked := o.directory.ListRevokedNodes()
		for _, store := range o.directory.Catalog.Stores {
			if !store.Removed && !store.IsMissing && !isRevoked[pki.Node{ID: store.ID}] {
				storeIDs = append(storeIDs, store.ID)
			}
		}
	}
	tokens, err := o.directory.CreateEnrolmentTokens(storeIDs, expiry)
	if err != nil {
		return err
	}
	o.publishCertificates(ctx)
	for index, id := range storeIDs {
		o.printLine("%s\t%s", id, tokens[index])
	}
	return nil
}

// UpgradeAuthority gives a chain from the first release a root under which aggregators can issue store certificates.
func (o *Operator) UpgradeAuthority() error {
	if err := o.directory.UpgradeAuthority(); err != nil {
		return err
	}
	o.printLine(`ca.pem now permits enrolment and self-renewal, and every existing certificate stays valid. In this order:
  1. Copy each aggregator's bundle again, and restart the aggregators one at a time.
  2. Give the new ca.pem to a store's tills. With the old one they will refuse its gateway.
  3. Put it in that gateway's bundle, make the bundle writable, and restart the gateway.`)
	return nil
}
