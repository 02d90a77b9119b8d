package poslog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// listLinks returns the links with a matching reason, in the retail part and then in the header.
func (t *posLogTransaction) listLinks(isMatch func(reasonCode string) bool) (matches []*posLogLink) {
	links := t.TransactionLink
	if t.RetailTransaction != nil {
		links = slices.Concat(t.RetailTransaction.TransactionLink, links)
	}
	for index, link := range links {
		if isMatch(normalizeStatus(link.ReasonCode)) {
			matches = append(matches, &links[index])
		}
	}
	return matches
}

func isVoidReason(reasonCode string) bool { return posLogStatuses[reasonCode].isVoid() }

func isReturnReason(reasonCode string) bool { return posLogStatuses[reasonCode] == statusReturn }

func isReprintReason(reasonCode string) bool {
	return reasonCode == mapping.TypeReprint || reasonCode == "receiptreprint"
}

// isUnknownReason reports whether a link with reasonCode is none of a void, a return or a resumed transaction.
func isUnknownReason(reasonCode string) bool {
	return !isVoidReason(reasonCode) && !isReturnReason(reasonCode) && posLogStatuses[reasonCode] != statusUnfinished &&
		!strings.Contains(reasonCode, "resume")
}

// normalizeLinks adds the links of a ControlTransaction to the header, and translates unknown reasons by Mapping.Types.
// Types also has the types of transactions, so in a pure refund it makes a void only of a link that can be one.
func (t *posLogTransaction) normalizeLinks(m *mapping.Mapping, decimalCount int) {
	t.TransactionLink = append(t.TransactionLink, t.ControlLinks...)
	retail := cmp.Or(t.RetailTransaction, &posLogRetail{})
	canBeVoid := func(link *posLogLink) bool {
		status, _ := t.getStatus(m)
		isSale := func(line posLogLine) bool { return line.estimateAmount(decimalCount) > 0 }
		isRefund := status == statusReturn || retail.hasRefund(decimalCount) && !slices.ContainsFunc(retail.LineItem, isSale)
		return !isRefund || slices.Contains(t.listVoidLinks(status), link)
	}
	for _, links := range [...][]posLogLink{t.TransactionLink, retail.TransactionLink} {
		for index, link := range links {
			if link.ReasonCode == "" || !isUnknownReason(normalizeStatus(link.ReasonCode)) {
				continue
			}
			target := m.TranslateType(link.ReasonCode)
			if isReprintReason(normalizeStatus(link.ReasonCode)) && mapping.NormalizeName(target) == "ignore" {
				continue // The same key makes a transaction with a ReceiptReprint element count for nothing.
			}
			if isVoidReason(normalizeStatus(target)) && retail.hasItem() && !canBeVoid(&links[index]) {
				target = "Return"
			}
			links[index].ReasonCode = target
		}
	}
}

// findVoidLink returns the link to the transaction that this one voids, or nil.
func (t *posLogTransaction) findVoidLink() *posLogLink { return cmp.Or(t.listLinks(isVoidReason)...) }

// listVoidLinks returns the links with the reason of a void, or else those that can be a void's under status.
func (t *posLogTransaction) listVoidLinks(status posLogStatus) []*posLogLink {
	if links := t.listLinks(isVoidReason); links != nil {
		return links
	}
	return t.listLinks(func(reasonCode string) bool {
		return isUnknownReason(reasonCode) && (strings.Contains(reasonCode, "void") || status == statusPostVoided ||
			status == statusVoided && (reasonCode == "" || !t.RetailTransaction.hasItem()))
	})
}

// checkVoidLinks requires links to name one transaction, with the reason of a void or with none.
func (c *posLogConverter) checkVoidLinks(links []*posLogLink, defaultDate string) error {
	var ids []string
	for _, link := range links {
		if reasonCode := normalizeStatus(link.ReasonCode); reasonCode != "" && !isVoidReason(reasonCode) {
			return fmt.Errorf("a link with the ReasonCode %.40q can be a void; map it to void or ignore in the "+
				"mapping's types", link.ReasonCode)
		}
		if id, err := c.buildLinkID(link, defaultDate); err == nil {
			ids = append(ids, id)
		}
	}
	if len(slices.Compact(ids)) > 1 {
		return errors.New("the void links to several transactions; give each link its own transaction")
	}
	return nil
}

// checkLinkReasons fails if a transaction with items has a link whose reason is not understood, since it can then
// repeat the items of the linked transaction.
func (c *posLogConverter) checkLinkReasons() error {
	link := cmp.Or(c.transaction.listLinks(func(reasonCode string) bool {
		_, isListed := posLogStatuses[reasonCode]
		return !isListed && isUnknownReason(reasonCode)
	})...)
	if link == nil || !c.transaction.RetailTransaction.hasItem() {
		return nil
	}
	return fmt.Errorf("a link has the unknown ReasonCode %.40q; in the mapping's types, map it to reprint if the "+
		"transaction repeats the linked one, to return if it returns its items, or else to ignore", link.ReasonCode)
}

