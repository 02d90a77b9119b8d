package changes

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

var errRevisionChanged = refusal.New(refusal.Unavailable, "the chain revision is changing; retry")

// shardRequest asks a replica for the changes of some stores of one shard.
type shardRequest struct {
	Revision uint64
	Shard    chain.ShardCode
	// Cut is the confirmed one, and Unavailable has the stores that a query would omit.
	Cut         cut.ID
	Unavailable model.StoreSet
	Time        coverage.ChainTime
	// FirstDay is the day from which a store without data has rows.
	FirstDay cell.Day
	// The replica starts no further store after TargetBytes or MaxDuration, and no further day after twice TargetBytes.
	TargetBytes int
	MaxDuration time.Duration
	Stores      []storeCursor
}

type shardResponse struct {
	// Stores replaces a prefix of the request's.
	Stores []storeCursor
	// FinishedCount is the number of them that have no further change.
	FinishedCount int
	// StoreDays holds the results of model.AppendStoreDay.
	StoreDays               []byte
	StoreDayCount, RowCount int
	Duration                time.Duration
}

// shardReader answers one shardRequest from one snapshot.
type shardReader struct {
	*shardRequest
	*revision
	tracker    *coverage.Tracker
	snapshot   *storage.ShardSnapshot
	statuses   []*coverage.Status // By shard, with only that of the snapshot.
	expiredEnd cell.Day
	response   shardResponse
	*readBuffers
}

// readBuffers are pooled, since their growth would be most of a page's garbage, and a collection delays queries.
type readBuffers struct {
	rows      rowBuilder
	storeDays []byte
}

var bufferPool = sync.Pool{New: func() any { return &readBuffers{} }}

// readLocalShard has the guarantees of a query, since it reads the cut of request.
func (s *Service) readLocalShard(
	ctx context.Context, reservation *budget.Reservation, current *revision, request *shardRequest,
) (*shardResponse, error) {
	owned, err := s.Cuts.AwaitOwnedCut(ctx, request.Shard, request.Cut)
	if err != nil {
		return nil, err
	}
	r := &shardReader{
		shardRequest: request, revision: current, tracker: current.trackers[request.Shard], snapshot: owned.Sums.Cells,
		statuses: make([]*coverage.Status, len(current.trackers)),
	}
	if s.Node.GetCatalog() != current.layout.Catalog || !current.layout.HasSameStores(request.Shard, r.snapshot) {
		return nil, errRevisionChanged
	}
	r.statuses[r.Shard] = r.tracker.GetStatus(r.Shard, owned.State)
	r.expiredEnd = r.findExpiredEnd()
	if err := s.runBulk(ctx, reservation, r.readStores); err != nil {
		return nil, err
	}
	return &r.response, nil
}

func (r *shardReader) readStores() error {
	start, response := time.Now(), &r.response
	r.readBuffers = bufferPool.Get().(*readBuffers)
	r.rows.catalog, r.storeDays = r.layout.Catalog, r.storeDays[:0]
	defer func() {
		response.StoreDays = slices.Clone(r.storeDays)
		bufferPool.Put(r.readBuffers)
	}()
	for _, store := range r.Stores {
		code, found := r.layout.Directory.GetStoreCode(store.ID)
		if !found || r.layout.StoreLayouts[code].Shard != r.Shard {
			return errRevisionChanged
		}
		isFinished, err := r.readStore(code, &store)
		response.Stores, response.Duration = append(response.Stores, store), time.Since(start)
		if err != nil || !isFinished {
			return err
		}
		response.FinishedCount++
		if len(r.storeDays) >= r.TargetBytes || response.Duration >= r.MaxDuration {
			break
		}
	}
	return nil
}

// stateInputs holds everything besides the catalog that a storeState depends on. A summary is immutable, and names one
// content of its store.
type stateInputs struct {
	store    coverage.StoreState
	time     coverage.ChainTime
	firstDay cell.Day
	// expiredEnd is that of the shard, and expiryCount that of its snapshot.
	expiredEnd  cell.Day
	expiryCount int
}

