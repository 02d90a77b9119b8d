package gateway

// A late sale for an ended day is reported at the next run, since an earlier version would show when it arrived. An
// upload of k buyers shows nothing about one, so its day is listed in the commit that saves it. The aggregators then
// neither call that day exact, nor overlook it if the disk is lost.

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

// lateBuyers has, by ended day, up to k of the buyers whose sales have arrived since the last run.
type lateBuyers map[cell.Day]map[basket.Shopper]bool

// resolveBuyer returns the identity with which sale counts toward k, or basket.Anonymous.
func (e *engine) resolveBuyer(sale *link.Record) basket.Shopper {
	return privacy.ResolveShopper(e.catalog.Privacy, e.shoppers.selectCounted(sale.Shopper), sale.Sequence)
}

// countLateBuyer adds the shopper of r if r is a sale of an ended day.
func (e *engine) countLateBuyer(r *link.Record) {
	if r.Kind != link.KindSale || r.IsDerived() || r.Time >= e.builder.releasedThrough ||
		len(e.state.LateBuyers[r.Day]) >= e.catalog.Privacy.MinShoppers || r.Day >= e.getDay(e.builder.releasedThrough) {
		return
	}
	shopper := e.resolveBuyer(r)
	if shopper == basket.Anonymous || r.SumLines().Cents == 0 {
		return
	}
	if e.state.LateBuyers == nil {
		e.state.LateBuyers = lateBuyers{}
	}
	if e.state.LateBuyers[r.Day] == nil {
		e.state.LateBuyers[r.Day] = map[basket.Shopper]bool{}
	}
	e.state.LateBuyers[r.Day][shopper] = true
}

// listLateUploads lists as withheld each recorded day with k late buyers. The days before the recording are a gap.
func (e *engine) listLateUploads() {
	for day, buyers := range e.state.LateBuyers {
		since := e.builder.recordingSince
		if len(buyers) >= e.catalog.Privacy.MinShoppers && since != 0 && day >= e.getDay(since) {
			e.builder.withholding.add(day, day)
		}
	}
}

// logWithheldDays keeps days, which a batch has just listed, through a crash before the next version. Recovery cannot
// derive them, since the log does not say which transactions were history or corrections.
func (e *engine) logWithheldDays(days daySet) {
	if len(days) > 0 {
		days.coalesceRanges(maxLoggedRangeCount)
		rejectedChanges{WithheldDays: days}.appendTo(e.log)
	}
}
