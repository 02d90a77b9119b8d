package gateway

// A progress record has the facts that a rebuild cannot derive from the transactions, so that they outlive both
// checkpoints.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// progress is the payload of a link.KindProgress record, and a section of the checkpoint.
type progress struct {
	clock        time.Time
	ackedVersion uint64
	summary      *wire.Summary
	stateFacts
}

// stateFacts repeats fields of checkpointState.
type stateFacts struct {
	LostRanges     []txlog.Range     `json:"lost_ranges,omitempty"`
	UnverifiedDays daySet            `json:"unverified_days,omitempty"`
	CurrencyDays   map[string]daySet `json:"currency_days,omitempty"`
}

// These limits keep a progress record within the size of a log record.
const (
	maxLoggedRangeCount                                                         = 1024
	maxLoggedCurrencyCount, maxLoggedCurrencyBytes, maxLoggedCurrencyRangeCount = 8, 80, 128
)

// unloggedCurrency stands for the currencies past those limits. It is no chain's currency.
const unloggedCurrency = "other"

// limitCurrencyDays returns a copy of currencyDays that is within the limits, and flags at least the same days.
func limitCurrencyDays(currencyDays map[string]daySet) map[string]daySet {
	limited := map[string]daySet{}
	for index, currency := range slices.Sorted(maps.Keys(currencyDays)) {
		days := slices.Clone(currencyDays[currency])
		if index >= maxLoggedCurrencyCount || len(currency) > maxLoggedCurrencyBytes {
			currency = unloggedCurrency
		}
		days.addAll(limited[currency])
		days.coalesceRanges(maxLoggedCurrencyRangeCount)
		limited[currency] = days
	}
	return limited
}

// encodeStateFacts returns nil if there are none.
func (e *engine) encodeStateFacts() []byte {
	lost := e.state.LostRanges
	facts := stateFacts{
		lost[max(len(lost)-maxLoggedRangeCount, 0):], slices.Clone(e.state.UnverifiedDays),
		limitCurrencyDays(e.state.CurrencyDays),
	}
	facts.UnverifiedDays.addAll(e.listWatchedFlags())
	if len(facts.LostRanges)+len(facts.UnverifiedDays)+len(facts.CurrencyDays) == 0 {
		return nil
	}
	facts.UnverifiedDays.coalesceRanges(maxLoggedRangeCount)
	encoded, _ := json.Marshal(facts) // It has only integers, dates and strings.
	return encoded
}

// encodeUnderivedFacts returns what a rebuild takes from the current progress, in a form that serves only to compare.
func (e *engine) encodeUnderivedFacts() []byte {
	encoded, _ := proto.Marshal(selectUnderivedFacts(e.summary))
	return append(encoded, e.encodeStateFacts()...)
}

// appendProgress adds a progress record to the log.
func (e *engine) appendProgress() {
	e.loggedFacts, e.loggedFactsPosition = e.encodeUnderivedFacts(), e.log.Append(e.encodeProgress())
}

// hasUnloggedFacts reports whether a rebuild may not find the current facts in the log.
func (e *engine) hasUnloggedFacts() bool {
	facts := e.encodeUnderivedFacts()
	return !bytes.Equal(facts, e.loggedFacts) || len(facts) > 0 && e.loggedFactsPosition < e.state.Log.Start
}

// encodeProgress returns the current progress.
func (e *engine) encodeProgress() []byte {
	e.savedClock, e.savedAckedVersion = e.clock.now, e.ackedVersion
	output := binary.AppendVarint([]byte{byte(link.KindProgress)}, e.savedClock.UnixNano())
	output = binary.AppendUvarint(output, e.savedAckedVersion)
	summary, _ := proto.Marshal(e.summary) // A message without strings always encodes.
	output = encoding.AppendBytes(output, summary)
	if facts := e.encodeStateFacts(); facts != nil {
		output = encoding.AppendBytes(output, facts)
	}
	return output
}

