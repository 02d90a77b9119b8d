package importer

// A journal is read in windows of bounded size. A window has the text that follows a JournalPosition, and before it
// the earlier rows that the readers need: the header, the unsaved receipts, those that prove a convention, and the
// last contextBytes.

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// MaxJournalBytes bounds the time of a read, which verifies all of the earlier text.
	MaxJournalBytes = 512 << 20
	// defaultStepBytes holds a large store's export of one day. Parsing takes 14 times as much memory.
	defaultStepBytes = 16 << 20
	// contextRatio is the step divided by the text that is read again, from which the readers infer a file's conventions.
	contextRatio = 64
)

// ErrJournalReplaced reports that a file no longer starts with the text of its JournalPosition.
var ErrJournalReplaced = errors.New("the file no longer starts with the text that was read")

// ByteRange has the offsets of the first byte of some text, and of the byte after its last.
type ByteRange [2]int64

// JournalPosition says how far a file has been read. Its offsets are in the decompressed and decoded text, and hold
// under any mapping with the same encoding. The zero value is the start, and the JSON encoding preserves it.
type JournalPosition struct {
	// End follows the last whole record, and Hash is that of the text before it.
	End    int64  `json:"end,omitzero"`
	Hash   uint64 `json:"hash,omitzero"`
	Format string `json:"format,omitzero"`
	// Context has the text that the next window repeats. It includes Unsaved, the rows of receipts that it lists again.
	Context []ByteRange `json:"context,omitzero"`
	Unsaved []ByteRange `json:"unsaved,omitzero"`
	// Evidence is in Context too. It has the receipts that prove the till's conventions.
	Evidence []ByteRange `json:"evidence,omitzero"`
	// Header is the last CSV header or the XML declaration, and HeaderLine the line of the first CSV header.
	Header     []byte `json:"header,omitzero"`
	HeaderLine int    `json:"header_line,omitzero"`
	// InheritedHeader is the Header of the content before a truncation, which a till with an open file does not repeat.
	InheritedHeader []byte `json:"inherited_header,omitzero"`
	HasSeconds      bool   `json:"has_seconds,omitzero"`
	HasOwnStore     bool   `json:"has_own_store,omitzero"`
	// UnlistedStore is the start of a store value that the mapping does not list, once a record with one is skipped.
	UnlistedStore string `json:"unlisted_store,omitzero"`
}

// Rewind returns the position from which to read the same content again.
func (p JournalPosition) Rewind() JournalPosition {
	return JournalPosition{Format: p.Format, HeaderLine: p.HeaderLine, InheritedHeader: p.InheritedHeader}
}

// Truncate returns the position from which to read the content that has replaced that of p.
func (p JournalPosition) Truncate() JournalPosition {
	if p.Header != nil {
		p.InheritedHeader = p.Header
	}
	return p.Rewind()
}

// journalSegment is a contiguous part of a file in a window.
type journalSegment struct {
	// index is its start in the window, and offset and line are that in the file. An inherited header has offset -1.
	index, line int
	offset      int64
}

type journalWindow struct {
	text     []byte
	segments []journalSegment
	// newIndex is where the text after the position starts, and prefixHash has all of the file before it.
	newIndex   int
	prefixHash *xxh3.Hasher
	// hasMore is set if the file continues, and isCut if it is an archive that lacks its end.
	hasMore, isCut, isArchive bool
	// isDecoded is set if text is UTF-8 whatever the mapping's encoding is.
	isDecoded bool
}

// openText decompresses and decodes input. A till that does not append leaves NUL bytes in place of truncated text.
func (w *journalWindow) openText(input io.Reader, encodingName string) (io.Reader, error) {
	const bufferBytes = 64 << 10
	buffered := bufio.NewReaderSize(input, bufferBytes)
	if prefix, _ := buffered.Peek(2); string(prefix) == "\x1f\x8b" {
		archive, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, err
		}
		buffered, w.isArchive = bufio.NewReaderSize(archive, bufferBytes), true
	}
	nulCount := 0
	for {
		prefix, err := buffered.Peek(bufferBytes)
		text := bytes.TrimLeft(prefix, "\x00")
		nulCount += len(prefix) - len(text)
		_, _ = buffered.Discard(len(prefix) - len(text)) // These bytes are buffered.
		if len(text) > 0 || errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	prefix, _ := buffered.Peek(receipt.FormatPrefixBytes)
	for _, mark := range []string{"\ufeff", "\xff\xfe", "\xfe\xff"} {
		if bytes.HasPrefix(prefix, []byte(mark)) {
			w.isDecoded = true
			return transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)), nil
		}
	}
	// Records are found by their line breaks, which only UTF-16 does not encode as ASCII does. The mapping's encoding
	// applies only to CSV.
	encoding, _ := htmlindex.Get(cmp.Or(encodingName, "utf-8")) // mapping.Parse has checked the name.
	name, _ := htmlindex.Name(encoding)
	if format, _ := receipt.DetectPrefixFormat(prefix); format != "csv" || !strings.HasPrefix(name, "utf-16") {
		return buffered, nil
	}
	w.isDecoded = true
	// An odd NUL byte is half of the first code unit.
	return encoding.NewDecoder().Reader(io.MultiReader(bytes.NewReader(make([]byte, nulCount%2)), buffered)), nil
}

