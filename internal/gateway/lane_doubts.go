package gateway

// A replay of the outboxes restores the lanes' transactions, but not what a lost gateway had learned from other input
// and not yet sent. So each reply gives the outbox the days in doubt, and each batch returns them. A copy that is out
// of date can only add a flag. See docs/internals/formats/gateway-checkpoint.md.

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/wire"
)

const (
	doubtsFormat = 1
	// maxDoubtRanges keeps encoded doubts under 2,048 bytes.
	maxDoubtRanges = 48
	// maxInheritedCount bounds laneState.Inherited.
	maxInheritedCount = 32
)

// doubts is the days that a successor must not take as proven by the lanes.
type doubts struct {
	// Version is the first that lists these days. Epoch is that of its writer, or 0 if the writer has not claimed one.
	Epoch   uint64 `json:"epoch,omitempty"`
	Version uint64 `json:"version,omitempty"`
	// Outside has the days of a replay with a source outside the lanes. Unacked has such days, of any age, whose
	// transactions the aggregators may lack.
	Outside    daySet `json:"outside,omitempty"`
	Unacked    daySet `json:"unacked,omitempty"`
	Mismatched daySet `json:"mismatched,omitempty"`
	Rejected   daySet `json:"rejected,omitempty"`
	// Cleared has the latest cleared days. A clearing ends the other doubts, and must not leave its days exact.
	Cleared daySet `json:"cleared,omitempty"`
}

// doubtExchange is the encoded doubts of a lane's last batch, and of the reply. This disk has taken both into account.
type doubtExchange struct {
	Received string `json:"received,omitempty"`
	Sent     string `json:"sent,omitempty"`
}

func (d *doubts) listSets() [5]*daySet {
	return [...]*daySet{&d.Outside, &d.Unacked, &d.Mismatched, &d.Rejected, &d.Cleared}
}

func (d *doubts) addAll(other doubts) {
	for index, added := range other.listSets() {
		d.listSets()[index].addAll(*added)
	}
}

// encodeDoubts returns "" if d has no day.
func encodeDoubts(d doubts) string {
	output := binary.AppendUvarint(binary.AppendUvarint([]byte{doubtsFormat}, d.Epoch), d.Version)
	rangeCount := 0
	for _, set := range d.listSets() {
		ranges, previous := slices.Clone(*set), cell.Day(0)
		ranges.coalesceRanges(maxDoubtRanges)
		output, rangeCount = binary.AppendUvarint(output, uint64(len(ranges))), rangeCount+len(ranges)
		for _, days := range ranges {
			first, last := min(max(days.First, previous), cell.MaxDay), min(max(days.Last, previous), cell.MaxDay)
			output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(first-previous)), uint64(last-first))
			previous = last
		}
	}
	if rangeCount == 0 {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(output)
}

// decodeDoubts reads the part of text before verdictSeparator.
func decodeDoubts(text string) (d doubts, _ error) {
	encodedDays, _, _ := strings.Cut(text, verdictSeparator)
	if encodedDays == "" {
		return d, nil
	}
	input, err := base64.RawURLEncoding.DecodeString(encodedDays)
	decoder := encoding.NewDecoder(input)
	decoder.Check(decoder.ReadUvarint() == doubtsFormat, "the format is unknown")
	d.Epoch, d.Version = decoder.ReadUvarint(), decoder.ReadUvarint()
	for _, set := range d.listSets() {
		last := cell.Day(0)
		for range decoder.ReadCount(maxDoubtRanges) {
			first := last + cell.Day(decoder.ReadCount(int(cell.MaxDay-last)))
			last = first + cell.Day(decoder.ReadCount(int(cell.MaxDay-first)))
			set.add(first, last)
		}
	}
	if err != nil || !decoder.IsComplete() {
		return doubts{}, newDoubtsRefusal(text)
	}
	return d, nil
}

// encodeOwnDoubts returns the doubts for a reply. The result changes only with their days or the epoch, and with each
// version that does not list them all yet.
func (e *engine) encodeOwnDoubts() string {
	gaps := &e.builder.gaps
	current := doubts{Version: e.lastDoubts.Version, Outside: e.listOutsideDays()}
	current.addAll(doubts{
		Unacked: e.unackedOutsideDays, Mismatched: gaps[wire.Gap_CONTROL_TOTAL_MISMATCH],
		Rejected: gaps[wire.Gap_REJECTED_TRANSACTIONS], Cleared: gaps[wire.Gap_CLEARED],
	})
	current.Rejected.addAll(e.rejected.unlistedPostDays)
	current.Outside.addAll(e.state.Lanes.UnexpectedDays)
	for _, inherited := range e.state.Lanes.Inherited {
		current.addAll(inherited)
	}
	current.Outside.remove(0, e.getReplayStart()-1)
	current.Cleared = current.Cleared[max(len(current.Cleared)-maxDoubtRanges, 0):] // No evidence ends a joined range.
	if e.hasClaimed {
		current.Epoch = e.state.Epoch
	}
	if encodeDoubts(current) != encodeDoubts(e.lastDoubts) ||
		len(e.state.Lanes.AnnouncedDays) > 0 && current.Version <= e.state.Lanes.MarkVersion ||
		len(e.rejected.unlistedPostDays)+len(e.state.Lanes.UnexpectedDays) > 0 {
		current.Version = e.getNextVersion()
	}
	e.lastDoubts = current
	return encodeDoubts(current)
}

