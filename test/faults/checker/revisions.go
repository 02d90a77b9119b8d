package checker

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"
)

// revisionContent is what Holder, an aggregator or an output directory, had under a chain revision.
type revisionContent struct {
	Holder   string
	SeenAt   time.Time
	Revision uint64
	Digest   uint64
	// Names has the value that each directoryCopy edits.
	Names [copyCount]string
}

// ackedEdit is a rename whose command has succeeded. Revision is the one that its output directory then had.
type ackedEdit struct {
	CopyIndex int
	Name      string
	Revision  uint64
}

// revisionLog records each distinct content of each revision, and the edits of the copies.
type revisionLog struct {
	mutex    sync.Mutex
	Contents []revisionContent
	Edits    []ackedEdit
}

func (l *revisionLog) addCatalog(holder string, seen *catalog) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.ContainsFunc(l.Contents, func(known revisionContent) bool { return known.Digest == seen.digest }) {
		names := [copyCount]string{seen.Stores[0].Name, seen.Products[seen.listCategories()[0]].Name}
		l.Contents = append(l.Contents, revisionContent{holder, time.Now(), seen.Revision, seen.digest, names})
	}
}

func (l *revisionLog) addEdit(edit ackedEdit) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.Edits = append(l.Edits, edit)
}

func (l *revisionLog) getAckedRevision() (revision uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, edit := range l.Edits {
		revision = max(revision, edit.Revision)
	}
	return revision
}

// runCatalogReader records an aggregator's catalog once for each step.
func (s *session) runCatalogReader(ctx context.Context, aggregator *endpoint) {
	for sleepFor(ctx, s.stepInterval) {
		seen, err := fetchCatalog(ctx, aggregator)
		if err == nil {
			s.report.addEvents("catalog_reads", 1)
			s.revisionLog.addCatalog(aggregator.id, seen)
		} else if !errors.Is(err, errUnknownOutcome) {
			s.report.addViolation(checkProtocol, "%v", err)
		}
	}
}

func fetchCatalog(ctx context.Context, aggregator *endpoint) (*catalog, error) {
	var content []byte
	if err := aggregator.sendRequest(ctx, http.MethodGet, "/v1/admin/catalog", nil, &content); err != nil {
		return nil, err
	}
	return decodeCatalog(content)
}

// checkRevisions requires one content for each revision, and each acknowledged edit in every later revision.
func (l *revisionLog) checkRevisions(report *Report) {
	report.addEvents("chain_revisions", len(l.Contents))
	contents := map[uint64]revisionContent{}
	for _, seen := range l.Contents {
		if other, exists := contents[seen.Revision]; exists {
			report.addViolation(checkCatalog, "one revision has two contents: %+v and %+v", other, seen)
		}
		contents[seen.Revision] = seen
		for _, edit := range l.Edits {
			if seen.Revision >= edit.Revision && seen.Names[edit.CopyIndex] < edit.Name {
				report.addViolation(checkCatalog, "%+v lacks the acknowledged edit %+v", seen, edit)
			}
		}
	}
}