// cachedState lets a page skip an unchanged store without reading its days.
type cachedState struct {
	inputs stateInputs
	state  storeState
}

// readStore appends the changed days of one store, and advances its cursor past them.
func (r *shardReader) readStore(code chain.StoreCode, store *storeCursor) (isFinished bool, err error) {
	entry := &r.layout.StoreLayouts[code]
	store.IsUnavailable = r.Unavailable.Contains(code) || r.snapshot.IsDamaged(int(entry.IndexInShard))
	if store.IsUnavailable {
		first, end := max(r.FirstDay, entry.Opened), min(entry.GetDay(r.Time.GetLatest()), entry.Closed)+1
		r.appendPlaceholders(store.ID, first, store.addEarlierPlaceholders(first))
		r.appendPlaceholders(store.ID, store.addPlaceholders(first, end), end)
		return true, nil
	}
	inputs := stateInputs{
		r.statuses[r.Shard].State.GetStore(int(entry.IndexInShard)), r.Time, r.FirstDay,
		r.expiredEnd, r.snapshot.GetExpiryCount(),
	}
	if cached := r.states[code].Load(); cached != nil && cached.inputs == inputs && len(store.Segments) == 1 &&
		reflect.DeepEqual(&cached.state, &store.Segments[0].State) {
		return true, nil
	}
	h, err := r.readHistory(code, inputs.store.Summary)
	if err != nil {
		return false, err
	}
	r.states[code].Store(&cachedState{inputs, h.storeState})
	for index, day := range store.findChanges(h) {
		if index > 0 && len(r.storeDays) >= 2*r.TargetBytes {
			store.advanceTo(&h.storeState, day)
			return false, nil
		}
		if err := r.readStoreDay(code, h, day); err != nil {
			return false, err
		}
	}
	store.advanceTo(&h.storeState, endOfDays)
	return true, nil
}

// findExpiredEnd returns the end of the days that are past retention. Each replica expires a day at one of its own
// checkpoints, so the feed applies the merge policy of storage itself, and its rows do not depend on the replica.
func (r *shardReader) findExpiredEnd() (end cell.Day) {
	if retentionDays := cell.Day(r.layout.Catalog.HourlyRetentionDays); retentionDays > 0 {
		// A request for part of the chain has no median, so this is the shard's.
		median := coverage.NewChainTime(time.Unix(r.Time.Clock, 0), r.statuses).Median
		today := cell.GetDay(time.Unix(min(r.Time.Clock, median), 0).UTC())
		end = max(end, today-1-retentionDays)
	}
	return end
}

// readExpiry adds the store's days that have expired within the retention, as under an earlier and shorter one. Like
// a query, it ignores other stores, and keeps the hours of a day that was first sent after the retention rose.
func (r *shardReader) readExpiry(h *history, storeIndex int) error {
	h.ExpiredEnd = r.expiredEnd
	lastDay, found := r.snapshot.FindExpiredDay(min(r.expiredEnd, cell.MaxDay), cell.MaxDay)
	hasEarlierHours := false
	for _, day := range h.days {
		if !found || day.Day < r.expiredEnd || day.Day > lastDay || day.Digest == 0 {
			continue
		}
		switch isExpired, err := r.snapshot.IsExpired(storeIndex, day.Day); {
		case err != nil:
			return err
		case !isExpired:
			hasEarlierHours = true
		case hasEarlierHours:
			h.laterExpiredDays = append(h.laterExpiredDays, day.Day)
		default:
			h.ExpiredEnd = day.Day + 1
		}
	}
	return nil
}

