package importer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
)

// vendorLayout is the export of a ready mapping.
type vendorLayout struct {
	header string
	// formatRow returns the row of a receipt's item at index.
	formatRow func(r *ledgerReceipt, index int, instant time.Time) string
	// damagedFields holds the index of the field that each damage replaces.
	damagedFields map[int]int
}

func (r *ledgerReceipt) formatOrderNumber() string { return strings.ReplaceAll(r.formatID(), "-", "") }

var vendorLayouts = map[string]vendorLayout{
	"square": {squareHeader, func(r *ledgerReceipt, index int, instant time.Time) string {
		number, amount, event := r.formatOrderNumber(), "$"+formatCents(r.amounts[index]), "Payment"
		if r.kind == client.TypeReturn {
			number, amount, event = r.original.formatOrderNumber(), "-"+amount, "Refund"
		}
		return fmt.Sprintf("%s,milk,Milk,1,%s,T%s,Main Street,,%s", instant.Format("2006-01-02,15:04:05"), amount, number,
			event)
	}, map[int]int{damageAmount: 5, damageNumber: 6, damageLane: 7, damageTime: 1}},
	"toast": {toastHeader, func(r *ledgerReceipt, index int, instant time.Time) string {
		return fmt.Sprintf("Main Street,%s,%[1]s%d,%s,milk,1,%s,false,false", r.formatOrderNumber(), index,
			instant.Format("1/2/06 3:04 PM"), formatCents(r.amounts[index]))
	}, map[int]int{damageAmount: 6, damageNumber: 1, damageLane: 0, damageTime: 3}},
	"shopify": {formatOrder(""), func(r *ledgerReceipt, index int, instant time.Time) string {
		order := ",,,0.00,,,,,,"
		if index == 0 {
			order = fmt.Sprintf("Main Street,%s,USD,0.00,paid,,%s,0.00,1.00,%s", instant.Format("2006-01-02 15:04:05 -0700"),
				formatCents(r.sumAmounts()), formatCents(r.sumAmounts()+100))
		}
		return fmt.Sprintf("#%s,,%s,Milk,milk,1,%s", r.formatOrderNumber(), order, formatCents(r.amounts[index]))
	}, map[int]int{damageAmount: 15, damageNumber: 0, damageLane: 14, damageTime: 3}},
}

// restrictLedger removes what the export of format cannot state.
func restrictLedger(ledger []*ledgerReceipt, format string) []*ledgerReceipt {
	if _, isVendor := vendorLayouts[format]; !isVendor {
		return ledger
	}
	for _, r := range ledger {
		if format == "toast" {
			r.time = r.time.Truncate(time.Minute)
		}
	}
	return slices.DeleteFunc(ledger, func(r *ledgerReceipt) bool {
		return r.kind == client.TypeVoid || r.kind == client.TypeReturn && format != "square"
	})
}

func (v vendorLayout) formatRows(receipts []*ledgerReceipt, damages map[*ledgerReceipt]int) string {
	var rows strings.Builder
	for _, r := range receipts {
		damage, instant := damages[r], r.time
		if damage == damageClock {
			instant = instant.AddDate(-27, 0, 0)
		}
		for index := range r.amounts {
			fields := strings.Split(v.formatRow(r, index, instant), ",")
			switch {
			case index != r.number%len(r.amounts) || damage == 0 || damage == damageClock:
			case damage == damageLostField:
				fields = slices.Delete(fields, 1, 2)
			default:
				fields[v.damagedFields[damage]] = map[int]string{damageAmount: "?", damageTime: "noon"}[damage]
			}
			rows.WriteString(strings.Join(fields, ",") + "\n")
		}
	}
	return rows.String()
}
