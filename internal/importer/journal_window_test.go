package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/importer/mapping"
)

const windowHeader = "Lane,Receipt,Time,Category,Units,Amount\n"

var windowOptions = Options{Catalog: testCatalog, Mapping: must(mapping.Parse(strings.NewReader(
	"shopper_id: none\nreceipt_scope: store\n" +
		"columns: {lane: Lane, receipt: Receipt, time: Time, category: Category, quantity: Units, amount: Amount}\n")))}

func formatWindowRow(lane, number, dollars int) string {
	return fmt.Sprintf("%d,%d,2025-01-13 09:%02d:07,milk,1,%d.00\n", lane, number, number%60, dollars)
}

func formatWindowTransaction(number int, description string) string {
	return fmt.Sprintf("<Transaction><WorkstationID>1</WorkstationID><SequenceNumber>%d</SequenceNumber><EndDateTime>"+
		"2025-01-13T09:00:07</EndDateTime><RetailTransaction><LineItem><Sale><Description>%s</Description><ExtendedAmount>"+
		"1.00</ExtendedAmount><Quantity>1</Quantity></Sale></LineItem></RetailTransaction></Transaction>",
		number, description)
}

// readWindows returns NUMBER:CENTS for each whole receipt after request.Position, or "rejected", and the last position.
func readWindows(content string, request JournalRequest) (receipts []string, position JournalPosition, err error) {
	request.Options, request.Now = windowOptions, time.Date(2025, 2, 1, 0, 0, 0, 0, time.UTC)
	for journal := (Journal{HasMore: true}); journal.HasMore && err == nil; request.Position = journal.Next {
		journal, err = ReadJournal(context.Background(), strings.NewReader(content), request)
		for _, r := range sortByPosition(journal.Receipts) {
			if !r.MayGrow && r.RejectionCode != "" {
				receipts = append(receipts, "rejected")
			} else if !r.MayGrow && len(r.Totals) > 0 {
				receipts = append(receipts, fmt.Sprint(cmp.Or(r.Number, r.ID), ":", r.Totals[0].AmountCents))
			}
		}
	}
	return slices.Compact(receipts), request.Position, err
}

func TestMalformedRecordIsRejectedAlone(t *testing.T) {
	first, last := formatWindowTransaction(1, "Tea"), formatWindowTransaction(3, "Tea")
	line := func(id int) string {
		return fmt.Sprintf(`{"id":"%d","type":"sale","time":"2025-01-13T09:00:00Z","lines":[{"category":"milk","units":1,`+
			`"amount_cents":100}]}`+"\n", id)
	}
	contents := []string{
		"<POSLog>" + first + formatWindowTransaction(2, "Salt & pepper") + last,
		"<POSLog>" + first + "\x00\x00\x00" + last,
		"<POSLog>" + first + "<Training>" + formatWindowTransaction(2, "Tea") + "</Training>" + last,
		line(1) + line(2)[:30] + "\n" + line(3),
		line(1) + strings.Repeat("x", 5<<20) + "\n" + line(3),
	}
	for length := 2; length < len(first); length++ {
		contents = append(contents, "<POSLog>"+first+first[:length]+last)
	}
	for _, content := range contents {
		if receipts, _, err := readWindows(content, JournalRequest{}); strings.Join(receipts, " ") != "1:100 rejected 3:100" {
			t.Errorf("%.900q gives %q and %v", content, receipts, err)
		}
	}
	content := windowHeader + formatWindowRow(1, 1, 1) + formatWindowRow(1, 2, 1) +
		strings.Replace(formatWindowRow(1, 3, 1), "milk", `"milk`, 1)
	for number := 4; number < 7; number++ {
		content += formatWindowRow(1, number, 1)
	}
	// The row can belong to either neighbor.
	if receipts, _, err := readWindows(content, JournalRequest{}); strings.Join(receipts, " ") != "1:100 rejected 5:100" {
		t.Errorf("an unclosed quote gives %q and %v", receipts, err)
	}
}

func TestWindowsAreBoundedAndKeepAnIdleLanesReceipt(t *testing.T) {
	const stepBytes = 4096
	content, expected := windowHeader+formatWindowRow(2, 1, 1), []string{"1:300"}
	for number := 2; number < 1000; number++ {
		content += formatWindowRow(1, number, 1) + formatWindowRow(1, number, 2)
		expected = append(expected, fmt.Sprint(number, ":300"))
	}
	receipts, position, err := readWindows(content, JournalRequest{StepBytes: stepBytes})
	if window := must(readWindow(strings.NewReader(content), "", position, stepBytes)); len(window.text) > stepBytes/4 {
		t.Errorf("the window after a file of %d bytes has %d", len(content), len(window.text))
	}
	content += formatWindowRow(2, 1, 2) + "Amount,Lane,Receipt,Time,Category,Units\n"
	for number := 1000; number < 1200; number++ {
		content += fmt.Sprintf("3.00,3,%d,2025-01-13 09:00:07,milk,1\n", number)
		expected = append(expected, fmt.Sprint(number, ":300"))
	}
	last, _, lastError := readWindows(content,
		JournalRequest{StepBytes: stepBytes, Position: position, State: JournalClosed})
	receipts = append(receipts, last...)
	slices.Sort(receipts)
	if !slices.Equal(receipts, slices.Sorted(slices.Values(expected))) {
		t.Errorf("%d receipts end with %q, %v and %v; expected %d", len(receipts), last, err, lastError, len(expected))
	}
}

func FuzzReadJournalInWindows(f *testing.F) {
	for _, content := range []string{
		windowHeader + formatWindowRow(1, 1, 1) + formatWindowRow(2, 2, 1) + windowHeader + formatWindowRow(1, 3, 1),
		"<POSLog><Batch>" + formatWindowTransaction(1, "Tea")[:90] + formatWindowTransaction(2, "<!-- -->"), journalLines,
	} {
		f.Add(content, uint16(70), uint16(300), false)
	}
	f.Fuzz(func(t *testing.T, content string, length, stepBytes uint16, isTruncated bool) {
		request := JournalRequest{StepBytes: int64(stepBytes)}
		_, position, err := readWindows(content[:min(int(length), len(content))], request)
		if err != nil {
			return
		} else if isTruncated {
			position, content = position.Truncate(), content[min(int(length), len(content)):]
		}
		request.Position, request.State = position, JournalClosed
		if _, last, err := readWindows(content, request); err == nil && last.End < position.End {
			t.Errorf("the position has fallen from %d to %d", position.End, last.End)
		}
	})
}
