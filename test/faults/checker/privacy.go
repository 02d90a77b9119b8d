package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// closeDelay is the default late window, plus the hour in which the close runs.
const closeDelay = 7 * time.Hour

// releaseTracker follows which raw lines each cell holds, version by version.
type releaseTracker struct {
	*storeModel
	previous, state *storeState
	contents        map[cellKey]lineSet
	// detailedRefunds holds the returns that state newly shows with a category or an hour, by the day paid.
	detailedRefunds map[int]lineSet
	firstOpenDay    int
}

// checkReleases checks the privacy properties and the day close against the raw baskets. It stops at the first cell
// whose lines it cannot find, because every later finding would follow from that one.
func (m *storeModel) checkReleases() {
	t := releaseTracker{storeModel: m, state: m.states[0], contents: map[cellKey]lineSet{}, firstOpenDay: firstDay}
	for _, version := range slices.Sorted(maps.Keys(m.states))[1:] {
		t.previous, t.state, t.detailedRefunds = t.state, m.states[version], map[int]lineSet{}
		t.removeRetractedCells()
		for _, key := range t.listChangedKeys() {
			t.report.addEvents("wire_cells", 1)
			err := t.attributeCell(key)
			if errors.Is(err, errUndecided) {
				t.report.addUndecided(fmt.Sprintf("store %s: %s: %v", m.store.ID, t.describeCell(key), err))
				return
			}
			if err != nil {
				t.addViolation(checkPartition, "%s: %v", t.describeCell(key), err)
				return
			}
		}
		t.state.setRawDays(t.previous, t.listBookedLines)
		t.checkRefundBatches()
		t.checkClosedDays()
	}
}

func (t *releaseTracker) removeRetractedCells() {
	for _, day := range t.state.sentDays {
		for key := range t.previous.days[day] {
			if _, exists := t.state.days[day][key]; exists {
				continue
			}
			if t.state.getVersion() <= t.LastUnforcedVersion {
				t.addViolation(checkIncrements, "%s: retracted outside a forced release", t.describeCell(key))
			}
			for _, group := range t.contents[key] {
				group.cells[key.view] = nil
			}
			delete(t.contents, key)
		}
	}
}

// listChangedKeys orders the cells from fine to coarse, which keeps the candidates of each few.
func (t *releaseTracker) listChangedKeys() (keys []cellKey) {
	for _, day := range t.state.sentDays {
		for key, values := range t.state.days[day] {
			if values != t.previous.days[day][key] {
				keys = append(keys, key)
			}
		}
	}
	getCoarseness := func(key cellKey) int {
		if key.product == 0 {
			return len(t.catalog.Products)
		}
		return len(t.catalog.Products[key.product].Members)
	}
	slices.SortFunc(keys, func(a, b cellKey) int {
		return cmp.Or(a.view-b.view, a.slot-b.slot, getCoarseness(a)-getCoarseness(b), a.day-b.day, a.product-b.product)
	})
	return keys
}

// attributeCell finds the sales and the returns that a cell has gained, and checks their shopper counts.
func (t *releaseTracker) attributeCell(key cellKey) error {
	values, before := t.state.days[key.day][key], t.previous.days[key.day][key]
	sign := int64(1)
	if key.view == viewBreakdownOut || key.view == viewWeeklyOut {
		sign = -1
	}
	salesChange := amount{sign * (values.SalesCents - before.SalesCents), sign * (values.Units - before.Units)}
	sales, err := t.attributeChange(key, salesChange, t.canHoldSale)
	if err != nil {
		return fmt.Errorf("sales: %w", err)
	}
	refundChange := amount{
		sign * (values.RefundCents - before.RefundCents), sign * (values.RefundUnits - before.RefundUnits),
	}
	refunds, err := t.attributeChange(key, refundChange, t.canHoldRefund)
	if err != nil {
		return fmt.Errorf("refunds: %w", err)
	}
	t.checkSales(key, sales)
	if unlinked := refunds.selectGroups((*lineGroup).isUnlinkedReturn); unlinked != nil && key.slot != slotWholeDays {
		t.report.addEvents("hourly_cells_with_unlinked_returns", 1)
		if count := unlinked.countShoppers(); count < minShoppers {
			t.addViolation(checkRefunds, "%s: its new unlinked returns have %d returners", t.describeCell(key), count)
		}
	}
	if key.slot >= slotRepeatedHours && key.slot != slotWholeDays {
		t.report.addEvents("repeated_hour_cells", 1)
	}
	for _, refund := range refunds {
		if key.view != viewBreakdownOut && (key.slot != slotWholeDays || key.product != 0) {
			t.detailedRefunds[refund.day] = append(t.detailedRefunds[refund.day], refund)
		}
	}
	return nil
}

