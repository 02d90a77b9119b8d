package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

// AddToken publishes a new analyst token and returns it. Only its digest is stored.
func (o *Operator) AddToken(ctx context.Context, name string, regions []string) (token string, err error) {
	token = rand.Text()
	return token, o.editCatalog(ctx, func(next *chain.Catalog) error {
		if next.FindToken(name) != nil {
			return fmt.Errorf("token %q exists; to replace it, revoke it first", name)
		}
		appendToken(next, name, token, regions)
		return nil
	})
}

func appendToken(next *chain.Catalog, name, token string, regions []string) {
	next.AnalystTokens = append(next.AnalystTokens, chain.AnalystToken{
		Name: name, Digest: chain.HashToken(token), Regions: regions, Created: cell.GetDay(time.Now().UTC()),
	})
}

// RevokeToken revokes the token with name. If that is the output directory's, it gives the directory a new one, which
// keeps the client commands working.
func (o *Operator) RevokeToken(ctx context.Context, name string) error {
	replacement := rand.Text()
	err := o.editCatalog(ctx, func(next *chain.Catalog) error { return o.revokeToken(next, name, replacement) })
	if err != nil {
		return err
	}
	token := o.directory.Catalog.FindToken(chain.DirectoryTokenName)
	if token == nil || token.Digest != chain.HashToken(replacement) {
		return nil
	}
	if err := o.directory.SaveAnalystToken(replacement); err != nil {
		return err
	}
	o.printLine("%s in the output directory now has the new token %q", pki.AnalystTokenFile, chain.DirectoryTokenName)
	return o.directory.WriteBundles(pki.ListAggregators(o.directory.Catalog))
}

func (o *Operator) revokeToken(next *chain.Catalog, name, replacement string) error {
	hasName := func(token chain.AnalystToken) bool { return token.Name == name }
	if name == chain.SharedTokenName {
		next.SharedTokenRevoked = true
	} else if token := next.FindToken(name); token != nil {
		token.Revoked = true
	} else if !slices.ContainsFunc(next.AnalystTokens, hasName) {
		return fmt.Errorf("the chain has no analyst token %q; see storesum cluster list-tokens", name)
	}
	isDirectoryToken := func(token chain.AnalystToken) bool {
		return !token.Revoked && token.Digest == chain.HashToken(o.directory.AnalystToken)
	}
	// Another copy of the directory may hold the active token, which the revocation of a third one must leave alone.
	if next.SharedTokenRevoked && !slices.ContainsFunc(next.AnalystTokens, isDirectoryToken) &&
		(name == chain.SharedTokenName || next.FindToken(chain.DirectoryTokenName) == nil) {
		if token := next.FindToken(chain.DirectoryTokenName); token != nil {
			token.Revoked = true
		}
		appendToken(next, chain.DirectoryTokenName, replacement, nil)
	}
	return nil
}

// ReportTokens lists the analyst tokens of the cluster's catalog or, if no aggregator responds, of the cached one.
func (o *Operator) ReportTokens(ctx context.Context) error {
	o.refreshCache(ctx)
	catalog := o.directory.Catalog
	states := map[bool]string{false: "active", true: "revoked"}
	table := tabwriter.NewWriter(o.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSTATE\tCREATED\tREGIONS")
	fmt.Fprintf(table, "%s\t%s\t-\t(all)\n", chain.SharedTokenName, states[catalog.SharedTokenRevoked])
	for _, token := range catalog.AnalystTokens {
		regions := cmp.Or(strings.Join(token.Regions, ", "), "(all)")
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", token.Name, states[token.Revoked], token.Created, regions)
	}
	return table.Flush()
}
