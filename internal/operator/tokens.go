package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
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
	next, err := o.cloneTokenCatalog(ctx)
	if err != nil {
		return "", err
	}
	if next.FindToken(name) != nil {
		return "", fmt.Errorf("token %q exists; to replace it, revoke it first", name)
	}
	token = appendToken(next, name, regions)
	return token, o.publishCatalog(ctx, next)
}

func appendToken(next *chain.Catalog, name string, regions []string) (token string) {
	token = rand.Text()
	next.AnalystTokens = append(next.AnalystTokens, chain.AnalystToken{
		Name: name, Digest: chain.HashToken(token), Regions: regions, Created: cell.GetDay(time.Now().UTC()),
	})
	return token
}

// RevokeToken revokes the token with name. If that is the output directory's, it gives the directory a new one, which
// keeps the client commands working. It publishes an earlier revocation again.
func (o *Operator) RevokeToken(ctx context.Context, name string) error {
	next, err := o.cloneTokenCatalog(ctx)
	if err != nil {
		return err
	}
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
	if next.SharedTokenRevoked && !slices.ContainsFunc(next.AnalystTokens, isDirectoryToken) {
		if err := o.replaceDirectoryToken(next); err != nil {
			return err
		}
	}
	return o.publishCatalog(ctx, next)
}

func (o *Operator) replaceDirectoryToken(next *chain.Catalog) error {
	if token := next.FindToken(chain.DirectoryTokenName); token != nil {
		token.Revoked = true
	}
	if err := o.directory.SaveAnalystToken(appendToken(next, chain.DirectoryTokenName, nil)); err != nil {
		return err
	}
	o.printLine("%s in the output directory now has the new token %q", pki.AnalystTokenFile, chain.DirectoryTokenName)
	return nil
}

// cloneTokenCatalog returns a clone of the committed catalog, if the cluster can take a change to its tokens.
func (o *Operator) cloneTokenCatalog(ctx context.Context) (*chain.Catalog, error) {
	if o.directory.Catalog.Format < chain.BaseCatalogFormat {
		return nil, errors.New("named tokens need catalog format 2: upgrade every node, then run storesum cluster apply")
	}
	_, err := o.checkCluster(ctx)
	return o.directory.Catalog.Clone(), err
}

// ReportTokens lists the analyst tokens of the committed catalog.
func (o *Operator) ReportTokens() error {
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