func (s *session) decodeProgress(payload []byte) (progress, error) {
	decoder := encoding.NewDecoder(payload[1:])
	decoded := progress{clock: time.Unix(0, decoder.ReadVarint()), ackedVersion: decoder.ReadUvarint()}
	decoded.summary = &wire.Summary{}
	err := proto.Unmarshal(decoder.ReadBytes(), decoded.summary)
	if decoder.HasMore() {
		err = errors.Join(err, json.Unmarshal(decoder.ReadBytes(), &decoded.stateFacts))
	}
	if err != nil || !decoder.IsComplete() {
		return decoded, errors.New("a progress record is not readable by this build; run the storesum version that wrote it")
	}
	if decoded.summary.ChainRevision > s.catalog.Revision {
		return decoded, fmt.Errorf("the data directory was written under chain revision %d, and its catalog is lost; "+
			"start with a bundle of that revision or later, not %d", decoded.summary.ChainRevision, s.catalog.Revision)
	}
	return decoded, nil
}

func (e *engine) applyProgress(payload []byte) error {
	decoded, err := e.decodeProgress(payload)
	if decoded.summary.Version > e.summary.Version {
		e.loggedWithholding = nil
	}
	e.savedClock, e.savedAckedVersion, e.summary = decoded.clock, decoded.ackedVersion, decoded.summary
	return err
}

// readLoggedProgress is applyProgress during a rebuild, which continues from no logged version.
func (e *engine) readLoggedProgress(payload []byte) (err error) {
	e.logged, err = e.decodeProgress(payload)
	e.state.EarliestTime = minNonzero(e.state.EarliestTime, e.logged.summary.GetRecordingSince())
	e.minVersion = max(e.minVersion, e.logged.summary.GetVersion()+1) // listUnsentDays orders releases by version.
	return err
}

// mergeRanges returns the union of two ascending lists of ranges.
func mergeRanges(a, b []txlog.Range) (merged []txlog.Range) {
	compareStarts := func(x, y txlog.Range) int { return cmp.Compare(x.Start, y.Start) }
	for _, next := range slices.SortedFunc(slices.Values(slices.Concat(a, b)), compareStarts) {
		if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// selectUnderivedFacts returns the gaps and caveats of summary that a rebuild cannot derive from the log and the
// rejected list.
func selectUnderivedFacts(summary *wire.Summary) *wire.Summary {
	return &wire.Summary{
		Gaps: slices.DeleteFunc(slices.Clone(summary.GetGaps()), func(gap *wire.Gap) bool {
			return gap.Reason == wire.Gap_NO_TRANSACTIONS || gap.Reason == wire.Gap_REJECTED_TRANSACTIONS ||
				gap.Reason == wire.Gap_MISSING_LANE
		}),
		Caveats: slices.DeleteFunc(slices.Clone(summary.GetCaveats()), func(caveat *wire.Caveat) bool {
			return caveat.Kind != wire.Caveat_OUTDATED_CATALOG && caveat.Kind != wire.Caveat_OUTSIDE_LANES
		}),
	}
}

// keepLoggedFacts lists the gaps and flags from before a rebuild.
func (e *engine) keepLoggedFacts() {
	for _, gap := range selectUnderivedFacts(e.logged.summary).Gaps {
		days := crdt.ToDayRange(gap)
		switch {
		case gap.Reason.IsCleared():
			e.state.ExplainedDays.add(days.First, days.Last)
		case gap.Reason == wire.Gap_CONTROL_TOTAL_MISMATCH: // Its totals may be lost, and one other field must not end it.
			e.builder.gaps[wire.Gap_DAMAGED_LOG].add(days.First, days.Last)
		}
		e.builder.addGaps([]*wire.Gap{gap})
	}
	e.state.UnverifiedDays.addAll(e.logged.UnverifiedDays)
	for currency, days := range e.logged.CurrencyDays {
		e.state.addCurrencyDays([]string{currency}, days)
	}
}
