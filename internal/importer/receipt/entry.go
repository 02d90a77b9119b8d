package receipt

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/receiptid"
)

// Entry is one valid receipt or JSON line. It is recorded whole or not at all.
type Entry struct {
	ID   string
	Time time.Time
	// plainTime is that of the receipt, and zero for a JSON line, whose id the importer does not derive.
	plainTime time.Time
	rowSpan
	// Parts holds the transactions. It is empty for a receipt with no item. The first RecordedPartCount are not sent.
	Parts             []Transaction
	RecordedPartCount int
	Source            *Source
	FileLines         []int
	// UnknownCategories holds the category of each line that is not in the chain file.
	UnknownCategories []string
	Omissions         Omissions
	// OriginalIDs holds the receipts that this one voids or returns.
	OriginalIDs []string
	// CanBeVoid is set if it voids a receipt, or if the type of its row is unreadable.
	CanBeVoid bool
	// LacksOriginal is set if it can be a void or a return whose original is unreadable.
	LacksOriginal bool
	// Currency is the code that a JSON line names, or "".
	Currency string
	// NetCents is the sales less the refunds. For an invalid entry it is an estimate.
	NetCents     int64
	ContentHash  uint64
	IsIdentified bool
	Tax          statedTax
}

// rowSpan describes the times of a receipt's rows.
type rowSpan struct {
	Duration time.Duration
	// RowTimes holds the rows' Unix times if they differ. A valid entry does not keep them.
	RowTimes []int64
	// LacksSeconds is set if no time of the receipt's export has seconds.
	LacksSeconds bool
	// LacksEndTime is set for a voided POSLog transaction that has only the time of its beginning.
	LacksEndTime bool
}

// Transaction is one transaction of an entry.
type Transaction struct {
	PartTotal
	OriginalID string
	// Encoded is the JSON line, without a line break.
	Encoded []byte
}

// PartTotal is what the gateway lists of a transaction's content.
type PartTotal struct {
	Kind               mapping.LineKind
	AmountCents, Units int64
}

var TransactionKinds = map[string]mapping.LineKind{
	client.TypeSale: mapping.KindSale, client.TypeReturn: mapping.KindReturn, client.TypeVoid: mapping.KindVoid,
}

func (e *Entry) IsReceipt() bool { return !e.plainTime.IsZero() }

func (e *Entry) GetDay() cell.Day { return e.Source.GetBusinessDay(e.Time) }

// IsPredecessor reports whether e was cancelled and left its number to the receipt at instant, and cannot be a voided
// copy of it.
func (e *Entry) IsPredecessor(instant time.Time) bool {
	return len(e.Parts) == 0 && e.Time.Before(instant) && !e.LacksEndTime &&
		slices.ContainsFunc(e.Omissions, func(o Omission) bool { return o.Reason == ReasonCancelled })
}

// ParseTransaction parses a JSON line, and sets Shopper as a gateway does, but without a key.
func ParseTransaction(encoded []byte) (pos.Transaction, error) {
	transaction, err := pos.Parse(encoded)
	if shopper, isExact := pos.NormalizeShopper(transaction.ShopperID); isExact {
		transaction.Shopper = basket.Shopper(xxh3.HashString(pos.FoldCase(shopper)))
	}
	return transaction, err
}

// AddPart validates a JSON line by the gateway's own rules. With an error, e may still get its id, time and original.
func (e *Entry) AddPart(encoded []byte) error {
	transaction, err := ParseTransaction(encoded)
	if !e.IsReceipt() {
		e.ID, e.Time, e.Currency = transaction.ID, transaction.Time, transaction.Currency
		links := []TillLine{{OriginalID: transaction.OriginalID, Kind: TransactionKinds[string(transaction.Type)]}}
		if err != nil {
			links = estimateJSONLinks(bytes.TrimPrefix(encoded, []byte(MalformedMark)))
		}
		for _, link := range links {
			e.AddLink(link)
		}
	}
	if err != nil {
		return err
	}
	added := Transaction{OriginalID: transaction.OriginalID, Encoded: encoded}
	added.Kind = TransactionKinds[string(transaction.Type)]
	for _, item := range transaction.Items {
		added.AmountCents += item.AmountCents
		added.Units += item.Units
		if _, isListed := e.Source.Index.Categories[item.Category]; !isListed {
			e.UnknownCategories = append(e.UnknownCategories, item.Category)
		}
	}
	if !e.IsReceipt() {
		e.NetCents = GetNetCents(added.Kind, added.AmountCents)
	}
	if e.Source.IsBeforeOpening(e.Time) {
		return fmt.Errorf("time %s is before %s, when the store opened; check date_order and the till's clock",
			e.Time.Format(time.RFC3339), e.Source.Store.Opened)
	}
	e.Parts = append(e.Parts, added)
	e.ContentHash += transaction.HashContent()
	e.IsIdentified = transaction.Shopper != 0
	return nil
}

