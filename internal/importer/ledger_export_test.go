package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
)

// ledgerReceipt is a sale, a return or a void of a till whose numbers restart with each business day.
type ledgerReceipt struct {
	lane, number int
	date         string
	time         time.Time
	kind         string
	original     *ledgerReceipt
	// amounts has one element for each item, and is empty for a void.
	amounts []int64
}

func (r *ledgerReceipt) formatID() string {
	return fmt.Sprintf("%d-%s-%d", r.lane, strings.ReplaceAll(r.date, "-", ""), r.number)
}

func (r *ledgerReceipt) sumAmounts() (sum int64) {
	for _, amountCents := range r.amounts {
		sum += amountCents
	}
	return sum
}

// generateLedger returns three days of two lanes in the order of time. They trade until after midnight.
func generateLedger(random *rand.Rand) (ledger []*ledgerReceipt) {
	for _, date := range []string{"2027-01-03", "2027-01-04", "2027-01-05"} {
		instant := must(time.ParseInLocation(time.DateTime, date+" 09:00:00", caseCatalog.Stores[0].Calendar.GetLocation(0)))
		end, numbers := instant.Add(17*time.Hour), map[int]int{}
		for instant.Before(end) {
			r := &ledgerReceipt{lane: 1 + random.IntN(2), date: date, time: instant, kind: client.TypeSale}
			numbers[r.lane]++
			r.number = numbers[r.lane]
			for range 1 + random.IntN(3) {
				// Equal rows can need writes_equal_rows, which TestReceiptOfEqualRowsNeedsEvidence covers.
				amountCents := 100 + random.Int64N(5000)
				for slices.Contains(r.amounts, amountCents) {
					amountCents += 10
				}
				r.amounts = append(r.amounts, amountCents)
			}
			if last := len(ledger) - 1; last >= 0 && ledger[last].kind == client.TypeSale && random.IntN(6) == 0 {
				r.kind, r.original, r.amounts = client.TypeReturn, ledger[last], []int64{50}
				if random.IntN(2) == 0 {
					r.kind, r.amounts = client.TypeVoid, nil
				}
			}
			// Some receipts are so close that their rows interleave.
			pause := time.Duration(5+random.IntN([]int{20, 7000, 7000}[random.IntN(3)])) * time.Second
			ledger, instant = append(ledger, r), instant.Add(pause)
		}
	}
	return ledger
}

// exportStyle is how one till writes its exports.
type exportStyle struct {
	format, delimiter, dateLayout           string
	hasScanTimes, hasLineNumbers, isCapital bool
}

func generateStyle(random *rand.Rand, format string) exportStyle {
	if _, isVendor := vendorLayouts[format]; isVendor {
		return exportStyle{format: format, hasLineNumbers: format == "toast"}
	}
	return exportStyle{
		format, []string{",", ";", "\t"}[random.IntN(3)], []string{time.DateOnly, "02.01.2006", "2 Jan 2006"}[random.IntN(3)],
		random.IntN(2) == 0, random.IntN(2) == 0, random.IntN(2) == 0,
	}
}

// formatMapping returns the mapping. Without usesBusinessDate, numbers after midnight collide with the next day's.
func (s exportStyle) formatMapping(usesBusinessDate bool) string {
	if _, isVendor := vendorLayouts[s.format]; isVendor {
		return readReadyMapping(s.format)
	}
	columns := "date: Date, original_date: Original Date"
	if usesBusinessDate {
		columns = "business_date: Business Date, original_date: Original Business Date"
	}
	if s.hasLineNumbers {
		columns += ", line: Line"
	}
	return "shopper_id: none\ndate_order: dmy\ncolumns: {lane: Lane, receipt: Receipt, time: Time, category: Category, " +
		"quantity: Qty, amount: Amount, type: Type, original_lane: Original Lane, original_receipt: Original, " +
		columns + "}\n"
}

// The kinds of damage to one receipt of an export.
const (
	damageAmount = iota + 1
	damageNumber
	damageLane
	damageTime
	damageClock
	damageLostField
	damageCount
)

// formatExport returns the header and the rows of receipts. damages holds the damage of each damaged receipt.
func (s exportStyle) formatExport(receipts []*ledgerReceipt, damages map[*ledgerReceipt]int) (header, rows string) {
	if layout, isVendor := vendorLayouts[s.format]; isVendor {
		return layout.header, layout.formatRows(receipts, damages)
	}
	if s.format == "csv" {
		return s.formatCSV(receipts, damages)
	}
	for _, r := range receipts {
		if s.format == "poslog" {
			rows += formatLedgerXML(r, damages[r])
		} else {
			rows += formatLedgerJSON(r, damages[r])
		}
	}
	return "", rows
}

