// Package poslog reads receipts from POSLog XML.
package poslog

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// maxPendingBytes bounds the XML that is decoded at once.
const maxPendingBytes = 4 << 20

// posLogReader reads one POSLog file.
type posLogReader struct {
	*receipt.Source
	splitter *transactionSplitter
	// encoding is that of the XML declaration, or nil if the input is UTF-8.
	encoding     encoding.Encoding
	pending      []pendingTransaction
	pendingBytes int
	// storelessReceipts holds the receipts that name no store, until the file shows whether others do.
	storelessReceipts []*receipt.Receipt
	// voidedReceipts holds the others that are in finishedCopies, until the file shows whether a void links to them.
	voidedReceipts []*receipt.Receipt
	// finishedCopies maps the empty receipt of a Voided transaction to its reading as a finished one.
	finishedCopies map[*receipt.Receipt]*receipt.Receipt
	isVoidedByLink map[string]bool
}

// pendingTransaction is one <Transaction> element. The fields after line are set once it is decoded.
type pendingTransaction struct {
	text       []byte
	line       int
	storeIDs   []string
	skipReason string
	currencies []string
	// estimatedCents is the amount that the report gives if the transaction is not recorded.
	estimatedCents int64
	// linkedLines replaces the lines of a rejected transaction, beside that amount.
	linkedLines  []receipt.TillLine
	receipts     []*receipt.Receipt
	finishedCopy *receipt.Receipt
	err          error
}

func Read(s *receipt.Source) error {
	if s.Mapping.ShopperID == "" {
		return errors.New("a POSLog file needs --mapping, whose shopper_id names the chain's kind of shopper id")
	}
	if err := s.CheckDecimalCount(); err != nil {
		return err
	}
	limiter := &receipt.RecordLimiter{Reader: s.OpenBytes()}
	r := &posLogReader{Source: s, splitter: newTransactionSplitter(limiter)}
	r.finishedCopies, r.isVoidedByLink = map[*receipt.Receipt]*receipt.Receipt{}, map[string]bool{}
	decoder := xml.NewDecoder(r.splitter)
	decoder.CharsetReader = r.setEncoding
	for hasRoot := false; ; limiter.Reset() {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) && hasRoot {
			return r.finishFile()
		} else if err != nil {
			return fmt.Errorf("read XML: %w", err)
		}
		start, isStart := token.(xml.StartElement)
		switch {
		case !isStart:
		case start.Name.Local == "POSLog" || start.Name.Local == "Batch":
			hasRoot = true
		case start.Name.Local == "Transaction":
			hasRoot = true
			line, _ := decoder.InputPos()
			if err := r.queueTransaction(start, line); err != nil {
				return err
			}
		case !hasRoot:
			return fmt.Errorf("the root element is <%s>; expected <POSLog> or <Transaction>", start.Name.Local)
		default:
			s.Skipped.AddOmission("elements other than <Transaction>", 0)
			if err := decoder.Skip(); err != nil {
				return fmt.Errorf("read XML: %w", err)
			}
			if len(r.splitter.elements) > 0 {
				return fmt.Errorf("<%s> contains transactions; expected them in <POSLog> or <Batch>", start.Name.Local)
			}
		}
	}
}

// setEncoding honors the XML declaration, unless a byte order mark has already selected UTF-16.
func (r *posLogReader) setEncoding(label string, input io.Reader) (_ io.Reader, err error) {
	if strings.EqualFold(label, "utf-16") {
		return input, nil
	}
	r.encoding, err = htmlindex.Get(label)
	if err != nil {
		return nil, err
	}
	return r.encoding.NewDecoder().Reader(input), nil
}

func (r *posLogReader) queueTransaction(placeholder xml.StartElement, line int) error {
	pending := pendingTransaction{line: line}
	for _, index := range placeholder.Attr {
		pending.text = r.splitter.elements[index.Value]
		delete(r.splitter.elements, index.Value)
	}
	r.pending = append(r.pending, pending)
	r.pendingBytes += len(pending.text)
	if r.pendingBytes < maxPendingBytes {
		return nil
	}
	return r.addPending()
}