// refreshUnackedOutsideDays reads the cell store, which a lane's batch cannot do during a release.
func (e *engine) refreshUnackedOutsideDays() {
	e.unackedOutsideDays = e.listOutsideDays()
	if len(e.unackedOutsideDays) == 0 {
		return
	}
	unacked := e.builder.listUnreleasedDays()
	unacked.add(min(e.findFirstUnackedDay(), e.getDay(e.builder.releasedThrough)), cell.MaxDay)
	if e.ackedVersion < e.state.Lanes.MarkVersion { // An import's flag can precede any change of its day's cells.
		unacked.addAll(slices.Concat(e.state.UnverifiedDays, e.state.Lanes.AnnouncedDays))
	}
	e.unackedOutsideDays = e.unackedOutsideDays.intersect(unacked)
}

// inheritDoubts saves the doubts of header, unless this disk has given or received them. It precedes the batch, so no
// claim counts without them.
func (g *Gateway) inheritDoubts(header lane.Header) error {
	if header.Doubts == "" || g.hasExchanged(header) {
		return nil
	}
	received, doubtsErr := decodeDoubts(header.Doubts)
	verdicts, verdictsErr := decodeVerdicts(header.Doubts)
	if err := cmp.Or(doubtsErr, verdictsErr); err != nil {
		return err
	}
	_, err := g.updateState(func(e *engine) error {
		hasNewVerdict := e.state.Lanes.Verdicts.addVerdicts(verdicts)
		e.needsCheckpoint = e.state.Lanes.addInherited(received) || hasNewVerdict || e.needsCheckpoint
		return nil
	})
	return err
}

// addInherited reports whether added is new.
func (s *laneState) addInherited(added doubts) bool {
	encoded := encodeDoubts(added)
	isEqual := func(inherited doubts) bool { return encodeDoubts(inherited) == encoded }
	if encoded == "" || s.hasAdopted(added) || slices.ContainsFunc(s.Inherited, isEqual) {
		return false
	}
	s.Inherited = append(s.Inherited, added)
	if len(s.Inherited) > maxInheritedCount {
		s.Inherited[1].addAll(s.Inherited[0])
		s.Inherited[1].Epoch, s.Inherited = 0, s.Inherited[1:]
	}
	return true
}

func (g *Gateway) hasExchanged(header lane.Header) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.engine == nil {
		return false
	}
	exchange := g.engine.state.Lanes.Exchanges[header.Lane]
	return header.Doubts == exchange.Received || header.Doubts == exchange.Sent
}

// hasAdopted reports whether the last adopted central version supersedes d.
func (s *laneState) hasAdopted(d doubts) bool {
	return d.Epoch != 0 && d.Epoch == s.AdoptedEpoch && d.Version <= s.AdoptedVersion
}

// applyInheritedDoubts makes the inherited doubts this gateway's own, and reports whether there were any. It waits for
// the claim: nothing leaves the store before that, and an adoption may show that their evidence has arrived.
func (e *engine) applyInheritedDoubts() bool {
	lanes := &e.state.Lanes
	if !e.hasClaimed || len(lanes.Inherited) == 0 {
		return false
	}
	e.state.UnverifiedDays.addAll(e.listUnknownOutsideDays())
	for _, inherited := range lanes.Inherited {
		e.markOutsideLanes(inherited.Outside)
		e.markOutsideLanes(inherited.Unacked)
		e.state.UnverifiedDays.addAll(inherited.Unacked)
		e.rejected.addLostDays(inherited.Rejected)
		e.addLostRefunds(inherited.Rejected)
		unlistedDays := inherited.Mismatched.subtract(e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH])
		e.addLostMismatches(unlistedDays, daySet{{Last: cell.MaxDay}}) // Any field may have differed.
		e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].addAll(inherited.Mismatched)
		e.state.LostMismatchDays.addAll(inherited.Mismatched)
		for day := range inherited.Cleared.subtract(e.builder.gaps[wire.Gap_CLEARED]).iterateDays {
			e.builder.gaps[wire.Gap_CLEARED].add(day, day)
			e.setClearedThrough(day, 0) // The time of the clearing is not known.
		}
		outdatedDays := slices.Concat(inherited.Unacked, inherited.Mismatched)
		e.state.VerifiedDays.removeAll(outdatedDays)
		e.discardControlTotals(inherited.Unacked)
		e.discardControlTotals(inherited.Mismatched)
	}
	lanes.Inherited, e.needsCheckpoint = nil, true
	e.listRejectedDays()
	return true
}

// listUnknownOutsideDays returns the days whose other source only an outbox knows of. This disk has neither recorded
// nor adopted that source, as after a central loss.
func (e *engine) listUnknownOutsideDays() (days daySet) {
	ownDays := slices.Concat(e.listOutsideDays(), e.state.Lanes.UnexpectedDays)
	for _, inherited := range e.state.Lanes.Inherited {
		if inherited.Version == 0 { // They follow from a batch to this disk.
			ownDays = append(ownDays, inherited.Outside...)
		}
		days.addAll(inherited.Outside)
	}
	return days.subtract(ownDays)
}

// hasOutsideSource reports whether day has a source outside the lanes, by this disk's knowledge or an outbox's.
func (e *engine) hasOutsideSource(day cell.Day) bool {
	return e.listOutsideDays().contains(day) || slices.ContainsFunc(e.state.Lanes.Inherited, func(d doubts) bool {
		return d.Outside.contains(day)
	})
}

// refreshLaneDoubts precedes each commit.
func (e *engine) refreshLaneDoubts() error {
	e.noteWindowEdit()
	hasEdits, hasInherited := e.applyLaneEdits(), e.applyInheritedDoubts()
	if err := e.flagLaneLosses(); err != nil {
		return err
	}
	hasWatched := e.markWatchedDays()
	e.refreshUnackedOutsideDays()
	if hasEdits || hasInherited || hasWatched {
		return e.refreshCaveats()
	}
	return nil
}
