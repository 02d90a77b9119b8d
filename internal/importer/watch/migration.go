package watch

// The state of earlier releases is converted once. Release 0.6.0 wrote version 1, which has no number, and kept the
// periods of possible losses. Release 0.5.0 kept no fingerprints: it marked each finished file by its name, size and
// time, and the read part of each file by its inode.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
)

const markPrefix, progressPrefix, formerLanesAnnotation = "file:", "file:progress:", "watch:1:former_lanes"

// hashedMappingFields are those of the JSON whose hash is the seed of a progress annotation.
var hashedMappingFields = strings.Fields("ShopperID Stores Categories VoidStyle Currency CurrencyDecimals TimeZone " +
	"PricesIncludeTax TaxRate ProratesTax Types LoyaltyElement Columns Rules Fractions ShippingIsTaxed ReceiptScope " +
	"DateOrder DecimalSeparator Encoding Returns ReturnPrefix DiscountSign WritesEqualRows FirstRowColumns Location")

// savedPrefix describes the first size bytes of a file, whose whole receipts release 0.5.0 has saved.
type savedPrefix struct {
	size       int64
	seed, hash uint64
}

type migration struct {
	// losses has the periods of which receipts may be lost, and that are no gaps yet.
	losses []period
	// prefixes is keyed by the name of a progress annotation. marks has the names of all annotations of release 0.5.0.
	prefixes map[string]savedPrefix
	marks    map[string]bool
}

func hashEarlierMapping(m *mapping.Mapping) uint64 {
	var values map[string]json.RawMessage
	_ = json.Unmarshal(encodeJSON(m), &values) // It is an object, or null.
	if values == nil {
		return xxh3.HashString("null")
	}
	var members []string
	for _, name := range hashedMappingFields {
		members = append(members, fmt.Sprintf("%q:%s", name, values[name]))
	}
	return xxh3.HashString("{" + strings.Join(members, ",") + "}")
}

// prepareMigration follows the decoding of the fields that the current version has too.
func (w *Watcher) prepareMigration(annotations map[string][]byte) *migration {
	m := &migration{prefixes: map[string]savedPrefix{}, marks: map[string]bool{}}
	for name, value := range annotations {
		if strings.HasPrefix(name, markPrefix) {
			m.marks[name] = true
		}
		if decoder := encoding.NewDecoder(value); strings.HasPrefix(name, progressPrefix) {
			m.prefixes[name] = savedPrefix{int64(decoder.ReadUvarint()), hashEarlierMapping(w.Options.Mapping),
				decoder.ReadUvarint()}
		}
	}
	if w.state.Version == stateVersion {
		return m
	}
	var directory struct{ Doubt period }
	_ = json.Unmarshal(annotations[directoryAnnotation], &directory) // It is absent in a new outbox.
	m.losses = append(m.losses, directory.Doubt)
	if annotations[formerLanesAnnotation] != nil {
		w.obsoleteAnnotations[formerLanesAnnotation] = true
	}
	for id, file := range w.files {
		var earlier struct {
			Unread, Unreadable period
			Path               string
			LegacySize         int64  `json:"legacy_size"`
			LegacyHash         uint64 `json:"legacy_hash"`
		}
		_ = json.Unmarshal(annotations[file.getAnnotationName()], &earlier) // loadState has decoded it.
		m.losses, file.isChanged = append(m.losses, earlier.Unreadable), true
		file.IsFinished = file.IsFinished && earlier.Unread.isEmpty()
		if earlier.Path != "" {
			file.MovedPath = []byte(earlier.Path)
		}
		if earlier.LegacySize > 0 {
			m.prefixes[fmt.Sprint(progressPrefix, id.Inode)] = savedPrefix{earlier.LegacySize, 0, earlier.LegacyHash}
		}
	}
	return m
}

