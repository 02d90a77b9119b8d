package checker

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	historyFormat   = 4
	historyFileName = "history.json.gz"
	reportFileName  = "report.txt"
)

// History is what the tills, the analysts and the gateways sent and received in one run.
type History struct {
	Format int
	// Catalogs has the first catalog, and the one after each edit of its stores or products.
	Catalogs  []*catalog
	Stores    []storeRecord // Aligned with the stores of the last catalog.
	Answers   []*answer
	Revisions *revisionLog
}

// storeRecord is the part of a History that concerns one store.
type storeRecord struct {
	Batches       []*batch
	TotalsReplies []totalsReply
	CellsReplies  []cellsReply
	// Versions above LastUnforcedVersion may hold a forced release.
	LastUnforcedVersion uint64
	Pushes              []push
	Acks                []observation
	Resolutions         []resolution
	Causes              []cause
	// ShutDays are the closure days on which the store did not trade.
	ShutDays []int
	Doubts   []*doubt `json:",omitempty"`
}

// resolution is a request that may end gaps: the control totals of a day, or a clearing.
type resolution struct {
	From, To   int
	IsClearing bool
	SentAt     time.Time
}

// push is an encoded delta that left a store.
type push struct {
	Delta  []byte
	SeenAt time.Time
	// RestoredVersion is 0 unless the delta starts before a central version that a restore has adopted. Such a delta is
	// complete only from that version on, because the earlier versions were written by another disk.
	RestoredVersion uint64
	// In a store with lanes, IsDiverged marks a delta that a replica could not join. BaseDigest, unless nil, is that of
	// the replica's state, whose differing days the delta replaces.
	IsDiverged bool    `json:",omitempty"`
	BaseDigest *uint64 `json:",omitempty"`
}

// observation says that Node reported a store's Version no later than Time.
type observation struct {
	Node    string
	Version uint64
	Time    time.Time
}

// findCatalog returns the stores and products of a chain revision.
func (h *History) findCatalog(revision uint64) (found *catalog) {
	found = h.Catalogs[0]
	for _, edited := range h.Catalogs {
		if edited.Revision <= revision {
			found = edited
		}
	}
	return found
}

// Check compares the history with the promises, and adds the findings to report. It does not modify the history.
func (h *History) Check(report *Report) {
	h.Revisions.checkRevisions(report)
	var models []*storeModel
	lastCatalog := h.Catalogs[len(h.Catalogs)-1]
	for index, store := range lastCatalog.Stores {
		model := newStoreModel(report, lastCatalog, store, h.Stores[index])
		observations := listObservations(store.ID, h.Answers)
		reportedStates := model.listReportedStates(observations)
		if !store.isUnreliable() {
			model.checkGatewayReplies()
			model.checkReleases()
			model.checkSilence()
		} else {
			model.matchWholeDays()
			model.checkRefundsBySaleDate(reportedStates)
		}
		if store.hasDoubts() {
			model.checkDoubts(reportedStates)
			model.checkDecreases(reportedStates)
		}
		model.checkGapTransitions(reportedStates)
		for _, state := range reportedStates {
			model.checkRequiredDays(state)
		}
		model.checkCaveats()
		model.checkRunningTotals()
		models = append(models, model)
		checkOrder(report, checkMonotonic, store.ID, observations, h.Answers)
		checkOrder(report, checkAckDurable, store.ID, model.Acks, h.Answers)
		report.addEvents("acks", len(model.Acks))
	}
	var group sync.WaitGroup
	for answers := range slices.Chunk(h.Answers, len(h.Answers)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() {
			for _, source := range answers {
				checkAnswerContent(report, h.findCatalog(source.ChainRevision), models, source)
			}
		})
	}
	group.Wait()
	report.addEvents("answers", len(h.Answers))
}

// saveIfFailed writes the history and the report of a failed run into directory.
func (h *History) saveIfFailed(directory string, report *Report) error {
	if report.HasPassed() {
		return nil
	}
	reportErr := os.WriteFile(filepath.Join(directory, reportFileName), fmt.Appendln(nil, report), 0o600)
	return errors.Join(reportErr, h.writeFile(filepath.Join(directory, historyFileName)))
}

func (h *History) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(h), compressor.Close(), file.Close())
}

// ReadHistory reads the history that a failed run has saved.
func ReadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var history History
	if err := json.NewDecoder(decompressor).Decode(&history); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if history.Format != historyFormat {
		return nil, fmt.Errorf("%s has format %d, expected %d", path, history.Format, historyFormat)
	}
	for _, chain := range history.Catalogs {
		err = errors.Join(err, chain.prepareStores())
	}
	return &history, err
}
