package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
)

var (
	formatReaders = map[string]func(*source) error{"jsonl": readJSONLines, "csv": readCSV, "poslog": readPOSLog}
	// jsonStartPattern matches a JSON object at the start of one of the first lines. CSV would double its quotes.
	jsonStartPattern = regexp.MustCompile(`^(?:.*\n){0,5}\{"[^"]`)
)

// source is one file of an import, and what has been read from it. Sources are read concurrently.
type source struct {
	*settings
	ctx  context.Context
	path string
	file io.ReaderAt
	// hasOwnStore, otherStore and storeMatches describe the store ids seen in the file.
	hasOwnStore  bool
	otherStore   string
	storeMatches map[string]bool
	// dateOrder is the order in which the file's numeric dates were read, or "" if it has none.
	dateOrder string
	// currencies holds the currency marks of the file's receipts, and whether each can be the import's currency.
	currencies map[string]bool
	// hasExactNumber is set if no spreadsheet has rounded the file's receipt numbers.
	hasExactNumber bool
	// hasCalendarDates is set if the date in an id is no business date.
	hasCalendarDates bool
	// isGrowing is set if the file is cut after a whole record, so that its XML root may lack the end tag.
	isGrowing bool

	entries    []*entry
	rejections []rejectedRecord
	skipped    omissions
	warnings   []string
	// totals is set only for the totals file.
	totals map[cell.Day]dayreport.Totals
}

func newSource(ctx context.Context, shared *settings, path string) *source {
	return &source{settings: shared, ctx: ctx, path: path, storeMatches: map[string]bool{}, currencies: map[string]bool{}}
}

// readFile opens the file for readContent.
func (s *source) readFile(readContent func(*source) error) error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	s.file = file
	return s.readContent(readContent)
}

// readContent calls read, and requires a file that names stores to name this one.
func (s *source) readContent(read func(*source) error) error {
	if err := read(s); err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	if !s.hasOwnStore && s.otherStore != "" {
		return fmt.Errorf("%s: no row belongs to store %[2]s; if the till calls it %[3]q, add stores: {%[3]q: %[2]s} "+
			"to the mapping", s.path, s.store.ID, s.otherStore)
	}
	return nil
}

func (s *source) readExport(format string) (err error) {
	if format == "" {
		format, err = s.detectFormat()
		if err != nil {
			return err
		}
	}
	readFormat, isKnown := formatReaders[strings.ToLower(format)]
	if !isKnown {
		return fmt.Errorf("--format is %q; expected jsonl, csv or poslog", format)
	}
	if err := readFormat(s); err != nil {
		return err
	}
	return s.checkTaxes()
}

// ReadAt fails once the import is cancelled.
func (s *source) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	count, err := s.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("the input must be a readable regular file: %w", err)
	}
	return count, err
}

// openDecoded reads the file from its start. A byte order mark overrides decoder.
func (s *source) openDecoded(decoder transform.Transformer) io.Reader {
	return transform.NewReader(io.NewSectionReader(s, 0, math.MaxInt64), unicode.BOMOverride(decoder))
}

func (s *source) openBytes() io.Reader { return s.openDecoded(transform.Nop) }

func (s *source) openText() io.Reader {
	encoding, _ := htmlindex.Get(cmp.Or(s.mapping.Encoding, "utf-8")) // parseMapping has checked the name.
	return s.openDecoded(encoding.NewDecoder())
}

func (s *source) detectFormat() (string, error) {
	prefix, err := io.ReadAll(io.LimitReader(s.openBytes(), 4096))
	if err != nil {
		return "", err
	}
	text := strings.TrimSpace(string(prefix))
	switch {
	case text == "":
		return "", errors.New("the file is empty")
	case strings.HasPrefix(text, "PK\x03\x04") || strings.HasPrefix(text, "\x1f\x8b"):
		return "", errors.New("the file is a workbook or an archive; save it as CSV, or extract it")
	case text[0] == '<':
		return "poslog", nil
	case text[0] == '{' || text[0] == '[' || jsonStartPattern.MatchString(text):
		return "jsonl", nil
	}
	return "csv", nil
}

// matchStore reports whether the till's store value is the bundle's store.
func (s *source) matchStore(value string) bool {
	isOwn, isCached := s.storeMatches[value]
	if !isCached {
		isOwn = s.isOwnStore(value)
		s.storeMatches[strings.Clone(value)] = isOwn
	}
	if isOwn {
		s.hasOwnStore = true
		return true
	}
	s.otherStore = cmp.Or(s.otherStore, value)
	return false
}

// resolveTimestamp returns the instant in the store's zone, with and without the mapping's time_zone.
func (s *source) resolveTimestamp(parsed timestamp) (instant, plainInstant time.Time) {
	location := s.store.Calendar.GetLocation(cell.GetDay(parsed.written))
	return parsed.toInstant(cmp.Or(s.mapping.location, location)).In(location), parsed.toInstant(location).In(location)
}

func (s *source) addWarning(message string) {
	if !slices.Contains(s.warnings, message) {
		s.warnings = append(s.warnings, message)
	}
}
