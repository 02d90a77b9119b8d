package cohort

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sourcegraph/conc"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// minRepeatDelay limits the rate of the loads that declined reads ask for.
	minRepeatDelay = 10 * time.Millisecond
	// After a load that failed, or whose sums did not last for maxLoadDelay, the time until the next doubles up to that.
	// An import can invalidate one load after another.
	maxLoadDelay = time.Minute
	// A load that can wait starts after stormGap without a frame, or after maxLoadDelay.
	stormGap = 2 * time.Second
	// unreachableTimeout is how long a node without sums counts as starting while some replica group cannot be reached.
	unreachableTimeout = 5 * time.Second
	// maxClockLead is how far a reader's time can be ahead of a sealer's, before the frames lack the reader's days.
	maxClockLead = 2 * time.Hour
	// maxChangedBytes is the size of a generation's changes from which a new one is loaded.
	maxChangedBytes = 512 << 20
)

// The indexes of Part.views.
const (
	servingSlot = iota
	// incomingSlot has a loaded generation that follows the frames, and still lacks its layers.
	incomingSlot
)

// Options holds what a Part needs of its node. No function may block.
type Options struct {
	GetLayout func() *layout.Layout
	// GetTime returns the chain's time, and GetToday its business date at a time.
	GetTime  func() time.Time
	GetToday func(time.Time) cell.Day
	// HasShardSums reports whether the node has built and prepared the sums of its own shards.
	HasShardSums func() bool
	Logger       *slog.Logger
}

// Part implements reader.Part. Pin returns a *View.
type Part struct {
	options Options
	views   [incomingSlot + 1]atomic.Pointer[View]
	// isLoading is set while the node lacks sums, and expects to get them soon.
	isLoading    atomic.Bool
	isIncomplete chan struct{} // See generation.
	catalogs     recentCatalogs
	// frameTime is when the last frame arrived, in Unix nanoseconds.
	frameTime atomic.Int64
	// lifetime is the context of Maintain, once that has been called.
	lifetime atomic.Pointer[context.Context]
	// builds holds a *build by its shape and shards.
	builds sync.Map
	// recentTime is nil unless Maintain is running. Reading the chain's time for each frame would cost 0.2 ms.
	recentTime atomic.Pointer[chainTime]

	// mutex orders the changes of views, and guards the fields below.
	mutex sync.Mutex
	// cuts holds, by shard, that of the last frame.
	cuts []cut.ID
	// recorded has the frames that a load in progress has yet to follow, while isRecording.
	recorded    []frame
	isRecording bool
}

type chainTime struct {
	now int64 // In Unix seconds.
	// latestToday is that of a node whose time is maxClockLead ahead.
	today, latestToday cell.Day
}

func (p *Part) readTime() chainTime {
	now := p.options.GetTime()
	return chainTime{now.Unix(), p.options.GetToday(now), p.options.GetToday(now.Add(maxClockLead))}
}

func (p *Part) getTime() chainTime {
	if recent := p.recentTime.Load(); recent != nil {
		return *recent
	}
	return p.readTime()
}

// New returns a Part without sums.
func New(options Options) *Part {
	p := &Part{options: options, isIncomplete: make(chan struct{}, 1)}
	p.isLoading.Store(true)
	return p
}

// StageChanges implements reader.Part.
func (p *Part) StageChanges(shard chain.ShardCode, encoded []byte) (staged any, byteCount int, _ error) {
	s, byteCount, err := decodeSection(shard, encoded)
	if err != nil {
		return nil, 0, err
	}
	s.catalog = p.getCatalog()
	s.catalog.listCohorts() // ApplyChanges may need them.
	return s, byteCount, nil
}

// ApplyChanges implements reader.Part.
func (p *Part) ApplyChanges(shard chain.ShardCode, base, next cut.ID, staged any) {
	f := frame{shard: shard, base: base, next: next}
	f.section, _ = staged.(*section)
	p.frameTime.Store(time.Now().UnixNano())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cuts = append(p.cuts, make([]cut.ID, max(0, int(shard)+1-len(p.cuts)))...)
	p.cuts[shard] = next
	if p.isRecording {
		p.recorded = append(p.recorded, f)
	}
	for slot := range p.views {
		if v := p.views[slot].Load(); v != nil {
			p.views[slot].Store(v.copyAfterFrame(f))
		}
	}
}