// addPending decodes the pending transactions concurrently, and adds them to the import in order.
func (r *posLogReader) addPending() error {
	receipt.RunInParallel(len(r.pending), func(first, end int) {
		for index := first; index < end; index++ {
			r.decodeTransaction(&r.pending[index])
		}
	})
	var receipts []*receipt.Receipt
	_, isEmptyMapped := r.StoreAliases[""]
	for _, p := range r.pending {
		if p.storeIDs == nil && isEmptyMapped {
			p.storeIDs = []string{""}
		}
		store := ""
		if p.storeIDs != nil {
			store = p.storeIDs[max(slices.IndexFunc(p.storeIDs, r.IsOwnStore), 0)]
		}
		switch {
		case p.err != nil && r.IsJournal:
			receipts = append(receipts, &receipt.Receipt{FileLines: []int{p.line}, Err: p.err, Lines: estimateLinks(p.text)})
		case p.err != nil:
			return fmt.Errorf("transaction at line %d: %w", p.line, p.err)
		case p.storeIDs != nil && !r.MatchStore(store):
			r.Skipped.AddOmission(receipt.ReasonOtherStore, p.estimatedCents)
			for index := 0; index < len(p.storeIDs) && r.IsJournal && p.receipts != nil; index++ {
				r.NoteSkippedStore(p.storeIDs[index], p.receipts[0].Time)
			}
		case p.receipts == nil:
			r.Skipped.AddOmission(p.skipReason, p.estimatedCents)
		default:
			switch {
			case p.storeIDs == nil:
				r.storelessReceipts = append(r.storelessReceipts, p.receipts...)
			case p.finishedCopy != nil:
				r.voidedReceipts = append(r.voidedReceipts, p.receipts...)
			default:
				receipts = append(receipts, p.receipts...)
			}
			first := p.receipts[0]
			if p.finishedCopy != nil {
				r.finishedCopies[first] = p.finishedCopy
			}
			for _, mark := range p.currencies {
				cmp.Or(p.finishedCopy, first).SetError(r.CheckCurrency(mark))
			}
			if first.Err != nil {
				first.Lines = append([]receipt.TillLine{{Line: client.Line{AmountCents: p.estimatedCents}}}, p.linkedLines...)
			} else if first.HasKind(mapping.KindVoid) {
				r.isVoidedByLink[first.Lines[0].OriginalID] = true
			}
			if err := r.CountLines(max(len(first.Lines), 1)); err != nil {
				return err
			}
		}
	}
	r.pending, r.pendingBytes = nil, 0
	r.AddReceipts(receipts, mapping.SignNegative)
	return nil
}

// finishFile takes the receipts that name no store for this store's, if no other receipt names one. A Voided
// transaction to which a void links had finished, so an earlier export can have it as a sale.
func (r *posLogReader) finishFile() error {
	if err := r.addPending(); err != nil {
		return err
	}
	for empty, finished := range r.finishedCopies {
		if r.isVoidedByLink[empty.ID] {
			*empty = *finished
		}
	}
	for _, storeless := range r.storelessReceipts {
		if len(r.StoreMatches) > 0 && len(storeless.Lines) > 0 {
			storeless.SetError(errors.New(`the transaction names no store, and others do; correct it, or add "" to stores`))
		}
	}
	r.AddReceipts(slices.Concat(r.storelessReceipts, r.voidedReceipts), mapping.SignNegative)
	slices.SortStableFunc(r.Entries, func(a, b *receipt.Entry) int { return a.FileLines[0] - b.FileLines[0] })
	return nil
}

func (r *posLogReader) decodeTransaction(p *pendingTransaction) {
	var input io.Reader = bytes.NewReader(p.text)
	if r.encoding != nil {
		input = r.encoding.NewDecoder().Reader(input)
	}
	var transaction posLogTransaction
	filter := &tokenFilter{decoder: xml.NewDecoder(input)}
	p.err = xml.NewTokenDecoder(filter).Decode(&transaction)
	if syntaxError, isSyntaxError := errors.AsType[*xml.SyntaxError](p.err); isSyntaxError {
		syntaxError.Line += p.line - 1
	}
	transaction.normalizeLinks(r.Mapping, r.DecimalCount)
	transaction.collectUnreadLines()
	p.storeIDs, p.skipReason = transaction.listStoreIDs(), transaction.findSkipReason(r.Mapping)
	var containerError error
	if p.skipReason == reasonControl {
		containerError = filter.checkContainers(r.Mapping)
	}
	if containerError != nil { // It can still be a training or cancelled transaction.
		transaction.RetailTransaction = &posLogRetail{}
		p.skipReason = transaction.findSkipReason(r.Mapping)
	}
	p.estimatedCents = transaction.estimateAmount(r.DecimalCount)
	converter := posLogConverter{
		Source:      r.Source,
		transaction: &transaction,
		receipt:     &receipt.Receipt{FileLines: []int{p.line}},
	}
	if p.skipReason == "" {
		converter.receipt.SetError(containerError)
	}
	switch {
	case p.err != nil:
	case p.skipReason == "":
		p.receipts, p.linkedLines = converter.buildReceipts(), converter.listLinkedLines()
	// It becomes a receipt with no item, so that a finished copy of it is rejected.
	case p.skipReason == receipt.ReasonCancelled && transaction.isRevoked(r.Mapping) && converter.setIdentity() == nil:
		converter.receipt.AddOmission(p.skipReason, p.estimatedCents)
		status, _ := transaction.getStatus(r.Mapping)
		converter.receipt.LacksEndTime = status == statusVoided &&
			transaction.EndDateTime+transaction.RetailTransaction.ReceiptDateTime == ""
		p.receipts, converter.receipt = []*receipt.Receipt{converter.receipt}, &receipt.Receipt{FileLines: []int{p.line}}
		if status == statusVoided && transaction.findVoidLink() == nil && converter.convertTransaction() == nil {
			p.finishedCopy = converter.receipt
		}
	}
	if p.err == nil && (p.skipReason == "" || p.finishedCopy != nil) {
		converter.receipt.SetError(filter.checkAttributes(r.Mapping))
		p.currencies = slices.Concat(
			filter.currencies,
			[]string{
				mapping.ParseCurrency(transaction.CurrencyCode),
				mapping.ParseCurrency(transaction.RetailTransaction.CurrencyCode),
			},
		)
	}
}
