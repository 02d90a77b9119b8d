package gateway

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/idindex"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// maxMagnitude leaves room for the daily views, which repeat an amount up to twice.
	maxMagnitude = cell.MaxStoreMagnitude / 4
	// magnitudeShare is the inverse of the share of the remaining magnitude that one transaction may use, so that a few
	// absurd amounts cannot end a store's recording.
	magnitudeShare          = 8
	maxTransactionMagnitude = 1 << 42
	// maxPendingCount bounds the memory of unreleased transactions to about 1 GB.
	maxPendingCount = 3_000_000
	maxLogBytes     = int64(idindex.MaxSpan / 2)
)

// IngestReport is the result of a batch.
type IngestReport struct {
	Accepted   int         `json:"accepted"`
	Duplicates int         `json:"duplicates"`
	Rejected   []Rejection `json:"rejected"`
}

// batch is one call of Ingest or Resubmit.
type batch struct {
	lines     []pos.Line
	isHistory bool
	// announcedDays must be among laneState.AnnouncedDays when the batch is saved.
	announcedDays daySet
	// hasDerivedIDs is set if an import has derived the ids of the lines.
	hasDerivedIDs bool
	// prepared is nil, or aligned with lines.
	prepared []preparedLine
	preparer *preparer
	// isResubmission is set if the lines' numbers are sequences in the rejected list.
	// isRetry is set if the gateway resubmits them itself.
	isResubmission, isRetry bool
	// idSuffixes has, by line number, what to append to the id of a resubmitted conflict.
	idSuffixes map[int]string
	// lane is nil unless the batch is an outbox's. isReplay is set if that is sending all its lines again.
	lane           *laneBatch
	isReplay       bool
	duplicateLines []int
	// laneRefusal is the result of checkDirectPost. If it is set, no line is recorded.
	laneRefusal error
	report      IngestReport
	err         error
	isDone      bool
}

// ingestBatches records each batch and fills in its report.
func (e *engine) ingestBatches(group []*batch) error {
	if e.buffer.GetPendingCount() >= maxPendingCount || e.log.GetEnd()-e.state.Log.Start > maxLogBytes {
		return refusal.New(refusal.Overloaded, "the gateway is at its limit of %d unreleased transactions or %d bytes "+
			"of log; see GET /v1/status, or POST /v1/settle", maxPendingCount, maxLogBytes)
	}
	return e.recordBatches(group)
}

// recordBatches is ingestBatches without the limits, so it returns no refusal.
func (e *engine) recordBatches(group []*batch) error {
	reading := e.clock.readTime()
	hasHistory := false
	var linkedIDs []string
	for _, member := range group {
		ingest := e.ingestBatch
		if member.lane != nil {
			ingest = e.ingestLaneBatch
		}
		ids, err := ingest(member, reading)
		if err != nil {
			return err
		}
		linkedIDs, hasHistory = append(linkedIDs, ids...), hasHistory || member.isHistory && !member.isResubmission
	}
	if err := e.links.UpdateLinks(linkedIDs, reading.now); err != nil {
		return err
	}
	// The time of an import says nothing about a shopper.
	if hasHistory || len(e.rejected.changes.Resolved) > 0 {
		e.listLateDays()
	}
	e.listLateUploads()
	e.flushRejections()
	return nil
}