// Pin implements reader.Part.
func (p *Part) Pin() any {
	if v := p.views[servingSlot].Load(); v != nil {
		return v
	}
	return nil
}

// Unpin implements reader.Part.
func (p *Part) Unpin(any) {}

// IsLoaded implements reader.Part.
func (p *Part) IsLoaded() bool { return !p.isLoading.Load() }

func (p *Part) listCuts() []cut.ID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.cuts)
}

// startRecording returns the cuts that the recorded frames follow.
func (p *Part) startRecording() []cut.ID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRecording, p.recorded = true, nil
	return slices.Clone(p.cuts)
}

// followRecordedFrames makes the successor of v the incoming view, unless that lacks one of the node's cuts. It skips a
// shard's frames before the cut of v, and holds the mutex only once no frame is left.
func (p *Part) followRecordedFrames(v *View) (isCurrent bool) {
	for {
		p.mutex.Lock()
		frames := p.recorded
		if len(frames) == 0 {
			break
		}
		p.recorded = nil
		p.mutex.Unlock()
		for _, f := range frames {
			if v.getStamp(f.shard) != nil && v.cuts[f.shard] == f.base {
				v = v.copyAfterFrame(f)
			}
		}
	}
	defer p.mutex.Unlock()
	for shard, s := range v.stamps {
		if s != nil && v.cuts[shard] != p.cuts[shard] {
			return false
		}
	}
	p.isRecording = false
	p.views[incomingSlot].Store(v)
	return true
}

// endLoad makes the incoming view the serving one, or drops it.
func (p *Part) endLoad(isServing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRecording, p.recorded = false, nil
	if v := p.views[incomingSlot].Swap(nil); isServing {
		p.views[servingSlot].Store(v)
		p.isLoading.Store(false)
	}
}

// editView replaces the view in slot with an edited copy.
func (p *Part) editView(slot int, edit func(*View)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next := *p.views[slot].Load()
	edit(&next)
	p.views[slot].Store(&next)
}

// Refresh does at once all that Maintain would do soon, and must not run beside it.
func (p *Part) Refresh(ctx context.Context, owners reader.Owners) (LoadSource, error) {
	c, l := p.getCatalog(), loader{Part: p}
	today := p.getTime().today
	err := p.completeView(ctx, owners, servingSlot)
	if reason, _ := l.checkView(p.views[servingSlot].Load(), c, today); reason != "" || err != nil {
		return p.loadGeneration(ctx, owners, c, today, true)
	}
	p.views[servingSlot].Load().applyAllMoves()
	return NoLoad, nil
}

// completeView loads the patches and the layers that the view in slot lacks.
func (p *Part) completeView(ctx context.Context, owners reader.Owners, slot int) error {
	if p.views[slot].Load() == nil {
		return nil
	}
	return errors.Join(p.loadPatches(ctx, owners, slot), p.loadLayers(ctx, owners, slot))
}

// Maintain implements reader.Part.
func (p *Part) Maintain(ctx context.Context, owners reader.Owners) {
	p.lifetime.Store(&ctx)
	defer p.recentTime.Store(nil)
	var group conc.WaitGroup
	defer group.Wait()
	group.Go(func() {
		repeatUntilDone(ctx, nil, func() {
			p.getCatalog()
			p.recentTime.Store(new(p.readTime()))
			if v := p.views[servingSlot].Load(); v != nil {
				v.applyAllMoves()
			}
		})
	})
	group.Go(func() {
		repeatUntilDone(ctx, p.isIncomplete, func() {
			if err := p.completeView(ctx, owners, servingSlot); err != nil {
				p.options.Logger.Debug("cannot complete the cohorts' sums", "error", err)
			}
		})
	})
	l := &loader{Part: p, owners: owners}
	repeatUntilDone(ctx, nil, func() { l.loadIfDue(ctx) })
}

