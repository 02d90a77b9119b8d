package stormbench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// directoryRefreshInterval bounds the time for which replies repeat the store ids after an edit of the catalog.
const directoryRefreshInterval = time.Second

// receivedPage is a page's reply. It is decoded after the window, since that takes several times the CPU time of the
// request.
type receivedPage struct {
	query          *workload.Query
	sent, received time.Time
	isChecked      bool
	entityTag      string
	// confirmed is the page that a 304 repeats, or nil.
	confirmed *receivedPage
	reply

	// decodePage replaces encoded with answer or refusal.
	encoded *client.EncodedBatch
	answer  *check.Answer
	refusal error
}

// refreshDirectories makes both clients learn the store ids, which they cannot from a reply that they do not decode.
func (s *sender) refreshDirectories(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, analyst := range []*client.Analyst{s.analyst, s.newAnalyst} {
		if _, err := analyst.QueryBatch(ctx, s.directoryQuery, nil); err != nil {
			return fmt.Errorf("read the store ids: %w", err)
		}
	}
	return nil
}

// learnVersionLists gives analyst, and not newAnalyst, each aggregator's current version list, which its later requests
// name. The client takes idle nodes in turn, so a few rounds reach all of them.
func (d *Driver) learnVersionLists(ctx context.Context) error {
	const roundCount = 4
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	chainQuery := []client.Query{d.Model.BuildReferenceQuery(workload.Probe, 0).Query}
	for range roundCount * len(d.Model.Catalog.Aggregators) {
		if _, err := d.sender.analyst.QueryBatch(ctx, chainQuery, nil); err != nil && !isOverloaded(err) {
			return fmt.Errorf("read the version lists: %w", err)
		}
	}
	return nil
}

func (s *sender) fetchPage(ctx context.Context, query *workload.Query, isChecked bool) (_ *receivedPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	analyst, last := s.analyst, &receivedPage{}
	if value, found := s.lastPages.Load(query); found {
		last = value.(*receivedPage)
	} else if query.IsFromNewClient {
		analyst = s.newAnalyst
	}
	page := &receivedPage{query: query, isChecked: isChecked, sent: time.Now()}
	page.encoded, err = analyst.FetchBatch(ctx, query.Batch, last.entityTag)
	if err != nil {
		return nil, err
	}
	page.received, page.entityTag = time.Now(), page.encoded.EntityTag
	page.serverTiming, page.isUnchanged = page.encoded.Timing, page.encoded.IsUnchanged
	if page.isUnchanged {
		page.confirmed = last
	} else if query.IsPolled {
		s.lastPages.Store(query, page)
	}
	return page, nil
}

// decodePage keeps the answer of page for the check. page.confirmed must have been decoded.
func (s *sender) decodePage(page *receivedPage) {
	page.answer, page.refusal = s.buildPageAnswer(page)
	page.encoded = nil
	if page.refusal == nil {
		s.addAnswer(page.answer, page.isChecked && !page.isUnchanged)
	}
}

func (s *sender) buildPageAnswer(page *receivedPage) (*check.Answer, error) {
	if page.isUnchanged {
		if page.confirmed.refusal != nil {
			return nil, page.confirmed.refusal
		}
		// A 304 repeats the previous versions, so the check of monotonic versions finds one that is out of date.
		versions := page.confirmed.answer.Versions
		return &check.Answer{Query: page.query, Sent: page.sent, Received: page.received, Versions: versions}, nil
	}
	batch, err := page.encoded.Decode()
	if err != nil {
		return nil, err
	}
	page.bodyBytes = batch.BodyBytes
	if queryError := cmp.Or(batch.Errors...); queryError != nil {
		return nil, queryError
	}
	if len(batch.Results) != len(page.query.Batch) {
		return nil, fmt.Errorf("got %d results, expected %d", len(batch.Results), len(page.query.Batch))
	}
	if count := batch.Results[0].Coverage.Unavailable.Count(); count > 0 {
		return nil, fmt.Errorf("%d stores are unavailable", count)
	}
	return s.recorder.RecordPage(page.query, batch.Results, page.sent, page.received, page.isChecked), nil
}

// decodeSamples completes the samples of pages. No query may be in flight.
func (s *sender) decodeSamples() {
	for _, isUnchanged := range []bool{false, true} {
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for index := range s.samples {
			timing := &s.samples[index]
			if timing.page == nil || timing.page.isUnchanged != isUnchanged {
				continue
			}
			workers.Go(func() error {
				s.decodePage(timing.page)
				if timing.page.refusal != nil {
					timing.setRefusal(timing.page.refusal, timing.latency)
				}
				timing.reply, timing.page = timing.page.reply, nil
				return nil
			})
		}
		_ = workers.Wait() // No worker returns an error.
	}
}

// prefaultHeap touches the memory that the replies of a window will take, and leaves it to the next collection. On a
// virtual machine, page faults otherwise take a third of a request's CPU time.
func prefaultHeap(options *Options) {
	const queriesPerPage, bytesPerStore, chunkBytes, maxBytes = 6.5, 3.5, 64 << 20, 12 << 30
	if options.Mix == workload.QueryMix || options.Mix == workload.ManagerMix || scenarios[options.Scenario].hasViewers {
		return // Most of their replies are not kept.
	}
	pageCount := options.Rate / queriesPerPage * (options.WarmUp + options.Window).Seconds()
	chunks := make([][]byte, int(min(pageCount*bytesPerStore*float64(options.Stores), maxBytes)/chunkBytes))
	var workers sync.WaitGroup
	for index := range chunks {
		workers.Go(func() {
			chunks[index] = make([]byte, chunkBytes)
			for offset := 0; offset < chunkBytes; offset += os.Getpagesize() {
				chunks[index][offset] = 1
			}
		})
	}
	workers.Wait()
}
