package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/operator"
)

func init() {
	var grant chain.Grant
	var expiry time.Time
	addToken := addClusterCommand("add-token NAME", "Create an analyst token, and print it once", cobra.ExactArgs(1),
		func(ctx context.Context, o *operator.Operator, names []string) error {
			token, err := o.AddToken(ctx, names[0], grant, expiry)
			if err != nil {
				return err
			}
			_, err = fmt.Println(token)
			return err
		})
	addToken.SetOut(os.Stderr) // Standard output has only the token.
	// StringSliceVar would read an empty value as no limit.
	addToken.Flags().StringArrayVar(&grant.Regions, "region", nil, "limit the token to this region id (repeatable)")
	addToken.Flags().StringArrayVar(&grant.Stores, "store", nil,
		"limit the token to this store id, in addition to any --region (repeatable)")
	addToken.Flags().Func("expires", "the token's lifetime (90d, 12h), last UTC date, or end as an RFC 3339 `time`",
		func(text string) (err error) {
			expiry, err = operator.ParseExpiry(text, time.Now())
			return err
		})

	addClusterCommand("revoke-token NAME", `Revoke an analyst token; "shared" is the one from storesum init`,
		cobra.ExactArgs(1), func(ctx context.Context, o *operator.Operator, names []string) error {
			return o.RevokeToken(ctx, names[0])
		})
	addClusterCommand("revoke-user NAME", "End the current sessions and access tokens of a user of the identity provider",
		cobra.ExactArgs(1), func(ctx context.Context, o *operator.Operator, names []string) error {
			return o.RevokeUser(ctx, names[0])
		})
	addClusterCommand("list-tokens", "List the analyst tokens", cobra.NoArgs,
		func(ctx context.Context, o *operator.Operator, _ []string) error { return o.ReportTokens(ctx) })
}
