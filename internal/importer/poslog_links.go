package importer

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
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

// findVoidLink returns the link to the transaction that this one voids, or nil.
func (t *posLogTransaction) findVoidLink() *posLogLink {
	return cmp.Or(t.listLinks(func(reasonCode string) bool { return posLogStatuses[reasonCode].isVoid() })...)
}

// findUnexplainedVoidLink returns a link without a reason if status is that of a void, or else nil.
func (t *posLogTransaction) findUnexplainedVoidLink(status posLogStatus) *posLogLink {
	return cmp.Or(t.listLinks(func(reasonCode string) bool { return reasonCode == "" && status.isVoid() })...)
}

func (t *posLogTransaction) listReturnLinks() []*posLogLink {
	return t.listLinks(func(reasonCode string) bool { return posLogStatuses[reasonCode] == statusReturn })
}

func (c *posLogConverter) isLocalLink(link *posLogLink) bool {
	storeIDs := link.listStoreIDs()
	return storeIDs == nil || slices.ContainsFunc(storeIDs, c.isOwnStore)
}

// buildLinkID returns the id of the linked transaction. A link without a business date is dated by its time, as this
// till dates its transactions, and otherwise by defaultDate.
func (c *posLogConverter) buildLinkID(link *posLogLink, defaultDate string) (string, error) {
	text := strings.TrimSpace(cmp.Or(link.EndDateTime, link.BeginDateTime))
	parsed, err := parseTimestamp(text, func(date string) (cell.Day, error) { return parseDate(date, "") })
	if err == nil && link.getDateText("") == "" && c.transaction.getDateText("") != "" && !isPlainDate(text) {
		instant, _ := c.resolveTimestamp(parsed)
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
	day, ownDay := cell.GetDay(instant), cell.GetDay(c.receipt.time)
	lead := getTimeOfDay(c.receipt.time) - getTimeOfDay(instant)
	ownDate, _ := parseDate(c.transaction.getDateText(""), "")
	switch {
	case ownDate == ownDay-1 && lead >= 0 && c.receipt.time.Hour() < latestStartHour:
		return day - 1, nil
	case ownDate == ownDay && lead <= time.Hour, instant.Hour() >= latestStartHour && c.getBusinessDay(instant) == day:
		return day, nil
	}
	return 0, errors.New("the link's time can be on either of two business dates; add its BusinessDayDate")
}

// setOriginalID links a returned item to its sale. It leaves it unlinked if the link is to another store or lacks a
// part of the id, since it could then match an unrelated receipt here.
func (c *posLogConverter) setOriginalID(line *tillLine, item *posLogItem) error {
	links := []*posLogLink{item.TransactionLink}
	if item.TransactionLink == nil {
		links = c.transaction.listReturnLinks()
	}
	for index, link := range links {
		id, err := c.buildLinkID(link, "")
		switch {
		case !c.isLocalLink(link):
			id = ""
		case errors.Is(err, errIncompleteKey):
			c.receipt.addOmission("return links that name no receipt", 0)
		case err != nil:
			return err
		}
		if index > 0 && id != line.originalID {
			return errors.New("the return links to several receipts; put a TransactionLink in each returned item")
		}
		line.originalID = id
	}
	return nil
}

// listLinkedLines returns a line without an amount for each receipt that the transaction voids or returns.
func (c *posLogConverter) listLinkedLines() (lines []tillLine) {
	addLink := func(link *posLogLink, defaultDate string) {
		if link != nil && c.isLocalLink(link) {
			id, _ := c.buildLinkID(link, defaultDate)
			lines = append(lines, tillLine{originalID: id})
		}
	}
	t := c.transaction
	status, _ := t.getStatus(c.mapping)
	addLink(cmp.Or(t.findVoidLink(), t.findUnexplainedVoidLink(status)), t.getDateText(t.getTimeText()))
	for _, link := range t.listReturnLinks() {
		addLink(link, "")
	}
	for index := range t.RetailTransaction.LineItem {
		if item, _ := t.RetailTransaction.LineItem[index].getItem(); item != nil {
			addLink(item.TransactionLink, "")
		}
	}
	return lines
}
