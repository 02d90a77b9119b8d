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
	batch, err := page.decodeBatch()
	if err != nil {
		return nil, err
	}
	page.bodyBytes = batch.BodyBytes
	return s.recorder.RecordPage(page.query, batch.Results, page.sent, page.received, page.isChecked), nil
}

// hasAnswer reports, during the window, whether decodePage will find an answer instead of a refusal.
func (page *receivedPage) hasAnswer() bool {
	if page.isUnchanged {
		return page.confirmed.hasAnswer()
	}
	if page.encoded == nil {
		return page.refusal == nil
	}
	_, err := page.decodeBatch()
	return err == nil
}

// decodeBatch fails for a reply that counts as a refusal. It does not change page.
func (page *receivedPage) decodeBatch() (*client.Batch, error) {
	batch, err := page.encoded.Decode()
	if err != nil {
		return nil, err
	}
	if queryError := cmp.Or(batch.Errors...); queryError != nil {
		return nil, queryError
	}
	if len(batch.Results) != len(page.query.Batch) {
		return nil, fmt.Errorf("got %d results, expected %d", len(batch.Results), len(page.query.Batch))
	}
	if count := batch.Results[0].Coverage.Unavailable.Count(); count > 0 {
		return nil, fmt.Errorf("%d stores are unavailable", count)
	}
	return batch, nil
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

// queriesPerPage is the mean of the mixes of pages.
const queriesPerPage = 6.5

// prefaultHeap touches the memory that the replies of a window will take, and leaves it to the next collection. On a
// virtual machine, page faults otherwise take a third of a request's CPU time.
func prefaultHeap(options *Options) {
	const bytesPerStore, chunkBytes, maxBytes = 3.5, 64 << 20, 12 << 30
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
