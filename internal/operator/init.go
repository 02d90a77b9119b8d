package operator

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

// PrepareInit precedes a rerun of storesum init. Any later command, or a node with a new bundle, spreads that catalog.
// So if the chain runs, it refuses an edit that would cut off a node or reinterpret cells, and commits the marks of the
// removed stores. It leaves every other error to pki.Init, which also works without a running chain.
func PrepareInit(ctx context.Context, chainFilePath, outputDirectory string, isCutoffConfirmed bool) error {
	o, err := Open(outputDirectory, io.Discard)
	if err != nil {
		return nil
	}
	defer o.Close()
	o.IsCutoffConfirmed = isCutoffConfirmed
	_, next, err := o.compileFile(chainFilePath)
	if err != nil || !needsRunningChain(o.directory.Catalog, next) {
		return nil
	}
	installed, _, err := o.fetchInstalledCatalog(ctx)
	// The chain also runs if it refuses a new operator token. Each check below then takes its failure as doubt.
	if _, isRefused := errors.AsType[*client.Error](err); isRefused {
		installed = o.directory.Catalog
	} else if err != nil {
		return ctx.Err()
	}
	if err := errors.Join(o.checkReaders(ctx, installed, next), o.checkRecordedDays(ctx, installed, next)); err != nil {
		return err
	}
	o.markRemovedHistory(ctx, next, listChanges(installed, next))
	next.Revision = o.directory.Catalog.Revision + 1
	return o.directory.SaveCache(catalogfile.Content{Catalog: next})
}

// needsRunningChain reports whether next raises a format, removes a store or changes a calendar's past.
func needsRunningChain(previous, next *chain.Catalog) bool {
	return next.Format > previous.Format || slices.ContainsFunc(previous.Stores, func(store chain.Store) bool {
		edited := &next.Stores[store.Code]
		_, hasChangedDay := store.Calendar.FindChangedDay(edited.Calendar, 0, time.Now())
		return hasChangedDay || edited.Removed && !store.Removed ||
			next.ForStore(store.Code).Format > previous.ForStore(store.Code).Format
	})
}
