package importer

import (
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// omitVoidsOfEmptyReceipts empties the voids of receipts that never had an item, such as the sale of a gift card. They
// would always wait at the gateway. The void of a receipt with voided items stays, since another export can sell them.
func (i *Import) omitVoidsOfEmptyReceipts() {
	isEmpty := map[string]bool{}
	for _, e := range i.emptyEntries {
		isEmpty[e.ID] = !slices.ContainsFunc(e.Omissions, func(o receipt.Omission) bool {
			return o.Reason == receipt.ReasonVoidedLine || o.Reason == receipt.ReasonCancelled
		})
	}
	hasEffect := func(p receipt.Transaction) bool { return p.Kind != mapping.KindVoid || !isEmpty[p.OriginalID] }
	i.entries = slices.DeleteFunc(i.entries, func(e *receipt.Entry) bool {
		if e.IsReceipt() && !slices.ContainsFunc(e.Parts, hasEffect) {
			e.Parts, i.emptyEntries = nil, append(i.emptyEntries, e)
		}
		return e.Parts == nil
	})
}

// sumOmissions sets the report's Skipped and SkippedCents. Copies of a receipt count once.
func (i *Import) sumOmissions() {
	var all receipt.Omissions
	for _, s := range i.sources {
		all.Add(s.Skipped...)
	}
	for _, e := range i.entries {
		all.Add(e.Omissions...)
	}
	for _, e := range i.emptyEntries {
		all.Add(e.Omissions...)
		if !slices.ContainsFunc(e.Omissions, func(o receipt.Omission) bool { return o.Reason == receipt.ReasonCancelled }) {
			all.AddOmission("receipts with no item", 0)
		}
	}
	i.report.Skipped, i.report.SkippedCents = map[string]int{}, map[string]int64{}
	for _, o := range all {
		i.report.Skipped[o.Reason], i.report.SkippedCents[o.Reason] = o.Count, o.AmountCents
	}
}
