package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// AddToken publishes a new analyst token and returns it. Only its digest is stored. A zero expiry means never.
func (o *Operator) AddToken(
	ctx context.Context, name string, grant chain.Grant, expiry time.Time,
) (token string, err error) {
	token = rand.Text()
	return token, o.editCatalog(ctx, func(next *chain.Catalog) error {
		if next.FindToken(name) != nil {
			return fmt.Errorf("token %q exists; to replace it, revoke it first", name)
		}
		if err := grant.CheckIDs(chain.NewIndex(next)); err != nil {
			return fmt.Errorf("token %q %w", name, err)
		}
		appendToken(next, token, chain.AnalystToken{Name: name, Grant: grant, Expires: expiry.UTC()})
		return nil
	})
}

func appendToken(next *chain.Catalog, token string, entry chain.AnalystToken) {
	entry.Digest, entry.Created = chain.HashToken(token), cell.GetDay(time.Now().UTC())
	next.AnalystTokens = append(next.AnalystTokens, entry)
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
	o.printLine("%s in the output directory now has the new token %q", bundle.AnalystTokenFile, chain.DirectoryTokenName)
	return o.directory.WriteBundles(bundle.ListAggregators(o.directory.Catalog))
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
		appendToken(next, replacement, chain.AnalystToken{Name: chain.DirectoryTokenName})
	}
	return nil
}

// ReportTokens lists the analyst tokens of the cluster's catalog or, if no aggregator responds, of the cached one.
func (o *Operator) ReportTokens(ctx context.Context) error {
	o.refreshCache(ctx)
	catalog := o.directory.Catalog
	states := map[bool]string{false: "active", true: "revoked"}
	table := tabwriter.NewWriter(o.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSTATE\tCREATED\tREGIONS\tSTORES\tEXPIRES")
	fmt.Fprintf(table, "%s\t%s\t-\t(all)\t-\tnever\n", chain.SharedTokenName, states[catalog.SharedTokenRevoked])
	for _, token := range catalog.AnalystTokens {
		state, regions, expiry := states[token.Revoked], cmp.Or(strings.Join(token.Regions, ", "), "-"), "never"
		if !token.Revoked && token.HasExpired(time.Now()) {
			state = "expired"
		}
		if token.IsWholeChain() {
			regions = "(all)"
		}
		if !token.Expires.IsZero() {
			expiry = token.Expires.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n",
			token.Name, state, token.Created, regions, cmp.Or(strings.Join(token.Stores, ", "), "-"), expiry)
	}
	return table.Flush()
}

// ParseExpiry returns the end of a lifetime such as 90d or 12h, the end of a UTC date, or an RFC 3339 time.
func ParseExpiry(text string, now time.Time) (time.Time, error) {
	var expiry time.Time
	dayText, hasDays := strings.CutSuffix(text, "d")
	if dayCount, err := strconv.ParseUint(dayText, 10, 16); hasDays && err == nil {
		expiry = now.UTC().AddDate(0, 0, int(dayCount))
	} else if lifetime, err := time.ParseDuration(text); err == nil {
		expiry = now.Add(lifetime)
	} else if date, err := time.Parse(time.DateOnly, text); err == nil {
		expiry = date.AddDate(0, 0, 1)
	} else if instant, err := time.Parse(time.RFC3339, text); err == nil {
		expiry = instant
	} else {
		return expiry, errors.New("expected a lifetime such as 90d or 12h, a date as YYYY-MM-DD, or an RFC 3339 time")
	}
	expiry = expiry.UTC().Truncate(time.Second)
	if !expiry.After(now) || expiry.Year() > 9999 {
		return expiry, fmt.Errorf("%s is not between now and the year 9999", expiry.Format(time.RFC3339))
	}
	return expiry, nil
}
