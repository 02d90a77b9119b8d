package receipt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"strings"
	"time"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/mapping"
)

// Source is one file of an import, and what has been read from it. Sources are read concurrently.
type Source struct {
	*mapping.Settings
	ctx  context.Context
	Path string
	File io.ReaderAt
	// HasOwnStore, OtherStore and StoreMatches describe the store ids seen in the file.
	HasOwnStore  bool
	OtherStore   string
	StoreMatches map[string]bool
	// UnlistedStores has the times of a journal's skipped records, by each store value that the mapping does not list.
	UnlistedStores map[string][]time.Time
	// DateOrder is the order in which the file's numeric dates were read, or "" if it has none.
	DateOrder string
	// Currencies holds the currency marks of the file's receipts, and whether each can be the import's currency.
	Currencies map[string]bool
	// HasExactNumber is set if no spreadsheet has rounded the file's receipt numbers.
	HasExactNumber bool
	// HasSentIDs is set if the file states its ids, so that no mapping derives them.
	HasSentIDs bool
	// HasCalendarDates is set if the date in an id is no business date.
	HasCalendarDates bool
	// IsJournal is set for a part of a watched file. No one will correct it, so a malformed record is rejected alone.
	IsJournal bool
	// Rows is set only for a CSV journal, as is EvidenceLines, whose receipts prove the till's conventions.
	Rows          []Row
	EvidenceLines []int
	// TentativeLines has the first line of each receipt of a CSV journal whose amounts later rows can change.
	TentativeLines []int

	Entries    []*Entry
	Rejections []RejectedRecord
	Skipped    Omissions
	// Totals is set only for the totals file.
	Totals map[cell.Day]dayreport.Totals
}

// Row is a header or another row of a CSV file that is not empty.
type Row struct {
	Line int
	// Lane is the normalized value of the lane column, whether or not the receipt's id has it.
	Lane     string
	IsHeader bool
	// MayContinue is set if it can take fields from the row before it.
	MayContinue bool
}

func NewSource(ctx context.Context, shared *mapping.Settings, path string) *Source {
	return &Source{Settings: shared, ctx: ctx, Path: path, StoreMatches: map[string]bool{}, Currencies: map[string]bool{}}
}

// ReadFile opens the file for ReadContent.
func (s *Source) ReadFile(readContent func(*Source) error) error {
	file, err := os.Open(s.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	s.File = file
	return s.ReadContent(readContent)
}

// ReadContent calls read, and requires a file that names stores to name this one. A watcher reports
// UnlistedStores itself.
func (s *Source) ReadContent(read func(*Source) error) error {
	if err := read(s); err != nil {
		return fmt.Errorf("%s: %w", s.Path, err)
	}
	if err := s.CheckOwnStore(); err != nil {
		return fmt.Errorf("%s: %w", s.Path, err)
	}
	return nil
}

// CheckOwnStore fails if the file has named stores, and not this one.
func (s *Source) CheckOwnStore() error {
	if !s.HasOwnStore && s.OtherStore != "" && len(s.UnlistedStores) == 0 {
		return fmt.Errorf("no row belongs to store %[1]s; if the till calls it %[2]q, add stores: {%[2]q: %[1]s} "+
			"to the mapping", s.Store.ID, s.OtherStore)
	}
	return nil
}

// ReadAt fails once the import is cancelled.
func (s *Source) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	count, err := s.File.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("the input must be a readable regular file: %w", err)
	}
	return count, err
}

// openDecoded reads the file from its start. A byte order mark overrides decoder.
func (s *Source) openDecoded(decoder transform.Transformer) io.Reader {
	return transform.NewReader(io.NewSectionReader(s, 0, math.MaxInt64), unicode.BOMOverride(decoder))
}

func (s *Source) OpenBytes() io.Reader { return s.openDecoded(transform.Nop) }

func (s *Source) OpenText() io.Reader {
	encoding, _ := htmlindex.Get(cmp.Or(s.Mapping.Encoding, "utf-8")) // Parse has checked the name.
	return s.openDecoded(encoding.NewDecoder())
}

// MatchStore reports whether the till's store value is the bundle's store.
func (s *Source) MatchStore(value string) bool {
	isOwn, isCached := s.StoreMatches[value]
	if !isCached {
		isOwn = s.IsOwnStore(value)
		s.StoreMatches[strings.Clone(value)] = isOwn
	}
	if isOwn {
		s.HasOwnStore = true
		return true
	}
	s.OtherStore = cmp.Or(s.OtherStore, value)
	return false
}

// ResolveTimestamp returns the instant in the store's zone, with and without the mapping's time_zone.
func (s *Source) ResolveTimestamp(parsed mapping.Timestamp) (instant, plainInstant time.Time) {
	location := s.Store.Calendar.GetLocation(cell.GetDay(parsed.Written))
	return parsed.ToInstant(cmp.Or(s.Mapping.Location, location)).In(location), parsed.ToInstant(location).In(location)
}

// CheckCurrency notes that a receipt has the currency mark, and fails if the import has another currency.
func (s *Source) CheckCurrency(mark string) error {
	if mark == "" {
		return nil
	}
	isAllowed, isNoted := s.Currencies[mark]
	if !isNoted {
		isAllowed = s.Currency == "" || chain.CanBeSameCurrency(mark, s.Currency)
		s.Currencies[strings.Clone(mark)] = isAllowed
	}
	if !isAllowed {
		return fmt.Errorf("the amount is in %.20s, and the import's currency is %s", mark, s.Currency)
	}
	return nil
}

// jsonStartPattern matches a JSON object at the start of one of the first lines. CSV would double its quotes.
var jsonStartPattern = regexp.MustCompile(`^(?:.*\n){0,5}\{"[^"]`)

// FormatPrefixBytes is how much of a file decides its format.
const FormatPrefixBytes = 4096

// DetectFormat returns "jsonl", "csv" or "poslog".
func (s *Source) DetectFormat() (string, error) {
	prefix, err := io.ReadAll(io.LimitReader(s.OpenBytes(), FormatPrefixBytes))
	if err != nil {
		return "", err
	}
	return DetectPrefixFormat(prefix)
}

// DetectPrefixFormat is DetectFormat for the start of a file, without a byte order mark.
func DetectPrefixFormat(prefix []byte) (string, error) {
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
