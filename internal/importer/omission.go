package importer

import "slices"

// The reasons in Report.Skipped that several readers give.
const (
	reasonOtherStore  = "records of other stores"
	reasonVoidedLine  = "voided or cancelled lines"
	reasonCancelled   = "cancelled or suspended transactions"
	reasonIncludedTax = "taxes included in prices"
)

// omission sums what an import leaves out for one reason.
type omission struct {
	reason      string
	count       int
	amountCents int64
}

// omissions has one element for each reason. A file or receipt has few.
type omissions []omission

func (o *omissions) add(added ...omission) {
	for _, next := range added {
		index := slices.IndexFunc(*o, func(known omission) bool { return known.reason == next.reason })
		if index < 0 {
			*o = append(*o, next)
			continue
		}
		(*o)[index].count += next.count
		(*o)[index].amountCents += next.amountCents
	}
}

// addOmission counts one record or amount that is left out.
func (o *omissions) addOmission(reason string, amountCents int64) {
	o.add(omission{reason, 1, amountCents})
}

// omitVoidsOfEmptyReceipts empties the voids of receipts that never had an item, such as the sale of a gift card. They
// would always wait at the gateway. The void of a receipt with voided items stays, since another export can sell them.
func (i *Import) omitVoidsOfEmptyReceipts() {
	isEmpty := map[string]bool{}
	for _, e := range i.emptyEntries {
		isEmpty[e.id] = !slices.ContainsFunc(e.omissions, func(o omission) bool {
			return o.reason == reasonVoidedLine || o.reason == reasonCancelled
		})
	}
	hasEffect := func(p receiptTransaction) bool { return p.kind != kindVoid || !isEmpty[p.originalID] }
	i.entries = slices.DeleteFunc(i.entries, func(e *entry) bool {
		if e.isReceipt() && !slices.ContainsFunc(e.parts, hasEffect) {
			e.parts, i.emptyEntries = nil, append(i.emptyEntries, e)
		}
		return e.parts == nil
	})
}

// sumOmissions sets the report's Skipped and SkippedCents. Copies of a receipt count once.
func (i *Import) sumOmissions() {
	var all omissions
	for _, s := range i.sources {
		all.add(s.skipped...)
	}
	for _, e := range i.entries {
		all.add(e.omissions...)
	}
	for _, e := range i.emptyEntries {
		all.add(e.omissions...)
		if !slices.ContainsFunc(e.omissions, func(o omission) bool { return o.reason == reasonCancelled }) {
			all.addOmission("receipts with no item", 0)
		}
	}
	i.report.Skipped, i.report.SkippedCents = map[string]int{}, map[string]int64{}
	for _, o := range all {
		i.report.Skipped[o.reason], i.report.SkippedCents[o.reason] = o.count, o.amountCents
	}
}
