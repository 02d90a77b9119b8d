package watch

// A receipt is compared with the saved ones as an import compares it with a gateway's. Only its number and time make it
// a repeat. A resemblance under another id makes a gap.

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// maxBatchBytes fits the smallest outbox.
	maxBatchBytes = 256 << 10
	// Two time zones differ by a multiple of zoneStep, up to maxZoneShift.
	zoneStep, maxZoneShift = 15 * time.Minute, 19 * time.Hour
	// mixedScheme is the scheme of a file whose receipts were saved under several, and of the fingerprint of a receipt
	// that is saved under another lane, time or number.
	mixedScheme = math.MaxUint32
)

// hashScheme hashes the keys of m that determine the id and time of a receipt. The result is not 0 or mixedScheme.
func hashScheme(m *mapping.Mapping) uint32 {
	m = cmp.Or(m, &mapping.Mapping{})
	values := []string{cmp.Or(m.ReceiptScope, mapping.ScopeLaneDay), m.TimeZone, m.DateOrder}
	for _, key := range mapping.ColumnKeys[mapping.ColumnLane:mapping.IdentityColumnCount] {
		values = append(values, mapping.NormalizeName(m.Columns[key]))
	}
	return uint32(xxh3.HashString(fmt.Sprintf("%q", values))%(mixedScheme-1)) + 1
}

// hashSecret keeps a fingerprint from confirming a guess of a shopper id or an amount.
func (w *Watcher) hashSecret(text []byte) uint64 {
	hash := hmac.New(sha256.New, w.Key)
	hash.Write([]byte("storesum watched receipt 1"))
	hash.Write(text)
	return binary.LittleEndian.Uint64(hash.Sum(nil))
}

// hashLane does not return 0.
func (w *Watcher) hashLane(lane string) uint32 { return uint32(w.hashSecret([]byte(lane))) | 1 }

func (w *Watcher) buildFingerprint(r *importer.JournalReceipt) fingerprint {
	content, instant := w.hashSecret(bytes.Join(r.Lines, nil)), r.Time
	if r.Anchor.Identity != nil { // Its lines and time depend on when it is read.
		content, instant = w.hashSecret(r.Anchor.Identity), r.Anchor.Time
	}
	built := fingerprint{UnixTime: instant.Unix(), Number: content, ID: content, Content: content}
	if r.Number == "" || r.RejectionCode != "" {
		return built
	}
	built.Number, built.ID = w.hashSecret([]byte(r.Number)), w.hashSecret([]byte(r.ID))
	built.Totals, built.Scheme, built.LacksSeconds = w.hashSecret(fmt.Append(nil, r.Totals)), w.scheme, r.LacksSeconds
	built.Reading = uint32(w.mappingHash + w.Options.Catalog.Revision)
	built.MayBeRounded, built.PartCount, built.Originals = r.MayBeRounded, uint32(len(r.Lines)), w.hashOriginals(r)
	if r.Lane != "" {
		built.Lane = w.hashLane(r.Lane)
	}
	return built
}

