package watch

// Only the lane, number and time of a saved receipt make another one a repeat. Any other receipt is saved, whatever it
// resembles, and the control totals show whether it counts twice.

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
	"github.com/storesum/storesum/internal/receiptid"
)

const (
	// maxBatchBytes fits the smallest outbox.
	maxBatchBytes = 256 << 10
	// mixedScheme is the scheme of a file whose receipts were saved under several.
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

func (w *Watcher) buildFingerprint(r *importer.JournalReceipt) fingerprint {
	content := w.hashSecret(bytes.Join(r.Lines, nil))
	built := fingerprint{UnixTime: r.Time.Unix(), Number: content, ID: content, Content: content}
	if r.Number == "" || r.RejectionCode != "" {
		return built
	}
	built.Number, built.ID = w.hashSecret([]byte(r.Number)), w.hashSecret([]byte(r.ID))
	built.Totals, built.Scheme, built.LacksSeconds = w.hashSecret(fmt.Append(nil, r.Totals)), w.scheme, r.LacksSeconds
	built.Reading = uint32(w.mappingHash + w.Options.Catalog.Revision)
	built.PartCount, built.Originals = uint32(len(r.Lines)), w.hashOriginals(r)
	if r.Lane != "" {
		built.Lane = uint32(w.hashSecret([]byte(r.Lane))) | 1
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
	return false, similar
}

// findDated returns the saved receipt with id, or nil if there is none or id has no date.
func (w *Watcher) findDated(id string) *fingerprint {
	key, idHash := receiptid.ParseID(id), w.hashSecret([]byte(id))
	day, hasDay := key.GetDay()
	if !hasDay {
		return nil
	}
	for _, saved := range w.fingerprints.listByNumber(w.hashSecret([]byte(key.Number)), day.Time()) {
		if saved.ID == idHash {
			return &saved
		}
	}
	return nil
}

// listUnvoidedHalves returns both halves of each receipt whose rows may cross midnight, and of which r voids only one.
func (w *Watcher) listUnvoidedHalves(r *importer.JournalReceipt) (halves []fingerprint) {
	for _, id := range r.HalvableIDs {
		for _, halfID := range receiptid.ListHalfIDs(id) {
			voided, half := w.findDated(id), w.findDated(halfID)
			if voided != nil && half != nil && !slices.Contains(r.HalvableIDs, halfID) &&
				half.getTime().Sub(voided.getTime()).Abs() <= csvfile.MaxInterruptedDuration {
				halves = append(halves, *voided, *half)
			}
		}
	}
	return halves
}

// listRenamedOriginals returns the receipts that r may void or return, and that an earlier mapping has given
// other ids. No control totals show the day to which a refund is linked.
func (w *Watcher) listRenamedOriginals(r *importer.JournalReceipt) (originals []fingerprint) {
	if r.Number == "" || !w.state.HasOtherSchemes {
		return nil
	}
	for _, id := range slices.Compact(slices.Clone(r.OriginalIDs)) {
		key, idHash := receiptid.ParseID(id), w.hashSecret([]byte(id))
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

// encodeRefundGaps returns the lines that make a gap of each day that refunds from first to last can change, if their
// originals are unknown. Each gap has its own id, since an earlier one of that day can have been resolved.
func (w *Watcher) encodeRefundGaps(first, last time.Time) [][]byte {
	return importer.EncodeRefundableLines(w.settings, time.Now().String(), first, last)
}

// saveReceipts saves those of receipts that are whole and new.
func (w *Watcher) saveReceipts(
	file *watchedFile, receipts []importer.JournalReceipt, saveLines func([][]byte) error,
) error {
	var batch [][]byte
	var entries []fingerprint
	batchBytes, hasRefundGaps := 0, map[period]bool{}
	saveBatch := func() error {
		err := w.fingerprints.writeFiles()
		if err == nil && batch != nil {
			err = saveLines(batch)
		}
		for index := 0; err == nil && index < len(entries); index++ {
			entries[index].IsSaved = true
			w.fingerprints.putEntry(entries[index])
		}
		batch, entries, batchBytes = nil, nil, 0
		return err
	}
	for _, r := range receipts {
		if r.MayGrow {
			continue
		}
		file.HasSkippedRecords = file.HasSkippedRecords || r.RejectionCode != ""
		if r.RejectionCode == "" && cmp.Or(file.Scheme, w.scheme) == w.scheme {
			file.Scheme = w.scheme
		} else if r.RejectionCode == "" {
			file.Scheme = mixedScheme
		}
		lines, entry, problem := w.selectNewLines(r)
		if problem != "" {
			w.Logger.Warn("a watched receipt may be missing from its day", "file", file.Status.Name, "line", r.FileLine,
				"error", problem)
		}
		if len(lines) == 0 {
			continue
		}
		if days := (period{}).include(r.RefundTimes...); !days.isEmpty() && !hasRefundGaps[days] {
			lines, hasRefundGaps[days] = append(lines, w.encodeRefundGaps(days.First, days.Last)...), true
		}
		w.fingerprints.putEntry(entry)
		batch, entries = append(batch, lines...), append(entries, entry)
		for _, line := range lines {
			batchBytes += len(line)
		}
		if batchBytes >= maxBatchBytes {
			if err := saveBatch(); err != nil {
				return err
			}
		}
	}
	return cmp.Or(saveBatch(), w.fingerprints.writeFiles())
}