func (r *posLogRetail) hasRefund(decimalCount int) bool {
	return slices.ContainsFunc(r.LineItem, func(line posLogLine) bool { return line.estimateAmount(decimalCount) < 0 })
}

// listReturnLinks returns the links with the reason of a return, or else, beside a refund, those with an unknown one.
func (c *posLogConverter) listReturnLinks() []*posLogLink {
	links := c.transaction.listLinks(isReturnReason)
	if links == nil && (c.isAllReturned || c.transaction.RetailTransaction.hasRefund(c.DecimalCount)) {
		return c.transaction.listLinks(isUnknownReason)
	}
	return links
}

func (c *posLogConverter) isLocalLink(link *posLogLink) bool {
	storeIDs := link.listStoreIDs()
	return storeIDs == nil || slices.ContainsFunc(storeIDs, c.IsOwnStore)
}

// buildLinkID returns the id of the linked transaction. A link without a business date is dated by its time, as this
// till dates its transactions, and otherwise by defaultDate.
func (c *posLogConverter) buildLinkID(link *posLogLink, defaultDate string) (string, error) {
	text := strings.TrimSpace(cmp.Or(link.EndDateTime, link.BeginDateTime))
	parsed, err := mapping.ParseTimestamp(text, func(date string) (cell.Day, error) { return mapping.ParseDate(date, "") })
	if err == nil && link.getDateText("") == "" && c.transaction.getDateText("") != "" && !mapping.IsPlainDate(text) {
		instant, _ := c.ResolveTimestamp(parsed)
		day, err := c.findTillDay(instant)
		if err != nil {
			return "", err
		}
		text = day.String()
	}
	if link.getDateText(cmp.Or(text, defaultDate)) == "" {
		return "", errIncompleteKey
	}
	return link.buildID(cmp.Or(text, defaultDate))
}

// findTillDay returns the business date that the till gives instant. Its days need not start when the chain's do, so at
// night only the transaction's own date and time show it.
func (c *posLogConverter) findTillDay(instant time.Time) (cell.Day, error) {
	const latestStartHour = 6
	getTimeOfDay := func(t time.Time) time.Duration { return time.Duration(t.Hour()*60+t.Minute()) * time.Minute }
	day, ownDay := cell.GetDay(instant), cell.GetDay(c.receipt.Time)
	lead := getTimeOfDay(c.receipt.Time) - getTimeOfDay(instant)
	ownDate, _ := mapping.ParseDate(c.transaction.getDateText(""), "")
	switch {
	case ownDate == ownDay-1 && lead >= 0 && c.receipt.Time.Hour() < latestStartHour:
		return day - 1, nil
	case ownDate == ownDay && lead <= time.Hour, instant.Hour() >= latestStartHour && c.GetBusinessDay(instant) == day:
		return day, nil
	}
	return 0, errors.New("the link's time can be on either of two business dates; add its BusinessDayDate")
}

// setOriginalID links a returned item to its sale. It leaves it unlinked if the link is to another store or lacks a
// part of the id, since it could then match an unrelated receipt here.
func (c *posLogConverter) setOriginalID(line *receipt.TillLine, item *posLogItem) error {
	links := []*posLogLink{item.TransactionLink}
	if item.TransactionLink == nil {
		links = c.listReturnLinks()
	}
	for index, link := range links {
		id, err := c.buildLinkID(link, "")
		switch {
		case !c.isLocalLink(link):
			id = ""
		case errors.Is(err, errIncompleteKey):
			c.receipt.AddOmission("return links that name no receipt", 0)
		case err != nil:
			return err
		}
		if index > 0 && id != line.OriginalID {
			return errors.New("the return links to several receipts; put a TransactionLink in each returned item")
		}
		line.OriginalID = id
	}
	return nil
}

// listLinkedLines returns a line without an amount for each receipt that the transaction voids or returns.
func (c *posLogConverter) listLinkedLines() (lines []receipt.TillLine) {
	addLink := func(kind mapping.LineKind, link *posLogLink, defaultDate string) {
		if link != nil && c.isLocalLink(link) {
			id, err := c.buildLinkID(link, defaultDate)
			isUnreadable := err != nil && !errors.Is(err, errIncompleteKey)
			if isUnreadable {
				id = ""
			}
			lines = append(lines, receipt.TillLine{Kind: kind, OriginalID: id, HasUnreadableLink: isUnreadable})
		}
	}
	t := c.transaction
	status, _ := t.getStatus(c.Mapping)
	for _, link := range t.listVoidLinks(status) {
		addLink(mapping.KindVoid, link, t.getDateText(t.getTimeText()))
	}
	for _, link := range c.listReturnLinks() {
		addLink(mapping.KindReturn, link, "")
	}
	for index := range t.RetailTransaction.LineItem {
		if item, _ := t.RetailTransaction.LineItem[index].getItem(); item != nil {
			addLink(mapping.KindReturn, item.TransactionLink, "")
		}
	}
	return lines
}