// compareReceipt reports whether the receipt of current is saved, or else the saved one that it may repeat under
// another id. The gateway compares the copies that have one id.
func (w *Watcher) compareReceipt(r *importer.JournalReceipt, current fingerprint) (isSaved bool, similar *fingerprint) {
	for _, saved := range w.fingerprints.listByNumber(current.Number, current.getTime()) {
		isSameSecond := saved.UnixTime == current.UnixTime
		isRepeat := saved.IsSaved && saved.Totals == current.Totals && !hasOtherOriginals(current, saved)
		switch {
		case saved.ID == current.ID && saved.Content == current.Content:
			return saved.IsSaved, nil
		case saved.ID == current.ID && len(r.Lines) == 0 && r.Number != "" && !r.IsPredecessor(saved.getTime()):
			similar = &saved // A till can write the voided copy of a receipt with a later time.
		case saved.ID == current.ID && len(r.Lines) > 0 && saved.Content == w.hashSecret(nil):
			if !r.IsLinked && saved.UnixTime >= current.UnixTime { // Otherwise the cancelled one has left its number to r.
				similar = &saved
			}
		case !canBeSameLane(saved, current) || !mapping.CanBeSameTime(saved.getTime(), r.Time):
		case saved.ID == current.ID && len(r.Lines) > 0 && current.PartCount < saved.PartCount:
			similar = &saved // The gateway compares only the transactions that it gets.
		case saved.ID == current.ID && len(r.Lines) > 0:
			isSaved = isSaved || isRepeat && (saved.Reading != current.Reading || !isSameSecond)
		case !isSameSecond && !saved.LacksSeconds && !current.LacksSeconds && saved.ID != current.ID:
		case isRepeat:
			isSaved = true
		default:
			similar = &saved
		}
	}
	if isSaved {
		return true, nil
	}
	similar = cmp.Or(similar, w.findRoundedCopy(r, current))
	if similar != nil || !w.state.HasOtherSchemes {
		return false, similar
	}
	for _, instant := range r.PossibleTimes {
		candidates := slices.Concat(w.fingerprints.listByTime(instant), w.fingerprints.listByNumber(current.Number, instant))
		for _, saved := range candidates {
			shift := saved.getTime().Sub(instant).Round(zoneStep)
			if saved.Scheme != current.Scheme && saved.ID != current.ID && saved.Totals == current.Totals &&
				shift.Abs() <= maxZoneShift && mapping.CanBeSameTime(saved.getTime(), instant.Add(shift)) &&
				(shift == 0 && saved.Scheme != mixedScheme || canBeSameLane(saved, current)) {
				return false, &saved
			}
		}
	}
	return false, nil
}

// findRoundedCopy returns the saved receipt that r may repeat, if a spreadsheet has rounded the number of one of them.
func (w *Watcher) findRoundedCopy(r *importer.JournalReceipt, current fingerprint) *fingerprint {
	if r.RejectionCode != "" || !receipt.IsPossiblyRounded(r.Number) && !receipt.IsExactLongNumber(r.Number) {
		return nil
	}
	for offset := time.Second - time.Minute; offset < time.Minute; offset += time.Second {
		for _, saved := range w.fingerprints.listByTime(r.Time.Add(offset)) {
			if saved.MayBeRounded != current.MayBeRounded && saved.ID != current.ID && saved.Lane == current.Lane &&
				saved.Totals == current.Totals && mapping.CanBeSameTime(saved.getTime(), r.Time) {
				return &saved
			}
		}
	}
	return nil
}

// findDated returns the saved receipt with id, or nil if there is none or id has no date. After a lane has taken
// the name of another, id has two, and the result is that of mixedScheme.
func (w *Watcher) findDated(id string) (found *fingerprint) {
	key, idHash := receipt.ParseID(id), w.hashSecret([]byte(id))
	day, hasDay := key.GetDay()
	if !hasDay {
		return nil
	}
	for _, saved := range w.fingerprints.listByNumber(w.hashSecret([]byte(key.Number)), day.Time()) {
		if saved.ID == idHash && (found == nil || saved.Scheme == mixedScheme) {
			found = &saved
		}
	}
	return found
}

// listUnvoidedHalves returns both halves of each receipt whose rows may cross midnight, and of which r voids only one.
func (w *Watcher) listUnvoidedHalves(r *importer.JournalReceipt) (halves []fingerprint) {
	for _, id := range r.HalvableIDs {
		for _, halfID := range receipt.ListHalfIDs(id) {
			voided, half := w.findDated(id), w.findDated(halfID)
			if voided != nil && half != nil && !slices.Contains(r.HalvableIDs, halfID) &&
				half.getTime().Sub(voided.getTime()).Abs() <= csvfile.MaxInterruptedDuration {
				halves = append(halves, *voided, *half)
			}
		}
	}
	return halves
}