// attributeChange adds to a cell the groups that sum to change, out of those that no cell of its view holds yet.
func (t *releaseTracker) attributeChange(
	key cellKey, change amount, canHold func(cellKey, *lineGroup) bool,
) (lineSet, error) {
	if change == (amount{}) {
		return nil, nil
	}
	isCandidate := func(group *lineGroup) bool {
		return group.cells[key.view] == nil && canHold(key, group) && group.batch.SentAt.Before(t.state.firstSeenAt)
	}
	var candidates lineSet
	for day := key.day - correctionWindowDays; day <= key.day+correctionWindowDays; day++ {
		candidates = append(candidates, t.groupsByDay[day].selectGroups(isCandidate)...)
	}
	added, err := findSubset(candidates, change)
	for _, group := range added {
		group.cells[key.view] = &key
		if group.negativeCents < 0 && t.firstNegativeVersions[key] == 0 {
			t.firstNegativeVersions[key] = t.state.getVersion()
		}
	}
	t.contents[key] = append(t.contents[key], added...)
	return added, err
}

func (t *releaseTracker) canHoldSale(key cellKey, group *lineGroup) bool {
	return group.isSale() && t.canFoldInto(key, group)
}

// canFoldInto follows docs/internals/folding.md, for sales and unlinked returns.
func (t *releaseTracker) canFoldInto(key cellKey, group *lineGroup) bool {
	if key.view == viewRefundsPaid || !t.catalog.mayContain(key.product, group.category) {
		return false
	}
	if key.isWeekly() {
		return canBeInWeeklyCell(key, group)
	}
	if key.view != viewPartition {
		// The breakdown repeats lines that the day's folded cells hold.
		folded := group.cells[viewPartition]
		return folded != nil && folded.day == key.day && folded.product != group.category &&
			(key.view == viewBreakdownIn || folded.product == key.product)
	}
	if key.slot != slotWholeDays {
		return group.day == key.day && group.hour == key.slot
	}
	// Only a settle can book a sale on an earlier day.
	return group.day <= key.day || t.state.getVersion() > t.LastUnforcedVersion
}

// canHoldRefund follows "Refunds" in docs/internals/folding.md.
func (t *releaseTracker) canHoldRefund(key cellKey, group *lineGroup) bool {
	if group.isSale() {
		return false
	}
	if key.view != viewPartition && group.cells[viewPartition] == nil {
		return false // No view shows a refund before it is released by sale date.
	}
	if key.view == viewRefundsPaid {
		return group.day <= key.day || t.state.getVersion() > t.LastUnforcedVersion
	}
	if group.isUnlinkedReturn() {
		return t.canFoldInto(key, group)
	}
	if group.isTotal {
		saleCell := group.sale.cells[viewPartition]
		return saleCell != nil && key == cellKey{saleCell.day, viewPartition, slotWholeDays, 0}
	}
	if key.view == viewBreakdownOut {
		column := group.cells[viewBreakdownIn]
		return column != nil && column.day == key.day && key.product == 0 // It moves out of the day cell.
	}
	saleCell := group.sale.cells[key.view]
	if saleCell == nil {
		return false
	}
	if key.view == viewBreakdownIn {
		return *saleCell == key && group.cells[viewPartition].slot == slotWholeDays
	}
	return *saleCell == key || key == cellKey{saleCell.day, viewPartition, slotWholeDays, 0}
}