func (s exportStyle) formatCSV(receipts []*ledgerReceipt, damages map[*ledgerReceipt]int) (header, rows string) {
	type timedRow struct {
		time time.Time
		text string
	}
	var timedRows []timedRow
	formatDate := func(date string) string { return must(time.Parse(time.DateOnly, date)).Format(s.dateLayout) }
	for _, r := range receipts {
		for index := range max(len(r.amounts), 1) {
			// A row never crosses midnight, which would split its receipt under calendar dates.
			instant := r.time.Add(time.Duration(9*index) * time.Second)
			if !s.hasScanTimes || instant.Day() != r.time.Day() {
				instant = r.time
			}
			fields := []string{fmt.Sprint(r.lane), fmt.Sprint(r.number), instant.Format(s.dateLayout), formatDate(r.date),
				instant.Format(time.TimeOnly), fmt.Sprint(index + 1), "milk", "1", "", r.kind, "", "", "", ""}
			if r.amounts != nil {
				fields[8] = formatCents(r.amounts[index])
			}
			if o := r.original; o != nil {
				copy(fields[10:], []string{fmt.Sprint(o.lane), fmt.Sprint(o.number), o.time.Format(s.dateLayout),
					formatDate(o.date)})
			}
			switch damage := damages[r]; {
			case damage == damageClock:
				fields[2], fields[3] = formatDate("2000-01-01"), formatDate("2000-01-01")
			case index != r.number%max(len(r.amounts), 1) || damage == 0:
			case damage == damageLostField:
				fields = slices.Delete(fields, 1, 2)
			default:
				fields[map[int]int{damageAmount: 9, damageNumber: 1, damageTime: 4}[damage]] =
					map[int]string{damageAmount: "?", damageTime: "noon"}[damage]
			}
			timedRows = append(timedRows, timedRow{instant, strings.Join(fields, s.delimiter) + "\n"})
		}
	}
	slices.SortStableFunc(timedRows, func(a, b timedRow) int { return a.time.Compare(b.time) })
	header = strings.ReplaceAll("Lane,Receipt,Date,Business Date,Time,Line,Category,Qty,Amount,Type,Original Lane,"+
		"Original,Original Date,Original Business Date\n", ",", s.delimiter)
	for _, row := range timedRows {
		rows += row.text
	}
	if s.delimiter == ";" && s.dateLayout != "02.01.2006" {
		rows = strings.ReplaceAll(rows, ".", ",")
	}
	if s.isCapital {
		return strings.ToUpper(header), strings.ToUpper(rows)
	}
	return header, rows
}

func formatCents(amountCents int64) string {
	return fmt.Sprintf("%d.%02d", amountCents/100, amountCents%100)
}

func formatLedgerXML(r *ledgerReceipt, damage int) string {
	formatKey := func(r *ledgerReceipt) string {
		return fmt.Sprintf("<WorkstationID>%d</WorkstationID><SequenceNumber>%d</SequenceNumber>"+
			"<BusinessDayDate>%s</BusinessDayDate>", r.lane, r.number, r.date)
	}
	key, timeText, body := formatKey(r), r.time.Format("2006-01-02T15:04:05"), ""
	for _, amountCents := range r.amounts {
		element := map[string]string{"sale": "Sale", "return": "Return"}[r.kind]
		body += formatItem(element, "milk", formatCents(amountCents), "")
	}
	if r.original != nil {
		reason := map[string]string{"void": "PostVoid", "return": "Return"}[r.kind]
		body += `<TransactionLink ReasonCode="` + reason + `">` + formatKey(r.original) + "</TransactionLink>"
	}
	switch damage {
	case damageAmount, damageLostField:
		body += "<TransactionType>?</TransactionType>"
	case damageNumber:
		key = strings.ReplaceAll(key, "SequenceNumber", "Other")
	case damageLane:
		key = strings.ReplaceAll(key, "WorkstationID", "Other")
	case damageTime:
		timeText = "noon"
	case damageClock:
		key, timeText = strings.ReplaceAll(key, r.date, "2000-01-01"), "2000-01-01T00:10:00"
	}
	return "<Transaction>" + key + "<EndDateTime>" + timeText + "</EndDateTime><RetailTransaction>" + body +
		"</RetailTransaction></Transaction>\n"
}

func formatLedgerJSON(r *ledgerReceipt, damage int) string {
	transaction := client.Transaction{ID: r.formatID(), Type: r.kind, Time: r.time}
	for _, amountCents := range r.amounts {
		transaction.Lines = append(transaction.Lines, client.Line{Category: "milk", Units: 1, AmountCents: amountCents})
	}
	if r.original != nil {
		transaction.OriginalID = r.original.formatID()
	}
	replacements := map[int][2]string{
		damageAmount: {`"type":"`, `"type":"?`}, damageNumber: {`"id":"` + r.formatID(), `"id":"`},
		damageTime: {`"time":"`, `"time":"?`}, damageClock: {`"time":"2027`, `"time":"2000`},
	}
	replacement := cmp.Or(replacements[damage], replacements[min(damage, damageAmount)])
	return strings.Replace(string(must(json.Marshal(&transaction))), replacement[0], replacement[1], 1) + "\n"
}
