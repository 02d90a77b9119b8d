package importer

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
)

// maxPendingBytes bounds the XML that is decoded at once.
const maxPendingBytes = 4 << 20

// posLogReader reads one POSLog file.
type posLogReader struct {
	*source
	splitter *transactionSplitter
	// encoding is that of the XML declaration, or nil if the input is UTF-8.
	encoding     encoding.Encoding
	pending      []pendingTransaction
	pendingBytes int
	// storelessReceipts holds the receipts that name no store, until the file shows whether others do.
	storelessReceipts []*receipt
	// voidedReceipts holds the others that are in finishedCopies, until the file shows whether a void links to them.
	voidedReceipts []*receipt
	// finishedCopies maps the empty receipt of a Voided transaction to its reading as a finished one.
	finishedCopies map[*receipt]*receipt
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
	linkedLines  []tillLine
	receipts     []*receipt
	finishedCopy *receipt
	err          error
}

func readPOSLog(s *source) error {
	if s.mapping.ShopperID == "" {
		return errors.New("a POSLog file needs --mapping, whose shopper_id names the chain's kind of shopper id")
	}
	limiter := &recordLimiter{Reader: s.openBytes()}
	r := &posLogReader{source: s, splitter: newTransactionSplitter(limiter)}
	r.finishedCopies, r.isVoidedByLink = map[*receipt]*receipt{}, map[string]bool{}
	decoder := xml.NewDecoder(r.splitter)
	decoder.CharsetReader = r.setEncoding
	for hasRoot := false; ; limiter.reset() {
		token, err := decoder.Token()
		syntaxError, isSyntaxError := errors.AsType[*xml.SyntaxError](err)
		if errors.Is(err, io.EOF) && hasRoot || s.isGrowing && isSyntaxError && syntaxError.Msg == "unexpected EOF" {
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
			s.skipped.addOmission("elements other than <Transaction>", 0)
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
	runInParallel(len(r.pending), func(first, end int) {
		for index := first; index < end; index++ {
			r.decodeTransaction(&r.pending[index])
		}
	})
	var receipts []*receipt
	_, isEmptyMapped := r.storeAliases[""]
	for _, p := range r.pending {
		if p.storeIDs == nil && isEmptyMapped {
			p.storeIDs = []string{""}
		}
		switch {
		case p.err != nil:
			return fmt.Errorf("transaction at line %d: %w", p.line, p.err)
		case p.storeIDs != nil && !r.matchStore(p.storeIDs[max(slices.IndexFunc(p.storeIDs, r.isOwnStore), 0)]):
			r.skipped.addOmission(reasonOtherStore, p.estimatedCents)
		case p.receipts == nil:
			r.skipped.addOmission(p.skipReason, p.estimatedCents)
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
				cmp.Or(p.finishedCopy, first).setError(r.checkCurrency(mark))
			}
			if first.err != nil {
				first.lines = append([]tillLine{{Line: client.Line{AmountCents: p.estimatedCents}}}, p.linkedLines...)
			} else if first.hasKind(kindVoid) {
				r.isVoidedByLink[first.lines[0].originalID] = true
			}
			if err := r.countLines(max(len(first.lines), 1)); err != nil {
				return err
			}
		}
	}
	r.pending, r.pendingBytes = nil, 0
	r.addReceipts(receipts, signNegative)
	return nil
}

// finishFile takes the receipts that name no store for this store's, if no other receipt names one. A Voided
// transaction to which a void links had finished, so an earlier export can have it as a sale.
func (r *posLogReader) finishFile() error {
	if err := r.addPending(); err != nil {
		return err
	}
	for empty, finished := range r.finishedCopies {
		if r.isVoidedByLink[empty.id] {
			*empty = *finished
		}
	}
	for _, storeless := range r.storelessReceipts {
		if len(r.storeMatches) > 0 && len(storeless.lines) > 0 {
			storeless.setError(errors.New(`the transaction names no store, and others do; correct it, or add "" to stores`))
		}
	}
	r.addReceipts(slices.Concat(r.storelessReceipts, r.voidedReceipts), signNegative)
	slices.SortStableFunc(r.entries, func(a, b *entry) int { return a.fileLines[0] - b.fileLines[0] })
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
	transaction.normalizeLinks(r.mapping, r.decimalCount)
	transaction.collectUnreadLines()
	p.storeIDs, p.skipReason = transaction.listStoreIDs(), transaction.findSkipReason(r.mapping)
	p.estimatedCents = transaction.estimateAmount(r.decimalCount)
	converter := posLogConverter{source: r.source, transaction: &transaction, receipt: &receipt{fileLines: []int{p.line}}}
	switch {
	case p.err != nil:
	case p.skipReason == "":
		p.receipts, p.linkedLines = converter.buildReceipts(), converter.listLinkedLines()
	// It becomes a receipt with no item, so that a finished copy of it is rejected.
	case p.skipReason == reasonCancelled && transaction.isRevoked(r.mapping) && converter.setIdentity() == nil:
		converter.receipt.addOmission(p.skipReason, p.estimatedCents)
		status, _ := transaction.getStatus(r.mapping)
		converter.receipt.lacksEndTime = status == statusVoided &&
			transaction.EndDateTime+transaction.RetailTransaction.ReceiptDateTime == ""
		p.receipts, converter.receipt = []*receipt{converter.receipt}, &receipt{fileLines: []int{p.line}}
		if status == statusVoided && transaction.findVoidLink() == nil && converter.convertTransaction() == nil {
			p.finishedCopy = converter.receipt
		}
	}
	if p.err == nil && (p.skipReason == "" || p.finishedCopy != nil) {
		converter.receipt.setError(filter.checkAttributes(r.mapping))
		p.currencies = slices.Concat(filter.currencies,
			[]string{parseCurrency(transaction.CurrencyCode), parseCurrency(transaction.RetailTransaction.CurrencyCode)})
	}
}