// CompareEntries is a total order by time. At equal times a sale precedes its return, and both precede a void.
func CompareEntries(a, b *Entry) int {
	if order := a.Time.Compare(b.Time); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Parts[len(a.Parts)-1].Kind, b.Parts[len(b.Parts)-1].Kind), cmp.Compare(a.ID, b.ID),
		bytes.Compare(a.Parts[0].Encoded, b.Parts[0].Encoded))
}

func (e *Entry) BuildRejection(code, message string) Rejection {
	return Rejection{
		File: e.Source.Path, Lines: e.FileLines, ID: e.ID, Code: code, Message: message, AmountCents: e.NetCents,
	}
}

// AddReceipts adds or rejects each receipt, and releases its lines.
func (s *Source) AddReceipts(receipts []*Receipt, discountSign string) {
	s.AddEntries(len(receipts), func(index int) (*Entry, error) {
		r := receipts[index]
		e := &Entry{ID: r.ID, Time: r.Time, plainTime: r.PlainTime, rowSpan: r.rowSpan, Source: s, FileLines: r.FileLines}
		for _, line := range r.Lines {
			e.NetCents += GetNetCents(line.Kind, line.AmountCents)
			e.AddLink(line)
		}
		if r.Err != nil {
			return e, r.Err
		}
		r.OmitIgnoredLines()
		e.Omissions, e.Tax = r.Omissions, r.Tax
		transactions, err := r.buildTransactions(discountSign)
		r.Lines = nil
		for _, transaction := range transactions {
			encoded, encodeError := json.Marshal(&transaction)
			err = cmp.Or(err, encodeError, e.AddPart(encoded))
		}
		return e, err
	})
}

// AddEntries builds count entries concurrently, and adds or rejects them in order.
func (s *Source) AddEntries(count int, buildEntry func(index int) (*Entry, error)) {
	entries, buildErrors := make([]*Entry, count), make([]error, count)
	RunInParallel(count, func(first, end int) {
		for index := first; index < end; index++ {
			entries[index], buildErrors[index] = buildEntry(index)
		}
	})
	s.Entries = slices.Grow(s.Entries, count)
	for index, e := range entries {
		if buildErrors[index] != nil {
			s.Rejections = append(s.Rejections, e.BuildRecord(CodeInvalid, buildErrors[index].Error()))
		} else {
			e.RowTimes = nil
			s.Entries = append(s.Entries, e)
		}
	}
}

// RunInParallel divides the indexes below count into one range for each core.
func RunInParallel(count int, runRange func(first, end int)) {
	const minRangeLength = 64
	length := max(count/runtime.GOMAXPROCS(0)+1, minRangeLength)
	var group sync.WaitGroup
	for first := 0; first < count; first += length {
		group.Go(func() { runRange(first, min(first+length, count)) })
	}
	group.Wait()
}

// HashIdentity hashes the id of e and the times of its first and last rows. Without an id or a time it hashes the
// position in the file, which equals no valid receipt's hash.
func (e *Entry) HashIdentity() uint64 {
	if e.ID == "" || e.Time.IsZero() {
		return xxh3.HashString(fmt.Sprint(e.Source.Path, e.FileLines[:1], e.Time.Unix()))
	}
	return xxh3.HashStringSeed(e.ID, uint64(e.Time.Unix())+uint64(e.Duration/time.Second)<<40)
}

func (e *Entry) ListTotals() []PartTotal {
	totals := make([]PartTotal, len(e.Parts))
	for index, p := range e.Parts {
		totals[index] = p.PartTotal
	}
	return totals
}

// ListPossibleTimes returns the times that the receipt has under each date_order.
func (e *Entry) ListPossibleTimes() []time.Time {
	times := []time.Time{e.Time}
	if e.Source.DateOrder != "" {
		day := cell.GetDay(e.plainTime)
		for _, other := range mapping.ListReorderedDays(day, e.Source.DateOrder) {
			if other != day {
				times = append(times, e.Time.AddDate(0, 0, int(other-day)))
			}
		}
	}
	return times
}

func (e *Entry) GetLaneDay() LaneDay {
	return LaneDay{receiptid.ParseID(e.ID).Lane, cell.GetDay(e.Time)}
}

type LaneDay struct {
	lane string
	Day  cell.Day
}
