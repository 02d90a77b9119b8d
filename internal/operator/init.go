package operator

import (
	"context"
	"io"
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// CheckInit refuses a rerun of storesum init whose catalog format would cut off a node of the running chain: any later
// command, or a node with a new bundle, spreads that catalog. It leaves every other error to pki.Init, which also
// works without a running chain.
func CheckInit(ctx context.Context, chainFilePath, outputDirectory string) error {
	o, err := Open(outputDirectory, io.Discard)
	if err != nil {
		return nil
	}
	defer o.Close()
	_, next, err := o.compileFile(chainFilePath)
	if err != nil || !raisesFormat(o.directory.Catalog, next) {
		return nil
	}
	installed, _, err := o.fetchInstalledCatalog(ctx)
	if err != nil {
		return ctx.Err()
	}
	return o.checkReaders(ctx, installed, next)
}

func raisesFormat(previous, next *chain.Catalog) bool {
	return next.Format > previous.Format || slices.ContainsFunc(previous.Stores, func(store chain.Store) bool {
		return next.ForStore(store.Code).Format > previous.ForStore(store.Code).Format
	})
}