// readHistory gives a store a row for each day from FirstDay to today within its dates, and for any other day with
// cells or a signal.
func (r *shardReader) readHistory(code chain.StoreCode, summary *wire.Summary) (h *history, err error) {
	entry := &r.layout.StoreLayouts[code]
	h = &history{hashCalendar: func(first, end cell.Day) uint64 { return r.hashCalendar(entry.Calendar, first, end) }}
	h.Epoch, h.Version, h.WriterHash = summary.GetEpoch(), summary.GetVersion(), uint32(summary.GetWriter())
	if summary != nil { // Otherwise the snapshot may hold cells that it must not show.
		h.days, err = r.snapshot.ListStoreDays(int(entry.IndexInShard))
		if err != nil {
			return nil, err
		}
		h.spanHash, err = r.snapshot.HashSpanCells(int(entry.IndexInShard))
		if err != nil {
			return nil, err
		}
	}
	if err := r.readExpiry(h, int(entry.IndexInShard)); err != nil {
		return nil, err
	}
	stored := cell.DayRange{First: cell.MaxDay}
	for _, day := range h.days {
		if day.Digest != 0 {
			stored = cell.DayRange{First: min(stored.First, day.Day), Last: day.Day}
		}
	}
	today := min(entry.GetDay(r.Time.GetLatest()), cell.MaxDay)
	days := cell.DayRange{First: min(r.FirstDay, stored.First), Last: max(today, stored.Last)}
	h.runs, err = r.listRuns(code, days)
	if err != nil {
		return nil, err
	}
	h.First, h.End = days.First, days.Last+1
	h.trimDays(min(entry.Opened, stored.First), max(entry.Closed, stored.Last)+1)
	h.WindowStart = max(0, h.End-openDayCount-cell.Day(r.layout.Catalog.CorrectionWindowDays))
	h.summarize()
	return h, nil
}

// trimDays drops the days before first and from end on, as far as they have none of storeFlags.
func (h *history) trimDays(first, end cell.Day) {
	for h.First < min(first, h.End) && findFlags(h.runs, h.First)&storeFlags == 0 {
		h.First++
	}
	for h.End > max(end, h.First) && findFlags(h.runs, h.End-1)&storeFlags == 0 {
		h.End--
	}
	if h.First >= h.End {
		h.First, h.End, h.runs = 0, 0, nil
		return
	}
	firstRun := run{h.First, findFlags(h.runs, h.First)}
	isOutside := func(r run) bool { return r.First <= h.First || r.First >= h.End }
	h.runs = slices.Insert(slices.DeleteFunc(h.runs, isOutside), 0, firstRun)
}

func (r *shardReader) readStoreDay(code chain.StoreCode, h *history, day cell.Day) (err error) {
	entry := &r.layout.StoreLayouts[code]
	target := model.StoreDay{
		Store: r.layout.Catalog.Stores[code].ID, Day: day.String(), Version: h.Version,
		IsDeleted: day < h.First || day >= h.End,
	}
	if !target.IsDeleted {
		setCoverage(&target, findFlags(h.runs, day))
		r.rows.cells = r.rows.cells[:0]
		if len(h.days) > 0 {
			r.rows.cells, err = r.snapshot.ReadBookedRows(r.rows.cells, int(entry.IndexInShard), day)
			if err != nil {
				return err
			}
		}
		if day < h.ExpiredEnd || slices.Contains(h.laterExpiredDays, day) {
			r.rows.cells, target.Signals = block.SumHours(r.rows.cells), append(target.Signals, model.SignalHoursExpired)
		}
		r.rows.addRows(&target, day, entry.Calendar)
	}
	r.appendStoreDay(&target)
	return nil
}

// appendPlaceholders appends the days from first to end, exclusive, of an unavailable store.
func (r *shardReader) appendPlaceholders(storeID string, first, end cell.Day) {
	for day := first; day < end; day++ {
		placeholder := model.StoreDay{Store: storeID, Day: day.String()}
		setCoverage(&placeholder, flagPartial|flagInexact|flagUnavailable)
		r.appendStoreDay(&placeholder)
	}
}

func (r *shardReader) appendStoreDay(day *model.StoreDay) {
	r.storeDays = model.AppendStoreDay(r.storeDays, day)
	r.response.StoreDayCount++
	r.response.RowCount += day.CountRows()
}