// ingestBatch records member and the voids that waited for it, and returns the ids for UpdateLinks.
func (e *engine) ingestBatch(member *batch, reading clockReading) (linkedIDs []string, err error) {
	arrived := e.newArrival(member, reading)
	report := IngestReport{Rejected: []Rejection{}}
	if member.preparer != e.refreshPreparer() {
		member.prepared = nil
	}
	var scratch link.Record
	var unblockedVoids []int64
	// A void that precedes its original gets a second try at the end of the queue.
	queue := slices.Clip(member.lines)
	for index := 0; index < len(queue); index++ {
		line := &queue[index]
		if member.lane != nil {
			e.applyConfirmation(arrived, member, line)
		}
		if e.isObsolete(member, line, arrived) {
			member.countDuplicate(&report, line)
			continue
		}
		var resubmitted *RejectedEntry
		if member.isResubmission {
			resubmitted = e.rejected.getEntry(int64(line.Number))
		}
		arrived.mayReuseID = resubmitted != nil && resubmitted.MayReuseID && resubmitted.isWaitingVoid()
		var prepared preparedLine
		if index < len(member.prepared) {
			prepared = member.prepared[index]
		}
		hasDerivedID := member.hasDerivedIDs || resubmitted != nil && resubmitted.HasDerivedID
		saved, err := e.ingestLine(line, prepared, member.idSuffixes[line.Number], hasDerivedID, &scratch, arrived)
		rejected, isRejected := errors.AsType[*Rejection](err)
		switch {
		case isRejected && rejected.lacksOriginal && index < len(member.lines):
			queue = append(queue, *line)
			continue
		case isRejected:
			rejected.Line, rejected.ID = line.Number, line.ID+member.idSuffixes[line.Number]
			rejected.hasDerivedID = hasDerivedID
			if rejected.lacksOriginal {
				linkedIDs = append(linkedIDs, line.OriginalID)
			}
			previousSequence := e.rejected.LastSequence
			isNew := e.saveRejection(line, rejected, arrived, resubmitted)
			if isNew {
				e.noteUnrepeatableRejection(member, line, rejected, arrived)
			}
			if e.rejected.LastSequence > previousSequence || isNew && rejected.isOfDeletedDay {
				if err := e.reportDeletedOriginal(line, rejected, arrived); err != nil {
					return nil, err
				}
			}
			switch {
			case !isNew:
				member.countDuplicate(&report, line)
			case rejected.lacksOriginal && member.lane != nil:
				// Lanes are not ordered among each other, and a void that only waits needs nothing more from its till.
				report.Accepted++
			default:
				report.Rejected = append(report.Rejected, *rejected)
			}
			continue
		case err != nil:
			return nil, err
		case saved != &scratch:
			member.countDuplicate(&report, line)
		default:
			report.Accepted++
			if member.lane != nil {
				e.noteChangedVerdict(member, saved, arrived)
				e.noteEarlierLine(cmp.Or(arrived.confirmation.Time, saved.Time))
			}
			e.discardOutdatedEvidence(member, saved.Day)
			e.reportEvictedVoid(saved, reading.now)
			if err := e.reportDeletedOriginal(line, nil, arrived); err != nil {
				return nil, err
			}
			if !member.isHistory {
				e.markFirstLiveDay(saved.Day)
			}
		}
		e.markOutdatedRecord(saved, line.CategoryHash) // A crash can keep a record and lose its mark.
		if err := e.resolveID(e.trimReuseSuffix(saved), &line.Transaction); err != nil {
			return nil, err
		}
		if line.Type == pos.Void {
			e.rejected.resolveVoidedID(line.OriginalID)
		}
		if resubmitted != nil {
			e.rejected.resolveEntry(int64(line.Number))
		}
		unblockedVoids = append(unblockedVoids, e.rejected.takeWaitingVoids(saved.ID)...)
		unblockedVoids = append(unblockedVoids, e.rejected.takeWaitingVoids(e.trimReuseSuffix(saved))...)
		// Log damage can keep a transaction and lose the records that follow from it. Any other duplicate changes no link.
		if saved != &scratch && e.state.Recovery.IsProven(e.getDay(saved.Time)) {
			continue
		}
		linkedIDs, err = e.links.AppendLinkedIDs(e.appendWaitingReceipt(linkedIDs, saved), saved)
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(report.Rejected, func(a, b Rejection) int { return cmp.Compare(a.Line, b.Line) })
	member.report = report
	isEvicted := func(sequence int64) bool { return e.rejected.getEntry(sequence) == nil }
	unblockedVoids = slices.DeleteFunc(unblockedVoids, isEvicted)
	if len(unblockedVoids) == 0 {
		return linkedIDs, nil
	}
	isHistory := member.isHistory || member.lane != nil
	voids, err := e.selectRejected(ResubmitOptions{Sequences: unblockedVoids, IsHistory: isHistory})
	if err != nil {
		return nil, err
	}
	voids.isRetry = true
	voidedIDs, err := e.ingestBatch(voids, reading)
	return append(linkedIDs, voidedIDs...), err
}

func (b *batch) countDuplicate(report *IngestReport, line *pos.Line) {
	report.Duplicates++
	if b.lane != nil {
		b.duplicateLines = append(b.duplicateLines, line.Number)
	}
}

// ingestLine records one line, with idSuffix after its id. It returns added, which it fills in, or else the record that
// the line repeats. A *Rejection error changes nothing.
func (e *engine) ingestLine(
	line *pos.Line, prepared preparedLine, idSuffix string, hasDerivedID bool, added *link.Record, arrived *arrival,
) (*link.Record, error) {
	line.CheckCurrency(e.catalog.Currency)
	e.notePostedCurrency(line)
	if err := e.markSplitReceipt(line); err != nil {
		return nil, err
	}
	originalID, originalErr := e.findMeantOriginal(&line.Transaction, cmp.Or(line.Time, arrived.getVerdictClock().now))
	arrived.originalID = originalID
	if originalErr != nil && !isRejection(originalErr) {
		return nil, originalErr
	}
	if line.Err != nil {
		return nil, e.rejectMalformed(line, originalID, arrived)
	}
	transaction := line.Transaction
	if prepared.hashes.folded != basket.Anonymous {
		e.shoppers.replaceShopperID(&transaction, prepared.hashes)
	} else {
		transaction = e.shoppers.hashTransaction(transaction)
	}
	existing, err := e.findRepeated(&transaction, idSuffix)
	if isRejection(err) && (arrived.isFromLane || arrived.mayReuseID) {
		idSuffix, err = e.judgeTakenID(&transaction, err, arrived)
	}
	if existing != nil || err != nil {
		return existing, err
	}
	if arrived.lacksLane {
		return nil, newDirectPostRejection()
	}
	e.fillRecord(added, &transaction, prepared.lines, arrived.now)
	added.ID, added.SuffixBytes = line.ID+idSuffix, len(idSuffix)
	added.HasDerivedID, added.IsWatched = hasDerivedID, line.HasDerivedID && !hasDerivedID
	added.IsFromOldOutbox = arrived.confirmation.IsEstimate && !line.HasDerivedID
	if added.Kind != link.KindSale {
		added.OriginalID = originalID
	}
	rejected := cmp.Or(e.checkTime(added, line.Time, arrived), e.checkRepeatedConflict(added, arrived))
	if rejected != nil {
		return nil, rejected
	}
	if imported, err := e.findDerivedCopy(added, &transaction); imported != nil || err != nil {
		return imported, err
	}
	if originalErr != nil {
		return nil, originalErr
	}
	if err := e.checkDistantOriginal(added, arrived); err != nil {
		return nil, err
	}
	if err := cmp.Or(e.checkVoidOfSplitReceipt(added), e.checkLinks(added)); err != nil {
		return nil, err
	}
	if rejected := e.checkVerifiedDay(added, arrived); rejected != nil {
		return nil, rejected
	}
	if added.GetMagnitude() > e.getMagnitudeLimit() {
		return nil, newRejection(CodeInvalid, `the absolute "amount_cents" or "units" of the lines sum to so much that `+
			"they could overflow the store's totals")
	}
	isEarliest := e.state.EarliestTime == 0 || added.Time < e.state.EarliestTime
	if arrived.isHistory && !arrived.isFromLane && isEarliest && added.Day != e.getDay(e.builder.recordingSince) {
		e.extendRecordingToDay(added.Day) // An export has whole days.
	}
	if err := e.appendRecord(added); err != nil {
		return nil, err
	}
	return added, e.linkOvertakingReturns(added)
}

// getMagnitudeLimit returns the largest magnitude of a new transaction. The magnitude so far includes the withheld
// sales, so the limit follows it only in powers of two, and no reply quotes it.
func (e *engine) getMagnitudeLimit() int64 {
	share := max(maxMagnitude-e.state.Magnitude, 0) / magnitudeShare
	return min(int64(1)<<bits.Len64(uint64(share))/2, maxTransactionMagnitude)
}

// checkLinks checks a new record against those that it refers to, or that refer to its id, and links a return.
func (e *engine) checkLinks(added *link.Record) error {
	if added.Kind == link.KindVoid {
		return e.checkVoid(added)
	}
	if err := e.checkReusedID(added); err != nil || added.Kind != link.KindReturn {
		return err
	}
	return e.links.LinkReturn(added)
}

// fillRecord sets r to transaction, not yet linked to its original, and reuses the memory of r.Lines.
func (e *engine) fillRecord(r *link.Record, transaction *pos.Transaction, resolved []basket.Line, now time.Time) {
	*r = link.Record{
		Kind: link.KindSale, ID: transaction.ID, ContentHash: transaction.HashContent(), Time: transaction.Time.Unix(),
		Transaction: basket.Transaction{Shopper: transaction.Shopper, ReceivedAt: now, Lines: r.Lines[:0]},
	}
	switch transaction.Type {
	case pos.Return:
		r.Kind, r.OriginalID, r.LinksAllLines = link.KindReturn, transaction.OriginalID, true
	case pos.Void:
		r.Kind, r.OriginalID = link.KindVoid, transaction.OriginalID
	}
	r.Day, r.Slot = e.store.Calendar.GetSlot(transaction.Time)
	r.Lines = appendResolvedLines(append(r.Lines, resolved...), e.index, transaction.Items[len(resolved):])
}

// appendRecord applies a new record and adds it to the log and the index.
func (e *engine) appendRecord(r *link.Record) error {
	r.Sequence = uint64(e.log.GetEnd()) + 1
	if err := e.applyRecord(r); err != nil {
		return err
	}
	e.encodeBuffer = r.Encode(e.encodeBuffer[:0])
	return e.links.IndexTransaction(e.log.Append(e.encodeBuffer), e.encodeBuffer)
}