// listRenamedOriginals returns the receipts that r may void or return, and that are saved under other ids.
func (w *Watcher) listRenamedOriginals(r *importer.JournalReceipt) (originals []fingerprint) {
	if r.Number == "" {
		return nil
	}
	for _, id := range slices.Compact(slices.Clone(r.OriginalIDs)) {
		if saved := w.findDated(id); saved != nil && saved.Scheme == mixedScheme {
			originals = append(originals, *saved)
		}
		originals = append(originals, w.listFormerOriginals(id)...)
		if !w.state.HasOtherSchemes {
			continue
		}
		key, idHash := receipt.ParseID(id), w.hashSecret([]byte(id))
		searched := period{r.Time.AddDate(0, 0, -w.Options.Catalog.CorrectionWindowDays), r.Time}
		if day, hasDay := key.GetDay(); hasDay {
			searched = period{day.Time(), day.Time()}
		}
		var candidates []fingerprint
		for instant := searched.First; !instant.After(searched.Last); instant = instant.AddDate(0, 0, 1) {
			candidates = append(candidates, w.fingerprints.listByNumber(w.hashSecret([]byte(key.Number)), instant)...)
		}
		if !slices.ContainsFunc(candidates, func(saved fingerprint) bool { return saved.ID == idHash }) {
			originals = append(originals,
				slices.DeleteFunc(candidates, func(saved fingerprint) bool { return saved.Scheme == w.scheme })...)
		}
	}
	return originals
}

// isSaved reports whether r, as it is now, needs no line.
func (w *Watcher) isSaved(r *importer.JournalReceipt) bool {
	isSaved, _ := w.compareReceipt(r, w.buildFingerprint(r))
	return isSaved
}

// selectNewLines returns what to save for a whole receipt, and the fingerprint of those lines.
func (w *Watcher) selectNewLines(r importer.JournalReceipt) (lines [][]byte, current fingerprint, problem string) {
	current = w.buildFingerprint(&r)
	isSaved, similar := w.compareReceipt(&r, current)
	if similar != nil {
		r.RejectionCode, r.Lines = receipt.CodeConflict, w.encodeConflict(&r, current, *similar)
		current = w.buildFingerprint(&r)
		isSaved, _ = w.compareReceipt(&r, current)
	}
	switch {
	case isSaved:
		w.fingerprints.markRepeated(current.getTime(), w.state.StoreTime)
		return nil, current, ""
	case similar != nil:
		return r.Lines, current, "it may repeat a saved receipt under another id, or as a cancelled one"
	case len(r.Lines) == 0 && r.Number != "" && r.IsPredecessor(r.Time.Add(time.Second)):
		current.IsSaved = true // A cancelled receipt needs no line, and another file can have it as a finished one.
		w.fingerprints.putEntry(current)
	case r.RejectionCode != "":
		return r.Lines, current, "it is rejected as " + r.RejectionCode + "; storesum import --dry-run gives the reason"
	}
	r.Lines = r.MarkLines()
	for _, original := range w.listRenamedOriginals(&r) {
		r.Lines = append(r.Lines, importer.EncodeRefundGapLine(r.ID, original.getTime()))
		problem = "it may void or return a receipt that is saved under another id"
	}
	for _, half := range w.listUnvoidedHalves(&r) {
		r.Lines = append(r.Lines, importer.EncodeRefundGapLine(r.ID, half.getTime()))
		problem = "it may void only one half of a receipt whose rows cross midnight"
	}
	return r.Lines, current, problem
}

// encodeUnknownDays returns the gap lines of the days that r can change without naming them. refundDays has the days
// whose refunds earlier receipts of this read have covered.
func (w *Watcher) encodeUnknownDays(
	file *watchedFile, r *importer.JournalReceipt, cause string, refundDays *period,
) (lines [][]byte) {
	var times period
	if r.IsUndated { // It is of some time at which the file had bytes that were not read.
		times = file.Unreadable.join(file.Unread)
		if !w.deferGap(times, file.Status.Name+" has a rejected record without a time") {
			lines = w.encodeGaps(times, cause)
		}
	}
	if r.RefundTimes == nil {
		return lines
	}
	if days := w.roundToDays(refundDays.join(times).include(r.RefundTimes...)); days != *refundDays {
		lines, *refundDays = append(lines, w.encodeRefundGaps(days)...), days
	}
	return lines
}