// repeatUntilDone calls work each maintenanceInterval, and soon after each signal of isDue, which may be nil.
func repeatUntilDone(ctx context.Context, isDue <-chan struct{}, work func()) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		work()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-isDue:
			time.Sleep(minRepeatDelay)
		}
	}
}

// loader decides when a Part loads a new generation.
type loader struct {
	*Part
	owners reader.Owners
	// endTime is when the last load ended, and delay the least time from then until the next.
	endTime time.Time
	delay   time.Duration
	// currentTime is when the view last needed no load.
	currentTime time.Time
	// unreachableTime is when the probes began to fail, or zero.
	unreachableTime time.Time
	// currentMembers has been found to include the cohorts of currentCatalog.
	currentMembers *membership
	currentCatalog *catalog
}

// hasDroppedShards reports whether v has missed changes, which only a new generation can make up for.
func (v *View) hasDroppedShards() bool {
	for shard, s := range v.stamps {
		if s != nil && v.cuts[shard] == (cut.ID{}) {
			return true
		}
	}
	return false
}

// checkView returns why v, which may be nil, should be replaced, or "". It also reports whether v serves most pages.
func (l *loader) checkView(v *View, c *catalog, today cell.Day) (reason string, isUsable bool) {
	switch {
	case v == nil:
		return "start", false
	case v.hasDroppedShards():
		return "missed changes", false
	case !v.columnSet.getFit(c).hasProducts || v.dividedCohorts.Contains(0):
		return "unknown products or stores", false
	case today != v.today:
		return "new day", today == v.today+1
	case !v.columnSet.getFit(c).hasDepartments:
		return "moved category", true
	case v.changedBytes.Load() > maxChangedBytes:
		return "size of the changes", true
	case l.currentMembers == v.members && l.currentCatalog == c && len(v.dividedCohorts) == 0:
	case len(v.dividedCohorts) > 0 || !v.members.addStores(c).includes(c.getMembership()):
		return "changed cohorts", true
	}
	l.currentMembers, l.currentCatalog = v.members, c
	return "", true
}

func (l *loader) loadIfDue(ctx context.Context) {
	c := l.getCatalog()
	today := l.getTime().today
	reason, isUsable := l.checkView(l.views[servingSlot].Load(), c, today)
	if reason == "" {
		l.currentTime = time.Now()
	}
	isInStorm := time.Since(time.Unix(0, l.frameTime.Load())) < stormGap && time.Since(l.currentTime) < maxLoadDelay
	if reason == "" || time.Since(l.endTime) < l.delay || isUsable && isInStorm {
		return
	}
	if err := l.probeGroups(ctx, l.owners, c); err != nil {
		if l.unreachableTime.IsZero() || errors.Is(err, errReplicaStarting) {
			l.unreachableTime = time.Now()
		} else if time.Since(l.unreachableTime) > unreachableTimeout {
			l.isLoading.Store(false)
		}
		return
	}
	if time.Since(l.endTime) > maxLoadDelay {
		l.delay = 0
	}
	l.isLoading.Store(!isUsable && (l.delay == 0 || l.isLoading.Load()))
	start := time.Now()
	today = l.readTime().today // At a start, the last frames may have come after the recent time.
	source, err := l.loadGeneration(ctx, l.owners, c, today, !isUsable)
	l.endTime, l.unreachableTime, l.delay = time.Now(), time.Time{}, min(max(2*l.delay, maintenanceInterval), maxLoadDelay)
	if l.delay > unreachableTimeout {
		l.isLoading.Store(false)
	}
	if err == nil {
		l.options.Logger.Info("loaded the cohorts' sums",
			"reason", reason, "today", today, "source", source, "duration", time.Since(start))
	} else if ctx.Err() == nil {
		l.options.Logger.Warn("cannot load the cohorts' sums; the replicas answer until a retry", "error", err)
	}
}
