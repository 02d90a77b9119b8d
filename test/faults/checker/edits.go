package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// additionCount bounds the added categories, and the added stores. More categories would leave cells undecided.
const additionCount = 2

// editCatalog applies an edit of the chain file during a round of faults, and waits until every node has it.
func (r *localRun) editCatalog(ctx context.Context) error {
	previous, err := readCatalog(r.cluster.BundleDirectory)
	if err != nil {
		return err
	}
	previousRevision := max(previous.Revision, r.revisionLog.getAckedRevision())
	// A repair, and an edit while a member is excluded, commit revisions that no output directory has.
	for _, member := range r.members {
		previousRevision = max(previousRevision, r.answerLog.getNewestRevision(member.ID))
	}
	kind, target := r.editStoresOrProducts()
	if err := writeChainFile(r.cluster.ChainPath, r.cluster.Chain); err != nil {
		return err
	}
	r.recordFault(kind, target)
	commandContext, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	commandResult, delay := make(chan error, 1), r.pickDuration(maxFaultDuration)
	go func() {
		sleepFor(ctx, delay)
		commandResult <- r.runClusterCommand(commandContext, []string{"cluster", "apply"}, nil)
	}()
	if err := errors.Join(r.runRound(ctx), <-commandResult); err != nil {
		return err
	}
	edited, err := readCatalog(r.cluster.BundleDirectory)
	if err != nil {
		return err
	}
	// A command that fails after its commit has saved no bundle. Its rerun commits another certificate for the store.
	addsStore := len(edited.Stores) > len(previous.Stores)
	if edited.Revision <= previousRevision || edited.Revision > previousRevision+1 && !addsStore {
		return fmt.Errorf("%s made revision %d of revision %d", kind, edited.Revision, previousRevision)
	}
	r.revisionLog.addCatalog("the output directory", edited)
	edited.Revision = previousRevision + 1 // Answers have the edit from this revision on.
	if addsStore {
		if err := r.startAddedStore(ctx, edited); err != nil {
			return err
		}
	}
	r.catalogs = append(r.catalogs, edited)
	if err := waitUntil(ctx, func() error { return r.requireRevision(edited.Revision) }); err != nil {
		return err
	}
	r.newestCatalog.Store(edited)
	return nil
}

// editStoresOrProducts makes the next edit of the cycle: move a category, add a store, add a category. With
// pages, a move of a store precedes each.
func (r *localRun) editStoresOrProducts() (kind, target string) {
	file, index := r.cluster.Chain, r.editCount
	r.editCount++
	department := file.Departments[r.random.IntN(len(file.Departments))].ID
	if r.options.HasPages {
		if index%2 == 0 {
			return "store_move", moveStore(file)
		}
		index /= 2
	}
	switch {
	case index%3 == 1 && index/3 < additionCount:
		day, _ := r.getLeadingHour()
		store := file.Stores[index/3+1]
		store.ID, store.Opened = fmt.Sprintf("S%d", len(file.Stores)+1), formatDay(day)
		file.Stores = append(file.Stores, store)
		return "store_addition", store.ID
	case index%3 == 2 && index/3 < additionCount:
		category := chainfile.FileCategory{ID: fmt.Sprintf("added-%d", index/3), Department: department}
		file.Categories = append(file.Categories, category)
		return "category_addition", category.ID
	}
	moved := &file.Categories[r.random.IntN(len(file.Categories))]
	oldIndex := slices.IndexFunc(file.Departments, func(entry chain.Named) bool { return entry.ID == moved.Department })
	moved.Department = file.Departments[(oldIndex+1)%len(file.Departments)].ID
	return "category_move", moved.ID
}

// startAddedStore starts the gateway and the till of the last store of edited, from its opened date.
func (r *localRun) startAddedStore(ctx context.Context, edited *catalog) error {
	index := len(edited.Stores) - 1
	store := edited.Stores[index]
	gateway, err := r.cluster.AddGateway(store.ID)
	if err == nil {
		err = addLocalSuffix(gateway)
	}
	if err != nil {
		return err
	}
	source, err := r.newTill(store, index, gateway.HTTPAddress)
	if err != nil {
		return err
	}
	source.gateway.clock = store.getTime(int(store.Opened), 0, 0)
	gateway.ExtraArguments = []string{"--manual-clock", source.gateway.clock.Format(time.RFC3339)}
	if err := gateway.Start(); err != nil {
		return err
	}
	r.addedTills = append(r.addedTills, source)
	r.startTill(ctx, source, nil, 0)
	return nil
}

// requireRevision returns nil once every aggregator has answered, and every reliable store has pushed, with revision.
func (r *localRun) requireRevision(revision uint64) error {
	for _, member := range r.members {
		if newest := r.answerLog.getNewestRevision(member.ID); newest < revision {
			return fmt.Errorf("%s last answered with chain revision %d, expected %d", member.ID, newest, revision)
		}
	}
	for _, source := range r.listAllTills() {
		newest := r.network.capture.getLatestSummary(source.store.ID).GetChainRevision()
		if newest < revision && !source.store.isUnreliable() {
			return fmt.Errorf("store %s last pushed chain revision %d, expected %d", source.store.ID, newest, revision)
		}
	}
	return nil
}