func (t *releaseTracker) checkSales(key cellKey, added lineSet) {
	if len(added) == 0 {
		return
	}
	buyerCount := t.contents[key].selectGroups((*lineGroup).isSale).countShoppers()
	if buyerCount < minShoppers {
		t.addViolation(checkThreshold, "%s: its raw lines have %d buyers", t.describeCell(key), buyerCount)
	}
	// A day cell that began with refunds states the shoppers of its whole day.
	returnerCount := t.contents[key].selectGroups((*lineGroup).isUnlinkedReturn).countShoppers()
	if key.slot != slotWholeDays && int64(max(buyerCount, returnerCount)) < t.state.days[key.day][key].shoppers {
		t.addViolation(checkThreshold, "%s: it overstates its %d buyers", t.describeCell(key), buyerCount)
	}
	if added.countShoppers() < minShoppers && t.state.getVersion() <= t.LastUnforcedVersion {
		t.addViolation(checkIncrements, "%s: the sales added since version %d have %d buyers",
			t.describeCell(key), t.previous.getVersion(), added.countShoppers())
	}
	for _, group := range added {
		if key.view != viewPartition || group.day == key.day {
			continue
		}
		t.report.addEvents("posted_late_line_groups", 1)
		if !t.state.isPostedLate(group.day) || !t.state.isPostedLate(key.day) {
			t.addViolation(checkDayClose, "%s: it holds %v, but posted_late lacks a day", t.describeCell(key), group)
		}
	}
}

func (t *releaseTracker) checkRefundBatches() {
	for day, refunds := range t.detailedRefunds {
		t.report.addEvents("refund_batches", 1)
		if count := refunds.countShoppers(); count < minShoppers {
			t.addViolation(checkRefunds, "version %d shows the category or hour of refunds paid on %s to %d returners: %v",
				t.state.getVersion(), formatDay(day), count, refunds)
		}
	}
}

// checkClosedDays requires that a closed day with enough buyers holds all sales that arrived while it was open.
func (t *releaseTracker) checkClosedDays() {
	for ; !t.store.getTime(t.firstOpenDay+1, 0, 0).Add(closeDelay).After(t.state.getReleasedThrough()); t.firstOpenDay++ {
		day := t.firstOpenDay
		sales := t.groupsByDay[day].selectGroups(func(group *lineGroup) bool {
			return group.isSale() && group.batch.GatewayClock.Before(t.store.getTime(day+1, 0, 0))
		})
		if sales.countShoppers() < minShoppers {
			continue
		}
		t.report.addEvents("closed_days", 1)
		missing := sales.selectGroups(func(group *lineGroup) bool {
			return group.cells[viewPartition] == nil || group.cells[viewPartition].day != day
		})
		// Late sales that a later day's close could not book make the day withheld again, and so does a late return
		// that waits for its sale or arrived after the day.
		hasPendingLine := slices.ContainsFunc(t.groupsByDay[day], func(group *lineGroup) bool {
			waitsForSale := group.sale != nil && group.sale.cells[viewPartition] == nil
			mayWait := group.isSale() ||
				group.isLate() && (waitsForSale || !group.batch.GatewayClock.Before(t.store.getTime(day+1, 0, 0)))
			return mayWait && group.cells[viewPartition] == nil &&
				group.batch.SentAt.Before(t.state.firstSeenAt)
		})
		if len(missing) > 0 || t.state.isWithholding(day) && !hasPendingLine {
			t.addViolation(checkDayClose, "version %d: closed day %s lacks the lines %v, or is withheld: {%v}",
				t.state.getVersion(), formatDay(day), missing, t.state.summary)
		}
	}
}

func (t *releaseTracker) describeCell(key cellKey) string {
	return fmt.Sprintf("version %d, cell %+v = %+v", t.state.getVersion(), key, t.state.days[key.day][key])
}
