package poslog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// posLogStatus is what a TransactionStatus or TransactionType says about a transaction. Of two, the greater applies.
type posLogStatus int

const (
	statusFinished posLogStatus = iota
	statusReturn
	statusUnknown
	// statusVoided marks the void of a linked transaction, or else a transaction that was voided before it ended.
	statusVoided
	// statusPostVoided marks the void of a linked transaction, or else a finished transaction that was voided later.
	statusPostVoided
	statusCancelled
	// statusUnfinished marks a transaction that can be finished later under the same number.
	statusUnfinished
	statusTraining
	// statusReprint marks a copy of another transaction under its own number.
	statusReprint
)

// posLogStatuses is keyed by normalizeStatus.
var posLogStatuses = func() map[string]posLogStatus {
	statuses := map[string]posLogStatus{"": statusFinished}
	for status, names := range map[posLogStatus]string{
		statusFinished: "finished complete completed committed closed delivered paid normal totaled " +
			"sale sales exchange retail transaction retailtransaction saletransaction exchangetransaction",
		statusReturn:     "return refund returntransaction",
		statusVoided:     "void voided",
		statusPostVoided: "postvoid postvoided",
		statusCancelled:  "cancel canceled cancelled abort aborted",
		statusUnfinished: "suspend suspended suspendeddeleted suspendedretrieved inprocess failed nosale ignore",
		statusTraining:   "training",
		statusReprint:    mapping.TypeReprint,
	} {
		for name := range strings.FieldsSeq(names) {
			statuses[name] = status
		}
	}
	return statuses
}()

func normalizeStatus(text string) string {
	return strings.ReplaceAll(mapping.NormalizeName(text), " ", "")
}

// listTypes returns each text that states the transaction's status or type, and the name of each flag that does.
func (t *posLogTransaction) listTypes() []string {
	retail := t.RetailTransaction
	texts := []string{t.TransactionStatus, t.TransactionType, t.TypeCode, retail.TransactionStatus,
		retail.StatusElement, retail.TransactionType, retail.TypeCode}
	for _, flags := range [...]*posLogFlags{&t.posLogFlags, &retail.posLogFlags} {
		if flags.isSuspended() {
			texts = append(texts, "Suspended")
		}
		if flags.hasVoidFlag() {
			texts = append(texts, "Voided")
		}
		if flags.isOverring() {
			texts = append(texts, "Overring")
		}
	}
	if t.ReceiptReprint != nil || retail.ReceiptReprint != nil {
		texts = append(texts, "ReceiptReprint")
	}
	return texts
}

// getStatus returns the transaction's status, with an error if that is statusUnknown.
func (t *posLogTransaction) getStatus(mapping *mapping.Mapping) (status posLogStatus, err error) {
	for _, text := range t.listTypes() {
		if text == "" {
			continue
		}
		stated, isKnown := posLogStatuses[normalizeStatus(mapping.TranslateType(text))]
		if !isKnown {
			stated = statusUnknown
			err = fmt.Errorf("the transaction's status or type %.40q is unknown; "+
				"map it to sale or ignore in the mapping's types", strings.TrimSpace(text))
		}
		status = max(status, stated)
	}
	if status != statusUnknown {
		err = nil
	}
	return status, err
}

func (t *posLogTransaction) hasReturnType(mapping *mapping.Mapping) bool {
	return slices.ContainsFunc(t.listTypes(), func(text string) bool {
		return posLogStatuses[normalizeStatus(mapping.TranslateType(text))] == statusReturn
	})
}

func (s posLogStatus) isVoid() bool { return s == statusVoided || s == statusPostVoided }

const reasonControl = "control transactions"

// findSkipReason names the class of a transaction that moved no money, or returns "".
func (t *posLogTransaction) findSkipReason(mapping *mapping.Mapping) string {
	isVoid := t.listVoidLinks(statusFinished) != nil
	switch {
	case t.RetailTransaction != nil:
	case t.CustomerOrderTransaction != nil:
		return "customer orders"
	case !isVoid && t.LineItem == nil:
		return reasonControl
	default:
		t.RetailTransaction = &posLogRetail{}
	}
	retail := t.RetailTransaction
	status, _ := t.getStatus(mapping)
	isVoid = t.listVoidLinks(status) != nil
	isAmountDue := strings.Trim(retail.getTotal(totalGrand), "0.") != "" && !retail.isTendered()
	switch {
	case t.isTraining() || retail.isTraining() || status == statusTraining:
		return "training transactions"
	case status == statusReprint || t.listLinks(isReprintReason) != nil:
		return "reprints"
	case t.isDiscarded() || retail.isDiscarded() || status == statusUnfinished || status == statusCancelled,
		!isVoid && (status == statusVoided || retail.isNCR() && isAmountDue):
		return receipt.ReasonCancelled
	}
	return ""
}

// isRevoked reports whether a skipped transaction contradicts a finished one with its id. A void that was itself
// cancelled does too.
func (t *posLogTransaction) isRevoked(mapping *mapping.Mapping) bool {
	status, _ := t.getStatus(mapping)
	return t.isDiscarded() || t.RetailTransaction.isDiscarded() || status == statusCancelled || status == statusVoided
}

// estimateAmount returns the sold less the returned items of a transaction that is not recorded, as far as their
// amounts are readable.
func (t *posLogTransaction) estimateAmount(decimalCount int) (sum int64) {
	lines := t.LineItem
	if retail := cmp.Or(t.RetailTransaction, t.CustomerOrderTransaction); retail != nil {
		lines = slices.Concat(lines, retail.LineItem)
	}
	for index := range lines {
		sum += lines[index].estimateAmount(decimalCount)
	}
	return sum
}

func (l *posLogLine) estimateAmount(decimalCount int) int64 {
	item, isReturn := l.getItem()
	if item == nil {
		return 0
	}
	amount, _ := mapping.ParseDecimal(strings.TrimSpace(item.ExtendedAmount), ".")
	amount.IsNegative = amount.IsNegative || isReturn
	amountCents, _ := amount.RoundToMinorUnits(decimalCount)
	return amountCents
}

// IsCancelledStatus reports whether text is the status of a transaction that was cancelled before payment.
func IsCancelledStatus(text string) bool {
	return posLogStatuses[normalizeStatus(text)] == statusCancelled
}