// migrateState precedes every read and every saveState of this process.
func (w *Watcher) migrateState(ctx context.Context) error {
	m := w.migration
	if m == nil {
		return nil
	}
	var lines [][]byte
	for _, lost := range m.losses {
		lines = append(lines, w.encodeDayGaps(lost)...)
		if !lost.isEmpty() && w.mayHaveLinks() {
			lines = append(lines, w.encodeRefundGaps(lost.First, lost.Last)...)
		}
	}
	// An empty directory can be the mount point of the one that has the files.
	hasFiles := len(w.current.files) > 0 && w.current.problem == nil
	if hasFiles && len(m.marks)+len(m.prefixes) > 0 {
		isFound, err := w.fingerprintSavedPrefixes(ctx)
		if err != nil {
			return err
		} else if stopTime := cmp.Or(w.sink.GetStopTime(), w.current.storeTime); !isFound {
			lines = append(lines, w.encodeDayGaps(period{stopTime.Add(-closeDelay), stopTime})...)
		}
	}
	if lines != nil {
		if err := w.sink.SaveLines(lines); err != nil {
			return err
		}
		w.Logger.Warn("receipts may have been lost before the upgrade, so their days are gaps until their totals agree")
	}
	m.losses, w.state.Version = nil, stateVersion
	if !hasFiles && len(m.marks) > 0 {
		return nil
	}
	if err := w.saveState(false); err != nil { // The fingerprints must outlast a restart before the marks are deleted.
		return err
	}
	for name := range m.marks {
		w.obsoleteAnnotations[name] = true
	}
	w.migration = nil
	return nil
}

func (w *Watcher) encodeDayGaps(p period) (lines [][]byte) {
	last := w.settings.GetBusinessDay(p.Last)
	for day := max(w.settings.GetBusinessDay(p.First), last-mapping.DaysPerYear); !p.isEmpty() && day <= last; day++ {
		start, _ := w.getCalendar().GetDayBounds(day)
		lines = append(lines, importer.EncodeGapLine("upgrade", "", start))
	}
	return lines
}

// fingerprintSavedPrefixes reports whether the files have every prefix. A copy or a mount changes inodes, so any file
// can have a prefix that is too long to be a header.
func (w *Watcher) fingerprintSavedPrefixes(ctx context.Context) (areAllFound bool, err error) {
	isFound := map[savedPrefix]bool{}
	for _, file := range w.files {
		var content []byte
		if file.withContent(func(input *io.SectionReader) (err error) {
			content, err = io.ReadAll(io.LimitReader(input, importer.MaxJournalBytes))
			return err
		}) != nil {
			continue // The read of the file reports the error.
		}
		request := w.newRequest(file, importer.JournalPosition{}, readState{JournalState: importer.JournalGrowing})
		savedSize, status := int64(0), file.Status
		for name, prefix := range w.migration.prefixes {
			isCandidate := prefix.size >= headBytes || name == fmt.Sprint(progressPrefix, file.id.Inode)
			if isCandidate && 0 <= prefix.size && prefix.size <= int64(len(content)) &&
				xxh3.HashSeed(content[:prefix.size], prefix.seed) == prefix.hash {
				isFound[prefix], savedSize = true, max(savedSize, prefix.size)
			}
		}
		version := xxh3.HashString(fmt.Sprintln(status.Name, status.Size, status.ModifiedAt))
		if w.migration.marks[fmt.Sprintf("%s%016x", markPrefix, version)] {
			savedSize, request.State = int64(len(content)), importer.JournalClosed
			seed := hashEarlierMapping(w.Options.Mapping)
			isFound[savedPrefix{savedSize, seed, xxh3.HashSeed(content, seed)}] = true
		}
		request.IsLegacy = true
		journal, err := importer.ReadJournal(ctx, bytes.NewReader(content[:savedSize]), request)
		if err == nil {
			err = w.saveReceipts(file, journal.Receipts, func([][]byte) error { return nil })
		} else {
			err = ctx.Err()
		}
		if err != nil {
			return false, err
		}
	}
	for _, prefix := range w.migration.prefixes {
		if prefix.size > 0 && !isFound[prefix] {
			return false, nil
		}
	}
	return true, nil
}
