package importer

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
)

// entry is one valid receipt or JSON line. It is recorded whole or not at all.
type entry struct {
	id   string
	time time.Time
	// plainTime is that of the receipt, and zero for a JSON line, whose id the importer does not derive.
	plainTime time.Time
	rowSpan
	// parts holds the transactions. It is empty for a receipt with no item. The first recordedPartCount are not sent.
	parts             []receiptTransaction
	recordedPartCount int
	source            *source
	fileLines         []int
	// unknownCategories holds the category of each line that is not in the chain file.
	unknownCategories []string
	omissions         omissions
	// originalIDs holds the receipts that this one voids or returns.
	originalIDs []string
	// canBeVoid is set if one of them is voided, or if the type of its row is unreadable.
	canBeVoid bool
	// netCents is the sales less the refunds. For an invalid entry it is an estimate.
	netCents     int64
	contentHash  uint64
	isIdentified bool
	tax          statedTax
	// earlierUnitDifferences is that of the receipt.
	earlierUnitDifferences [2]int64
}

// rowSpan describes the times of a receipt's rows.
type rowSpan struct {
	duration time.Duration
	// rowTimes holds the rows' Unix times if they differ. A valid entry does not keep them.
	rowTimes []int64
	// lacksSeconds is set if no time of the receipt's export has seconds.
	lacksSeconds bool
	// lacksEndTime is set for a voided POSLog transaction that has only the time of its beginning.
	lacksEndTime bool
}

// receiptTransaction is one transaction of an entry.
type receiptTransaction struct {
	partTotal
	originalID string
	// encoded is the JSON line, without a line break.
	encoded []byte
}

// partTotal is what the gateway lists of a transaction's content.
type partTotal struct {
	kind               lineKind
	amountCents, units int64
}

var transactionKinds = map[string]lineKind{
	client.TypeSale: kindSale, client.TypeReturn: kindReturn, client.TypeVoid: kindVoid,
}

func (e *entry) isReceipt() bool { return !e.plainTime.IsZero() }

func (e *entry) getDay() cell.Day { return e.source.getBusinessDay(e.time) }

// isPredecessor reports whether e was cancelled and left its number to the receipt at instant, and cannot be a voided
// copy of it.
func (e *entry) isPredecessor(instant time.Time) bool {
	return len(e.parts) == 0 && e.time.Before(instant) && !e.lacksEndTime &&
		slices.ContainsFunc(e.omissions, func(o omission) bool { return o.reason == reasonCancelled })
}

// parseTransaction parses a JSON line, and sets Shopper as a gateway does, but without a key.
func parseTransaction(encoded []byte) (pos.Transaction, error) {
	transaction, err := pos.Parse(encoded)
	if shopper, isExact := pos.NormalizeShopper(transaction.ShopperID); isExact {
		transaction.Shopper = basket.Shopper(xxh3.HashString(pos.FoldCase(shopper)))
	}
	return transaction, err
}

// addPart validates a JSON line by the gateway's own rules. With an error, e may still get its id, time and original.
func (e *entry) addPart(encoded []byte) error {
	transaction, err := parseTransaction(encoded)
	if !e.isReceipt() {
		link := struct {
			OriginalID string `json:"original_id"`
			Type       pos.Type
		}{transaction.OriginalID, transaction.Type}
		if err != nil {
			_ = json.Unmarshal(encoded, &link) // Whatever is unreadable stays empty.
		}
		e.id, e.time = transaction.ID, transaction.Time
		if link.OriginalID != "" {
			e.originalIDs, e.canBeVoid = []string{link.OriginalID}, link.Type != pos.Return
		}
	}
	if err != nil {
		return err
	}
	added := receiptTransaction{originalID: transaction.OriginalID, encoded: encoded}
	added.kind = transactionKinds[string(transaction.Type)]
	for _, item := range transaction.Items {
		added.amountCents += item.AmountCents
		added.units += item.Units
		if _, isListed := e.source.index.Categories[item.Category]; !isListed {
			e.unknownCategories = append(e.unknownCategories, item.Category)
		}
	}
	if !e.isReceipt() {
		e.netCents = getNetCents(added.kind, added.amountCents)
	}
	if e.source.isBeforeOpening(e.time) {
		return fmt.Errorf("time %s is before %s, when the store opened; check date_order and the till's clock",
			e.time.Format(time.RFC3339), e.source.store.Opened)
	}
	e.parts = append(e.parts, added)
	e.contentHash += transaction.HashContent()
	e.isIdentified = transaction.Shopper != 0
	return nil
}

// compareEntries is a total order by time. At equal times a sale precedes its return, and both precede a void.
func compareEntries(a, b *entry) int {
	if order := a.time.Compare(b.time); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.parts[len(a.parts)-1].kind, b.parts[len(b.parts)-1].kind), cmp.Compare(a.id, b.id),
		bytes.Compare(a.parts[0].encoded, b.parts[0].encoded))
}

func (e *entry) buildRejection(code, message string) Rejection {
	return Rejection{
		File: e.source.path, Lines: e.fileLines, ID: e.id, Code: code, Message: message, AmountCents: e.netCents,
	}
}

// addReceipts adds or rejects each receipt, and releases its lines.
func (s *source) addReceipts(receipts []*receipt, discountSign string) {
	s.addEntries(len(receipts), func(index int) (*entry, error) {
		r := receipts[index]
		e := &entry{id: r.id, time: r.time, plainTime: r.plainTime, rowSpan: r.rowSpan, source: s, fileLines: r.fileLines}
		for _, line := range r.lines {
			e.netCents += getNetCents(line.kind, line.AmountCents)
			if line.originalID != "" {
				e.originalIDs, e.canBeVoid = append(e.originalIDs, line.originalID), e.canBeVoid || line.kind == kindVoid
			}
		}
		if r.err != nil {
			return e, r.err
		}
		r.omitIgnoredLines()
		e.omissions, e.tax, e.earlierUnitDifferences = r.omissions, r.tax, r.earlierUnitDifferences
		transactions, err := r.buildTransactions(discountSign)
		r.lines = nil
		for _, transaction := range transactions {
			encoded, encodeError := json.Marshal(&transaction)
			err = cmp.Or(err, encodeError, e.addPart(encoded))
		}
		return e, err
	})
}

// addEntries builds count entries concurrently, and adds or rejects them in order.
func (s *source) addEntries(count int, buildEntry func(index int) (*entry, error)) {
	entries, buildErrors := make([]*entry, count), make([]error, count)
	runInParallel(count, func(first, end int) {
		for index := first; index < end; index++ {
			entries[index], buildErrors[index] = buildEntry(index)
		}
	})
	s.entries = slices.Grow(s.entries, count)
	for index, e := range entries {
		if buildErrors[index] != nil {
			s.rejections = append(s.rejections, e.buildRecord(codeInvalid, buildErrors[index].Error()))
		} else {
			e.rowTimes = nil
			s.entries = append(s.entries, e)
		}
	}
}

// runInParallel divides the indexes below count into one range for each core.
func runInParallel(count int, runRange func(first, end int)) {
	const minRangeLength = 64
	length := max(count/runtime.GOMAXPROCS(0)+1, minRangeLength)
	var group sync.WaitGroup
	for first := 0; first < count; first += length {
		group.Go(func() { runRange(first, min(first+length, count)) })
	}
	group.Wait()
}
