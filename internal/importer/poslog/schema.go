package poslog

import (
	"cmp"
	"encoding/xml"
	"errors"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// The values of TotalType that are read.
const totalGrand, totalNet, totalTax = "TransactionGrandAmount", "TransactionNetAmount", "TransactionTaxAmount"

// totalIncludedTax is an extension, which tills write with or without a prefix.
const totalIncludedTax = "TransactionTaxIncluded"

// Of an item's quantities, the one whose unit has the highest rank counts.
const rankWeight, rankOtherUnit, rankCount = 1, 2, 3

var unitRanks = map[string]int{
	"LBR": rankWeight, "LB": rankWeight, "KGM": rankWeight, "KG": rankWeight, "GRM": rankWeight, "ONZ": rankWeight,
	"": rankCount, "EA": rankCount, "EACH": rankCount, "PCE": rankCount, "C62": rankCount,
	"PCS": rankCount, "PC": rankCount, "H87": rankCount,
}

// posLogKey identifies a transaction, in its header and in a link to it.
type posLogKey struct {
	RetailStoreID string
	BusinessUnit  []struct {
		posLogUnit
		UnitID []posLogUnit
	}
	WorkstationID   string
	SequenceNumber  string
	BusinessDayDate struct {
		Text string `xml:",chardata"`
		Date string
	}
}

type posLogUnit struct {
	ID       string `xml:",chardata"`
	TypeCode string `xml:",attr"`
}

type posLogLink struct {
	posLogKey
	ReasonCode                 string `xml:",attr"`
	BeginDateTime, EndDateTime string
}

type posLogTransaction struct {
	posLogKey
	posLogFlags
	TransactionStatus string `xml:",attr"`
	TypeCode          string `xml:",attr"`
	ReceiptReprint    *struct{}
	TransactionType   string
	BeginDateTime     string
	EndDateTime       string
	CurrencyCode      string
	TransactionLink   []posLogLink
	ControlLinks      []posLogLink `xml:"ControlTransaction>TransactionLink"`
	RetailTransaction *posLogRetail
	// The lines of these are not recorded.
	CustomerOrderTransaction *posLogRetail
	LineItem                 []posLogLine
	UnknownElements          []struct{ LineItem []posLogLine } `xml:",any"`
}

type posLogRetail struct {
	posLogFlags
	TransactionStatus string `xml:",attr"`
	StatusElement     string `xml:"TransactionStatus"`
	TypeCode          string `xml:",attr"`
	ReceiptReprint    *struct{}
	TransactionType   string
	ReceiptDateTime   string
	CurrencyCode      string
	LineItem          []posLogLine
	NestedLines       []posLogLine `xml:"LineItems>LineItem"`
	Total             []posLogTotal
	TransactionLink   []posLogLink
	CustomerID        string `xml:"LoyaltyAccount>CustomerID"`
	LoyaltyAccountID  string `xml:"LoyaltyAccount>LoyaltyProgram>LoyaltyAccountID"`
}

type posLogTotal struct {
	TotalType string `xml:",attr"`
	Amount    string `xml:",chardata"`
}

type posLogLine struct {
	posLogFlags
	IsWeightItem   posLogFlag `xml:"weightItem,attr"`
	Action         string     `xml:",attr"`
	SequenceNumber string

	Sale, SaleForPickup, SaleForDelivery       *posLogItem
	Return, ReturnForPickup, ReturnForDelivery *posLogItem

	VoidedSequenceNumber string `xml:"Voids>ItemLink"`
	Discount             *struct{ Amount string }
	Tender               *struct {
		PaymentToken string `xml:"CreditDebit>Token"`
		Rounding     posLogRounding
	}
	Rounding          posLogRounding
	TenderChange      *struct{}
	GiftCertificate   *struct{ FaceValueAmount string }
	Tax               []posLogTax
	LoyaltyMembership struct{ LoyaltyID, HouseholdID string }
	LoyaltyReward     *struct {
		// A reward appears as detail, as a summary, or as both.
		IsDetail                                          posLogFlag `xml:"detailedData,attr"`
		IsSummary                                         posLogFlag `xml:"summarizedActivity,attr"`
		RewardLevel, RewardCategory, ExtendedRewardAmount string
		RewardBasis                                       []posLogItem
	}
	UnknownElements []struct {
		XMLName                xml.Name
		ExtendedAmount, Amount string
	} `xml:",any"`
}

// posLogRounding is the rounding of a cash payment. Tills write its amount as a child or as text.
type posLogRounding struct {
	Amount string
	Text   string `xml:",chardata"`
}

type posLogItem struct {
	ItemType             string `xml:",attr"`
	ItemID               string
	MerchandiseHierarchy []struct {
		Text      string `xml:",chardata"`
		ID, Level string `xml:",attr"`
	}
	ExtendedAmount         string
	ExtendedDiscountAmount string
	Quantity               []struct {
		Text              string `xml:",chardata"`
		UnitOfMeasureCode string `xml:",attr"`
	}
	Tax                    []posLogTax
	TaxIncludedInPriceFlag *posLogFlag
	TransactionLink        *posLogLink
}

type posLogTax struct {
	TaxType, TypeCode string `xml:",attr"`
	Amount, Percent   string
	TaxableAmount     struct {
		IsTaxIncluded posLogFlag `xml:"TaxIncludedInTaxableAmountFlag,attr"`
	}
}

// getItem returns the item that the line sells or takes back, or nil.
func (l *posLogLine) getItem() (item *posLogItem, isReturn bool) {
	if sold := cmp.Or(l.Sale, l.SaleForPickup, l.SaleForDelivery); sold != nil {
		return sold, false
	}
	return cmp.Or(l.Return, l.ReturnForPickup, l.ReturnForDelivery), true
}

// parseQuantity returns the item's count, or else its weight.
func (i *posLogItem) parseQuantity() (quantity mapping.Decimal, isWeight bool, _ error) {
	quantity.Integer = 1
	bestRank := 0
	for _, stated := range i.Quantity {
		parsed, err := mapping.ParseDecimal(cmp.Or(strings.TrimSpace(stated.Text), "1"), ".")
		rank := cmp.Or(unitRanks[strings.ToUpper(stated.UnitOfMeasureCode)], rankOtherUnit)
		switch {
		case err != nil:
			return quantity, false, err
		case rank == rankCount && bestRank == rankCount && parsed != quantity:
			return quantity, false, errors.New("the item has two counts; keep one Quantity, apart from a weight")
		case rank > bestRank:
			quantity, bestRank = parsed, rank
		}
	}
	return quantity, bestRank == rankWeight, nil
}

// listStoreIDs returns the ids that can name the store. Other business units are a region, a country or the like.
func (k *posLogKey) listStoreIDs() []string {
	if id := strings.TrimSpace(k.RetailStoreID); id != "" {
		return []string{id}
	}
	var storeIDs, otherIDs []string
	for _, businessUnit := range k.BusinessUnit {
		for _, unit := range append(businessUnit.UnitID, businessUnit.posLogUnit) {
			id := strings.TrimSpace(unit.ID)
			switch {
			case id == "":
			case cmp.Or(unit.TypeCode, businessUnit.TypeCode) == "RetailStore":
				storeIDs = append(storeIDs, id)
			default:
				otherIDs = append(otherIDs, id)
			}
		}
	}
	if storeIDs != nil {
		return storeIDs
	}
	return otherIDs
}

// getDateText returns the key's business date, or else defaultDate.
func (k *posLogKey) getDateText(defaultDate string) string {
	return cmp.Or(strings.TrimSpace(k.BusinessDayDate.Date), strings.TrimSpace(k.BusinessDayDate.Text), defaultDate)
}

var errIncompleteKey = errors.New("WorkstationID or SequenceNumber is missing")

// buildID uses defaultDate if the key has no business date.
func (k *posLogKey) buildID(defaultDate string) (string, error) {
	lane, number := strings.TrimSpace(k.WorkstationID), strings.TrimSpace(k.SequenceNumber)
	if lane == "" || number == "" {
		return "", errIncompleteKey
	}
	day, err := mapping.ParseDate(k.getDateText(defaultDate), "")
	if err != nil {
		return "", err
	}
	return receipt.NewKey(mapping.ScopeLaneDay, lane, day, number).FormatID(), nil
}

// getTotal returns the text of a total, or "".
func (r *posLogRetail) getTotal(totalType string) string {
	for _, total := range r.Total {
		if total.TotalType == totalType {
			return strings.TrimSpace(total.Amount)
		}
	}
	return ""
}

func (r *posLogRetail) hasItem() bool {
	return slices.ContainsFunc(r.LineItem, func(line posLogLine) bool {
		item, _ := line.getItem()
		return item != nil
	})
}

// collectUnreadLines adds to t.LineItem the items in unknown elements, so that they reject the transaction. Beside the
// items of a RetailTransaction they are only an extension's copy.
func (t *posLogTransaction) collectUnreadLines() {
	retail := cmp.Or(t.RetailTransaction, &posLogRetail{})
	unread := posLogRetail{LineItem: retail.NestedLines}
	for _, element := range t.UnknownElements {
		unread.LineItem = append(unread.LineItem, element.LineItem...)
	}
	if unread.hasItem() && !retail.hasItem() && t.findVoidLink() == nil {
		t.LineItem = append(t.LineItem, unread.LineItem...)
	}
}

func (r *posLogRetail) isTendered() bool {
	return slices.ContainsFunc(r.LineItem, func(line posLogLine) bool { return line.Tender != nil })
}

// isNCR reports whether the transaction has the extensions of NCR ACS.
func (r *posLogRetail) isNCR() bool { return r.getTotal("acs:GrossPositive") != "" }