// reportMisdatedReceipts makes a gap of the days on which the new ones of receipts can have been written, if a gateway
// will reject one for its date. The gateway only knows the day of the arrival.
func (w *Watcher) reportMisdatedReceipts(file *watchedFile, receipts []importer.JournalReceipt) error {
	times := file.Unread
	if times.isEmpty() {
		return nil
	} else if file.Position.End == 0 && !file.IsAppended {
		times = times.include(times.First.Add(-exportLag))
	}
	first, last := times.Last.AddDate(0, 0, -w.Options.Catalog.CorrectionWindowDays), times.Last.Add(receipt.MaxFutureTime)
	index := slices.IndexFunc(receipts, func(r importer.JournalReceipt) bool {
		isMisdated := r.Time.Before(first) || r.Time.After(last) && !w.state.IsTimeUnknown
		return isMisdated && len(r.Lines) > 0 && !w.isSaved(&r) &&
			w.markers[newReceiptMarker(&r).Key] == nil // An earlier read has had it as a pending one.
	})
	if days := w.roundToDays(times); index < 0 ||
		w.deferGap(times, file.Status.Name+" has a receipt from before the correction window") ||
		days.First.Equal(days.Last) {
		return nil
	}
	w.Logger.Warn("a receipt makes the days before its arrival a gap", "file", file.Status.Name,
		"line", receipts[index].FileLine, "error", "its time is in the future, or before the correction window")
	return w.sink.SaveLines(w.encodeGaps(times, fmt.Sprint("misdated", w.state.SystemTime)))
}

// saveReceipts saves those of receipts that are whole and new. With isLegacy it only takes their fingerprints.
func (w *Watcher) saveReceipts(file *watchedFile, receipts []importer.JournalReceipt, isLegacy bool) error {
	if err := w.rejectRenamedReceipts(file, receipts); err != nil {
		return err
	}
	if err := w.rejectRepeatedExport(file, receipts); err != nil {
		return err
	}
	if !isLegacy {
		if err := w.reportMisdatedReceipts(file, receipts); err != nil {
			return err
		}
	}
	var batch [][]byte
	var entries []fingerprint
	batchBytes, refundDays := 0, period{}
	for index, r := range receipts {
		lines, entry, problem := [][]byte(nil), fingerprint{}, ""
		if !r.MayGrow {
			lines, entry, problem = w.selectNewLines(r)
			file.HasGap = file.HasGap || r.RejectionCode != ""
		}
		if !r.MayGrow && r.RejectionCode == "" {
			file.Scheme = cmp.Or(file.Scheme, w.scheme)
			if file.Scheme != w.scheme {
				file.Scheme = mixedScheme
			}
		}
		if problem != "" && !isLegacy {
			w.Logger.Warn("a receipt makes its day a gap", "file", file.Status.Name, "line", r.FileLine, "error", problem)
		}
		if len(lines) > 0 {
			lines = append(lines, w.encodeUnknownDays(file, &r, fmt.Sprint(entry.Content), &refundDays)...)
		}
		if len(lines) > 0 {
			w.fingerprints.putEntry(entry)
			batch, entries = append(batch, lines...), append(entries, entry)
			for _, line := range lines {
				batchBytes += len(line)
			}
		}
		if batchBytes < maxBatchBytes && index < len(receipts)-1 || batch == nil {
			continue
		}
		err := w.fingerprints.writeFiles()
		if err == nil && w.state.IsTimeUnknown { // No later read defers the gap of a saved line again.
			err = w.saveState(false)
		}
		if err == nil && !isLegacy {
			err = w.sink.SaveLines(batch)
		}
		if err != nil {
			return err
		}
		for _, entry := range entries {
			entry.IsSaved = true
			w.fingerprints.putEntry(entry)
		}
		batch, entries, batchBytes = nil, nil, 0
	}
	return w.fingerprints.writeFiles()
}