type lineCounter struct{ count int }

func (c *lineCounter) Write(text []byte) (int, error) {
	c.count += bytes.Count(text, []byte("\n"))
	return len(text), nil
}

// readWindow reads the context of position, and up to stepBytes after it.
func readWindow(
	input io.Reader, encodingName string, position JournalPosition, stepBytes int64,
) (*journalWindow, error) {
	w := &journalWindow{prefixHash: xxh3.New()}
	text, err := w.openText(input, encodingName)
	if err != nil {
		return nil, err
	}
	var window bytes.Buffer
	var lines lineCounter
	offset, prefix := int64(0), io.TeeReader(text, io.MultiWriter(w.prefixHash, &lines))
	for _, kept := range mergeRanges(position.Context, []ByteRange{{position.End, position.End}}) {
		_, skipError := io.CopyN(io.Discard, prefix, kept[0]-offset)
		w.segments, offset = append(w.segments, journalSegment{window.Len(), lines.count + 1, kept[0]}), kept[1]
		_, err := io.CopyN(&window, prefix, kept[1]-kept[0])
		err = cmp.Or(skipError, err)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, ErrJournalReplaced
		} else if err != nil {
			return nil, err
		}
	}
	if position.End > 0 && w.prefixHash.Sum64() != position.Hash {
		return nil, ErrJournalReplaced
	}
	w.newIndex = window.Len()
	count, err := io.CopyN(&window, text, stepBytes)
	w.text, w.hasMore, w.isCut = window.Bytes(), err == nil, errors.Is(err, io.ErrUnexpectedEOF)
	if position.End+count > MaxJournalBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes, so rotate it more often", MaxJournalBytes)
	} else if w.isCut || errors.Is(err, io.EOF) {
		err = nil
	}
	return w, err
}

// newSource returns a source of text, which is from the window.
func (w *journalWindow) newSource(
	ctx context.Context, shared *mapping.Settings, path string, text []byte,
) *receipt.Source {
	s := receipt.NewSource(ctx, shared, path)
	if w.isDecoded { // The mark overrides the mapping's encoding.
		text = append([]byte("\ufeff"), text...)
	}
	s.File = bytes.NewReader(text)
	return s
}

// startsFile reports whether the window has all of the file before its end.
func (w *journalWindow) startsFile() bool { return len(w.segments) == 1 && w.segments[0].offset == 0 }

// prependHeader returns a copy of w that starts with header.
func (w *journalWindow) prependHeader(header []byte) *journalWindow {
	extended := *w
	extended.text, extended.newIndex = slices.Concat(header, w.text), w.newIndex+len(header)
	extended.segments = []journalSegment{{offset: -1}}
	for _, segment := range w.segments {
		segment.index += len(header)
		extended.segments = append(extended.segments, segment)
	}
	return &extended
}

func (w *journalWindow) findSegment(index int) journalSegment {
	next, _ := slices.BinarySearchFunc(w.segments, index+1,
		func(s journalSegment, index int) int { return s.index - index })
	return w.segments[next-1]
}

// getRange returns where the file has text[start:end], which is in one segment. It is empty for an inherited header.
func (w *journalWindow) getRange(start, end int) ByteRange {
	segment := w.findSegment(start)
	if segment.offset < 0 {
		return ByteRange{}
	}
	return ByteRange{segment.offset + int64(start-segment.index), segment.offset + int64(end-segment.index)}
}

// newLineFinder returns a function that gives the file's line number of each of some ascending indexes.
func (w *journalWindow) newLineFinder() func(index int) int {
	previous, line := -1, 0
	return func(index int) int {
		if segment := w.findSegment(index); segment.index > previous {
			previous, line = segment.index, segment.line
		}
		previous, line = index, line+bytes.Count(w.text[previous:index], []byte("\n"))
		return line
	}
}

// mergeRanges returns the union of lists, in ascending order.
func mergeRanges(lists ...[]ByteRange) (merged []ByteRange) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(a, b ByteRange) int { return cmp.Compare(a[0], b[0]) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next[0] <= merged[last][1] {
			merged[last][1] = max(merged[last][1], next[1])
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// containsOffset needs the result of mergeRanges.
func containsOffset(ranges []ByteRange, offset int64) bool {
	next, _ := slices.BinarySearchFunc(ranges, offset+1,
		func(r ByteRange, limit int64) int { return cmp.Compare(r[0], limit) })
	return next > 0 && offset < ranges[next-1][1]
}
