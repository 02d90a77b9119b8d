package importer

// A rejected record without an id or a time is identified by its offset and the receipt above it. A copy of the file
// has both under any name, and on any day.

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/importer/receipt"
)

// JournalAnchor identifies a rejected record that lacks an id or a time. It is zero if no receipt precedes that record.
type JournalAnchor struct {
	// Time is that of the preceding receipt.
	Time time.Time
	// Identity has the text of both, so it can have a shopper id.
	Identity []byte
}

// datedLine is a line of a receipt that has an id and a time.
type datedLine struct {
	line int
	id   string
	time time.Time
}

func (i *Import) listDatedLines() (lines []datedLine) {
	addLines := func(fileLines []int, id string, instant time.Time) {
		for index := 0; index < len(fileLines) && id != "" && !instant.IsZero(); index++ {
			lines = append(lines, datedLine{fileLines[index], id, instant})
		}
	}
	for _, e := range slices.Concat(i.entries, i.conflictingLines, i.emptyEntries) {
		addLines(e.FileLines, e.ID, e.Time)
	}
	for _, r := range i.rejections {
		addLines(r.Lines, r.ID, r.Time)
	}
	slices.SortStableFunc(lines, func(a, b datedLine) int { return a.line - b.line })
	return lines
}

// newRejectionIdentifier returns a function that gives the cause of the gap lines of a rejection of p, and its anchor.
func (i *Import) newRejectionIdentifier(p *parsedWindow) func(*receipt.RejectedRecord) (string, JournalAnchor) {
	listLines := sync.OnceValue(i.listDatedLines)
	return func(r *receipt.RejectedRecord) (cause string, anchor JournalAnchor) {
		if r.ID != "" && !r.Time.IsZero() { // The report id of any other depends on its line in the window.
			return r.ReportID, anchor
		}
		first := p.findRecord(r.Lines[0])
		offset := p.getRange(first.start, first.end)[0]
		next, _ := slices.BinarySearchFunc(listLines(), r.Lines[0], func(d datedLine, line int) int { return d.line - line })
		if next == 0 { // The files of two days can start with the same fragment.
			return fmt.Sprint(r.File, offset), anchor
		}
		previous := listLines()[next-1]
		cause = fmt.Sprintln(previous.id, previous.time.Unix(), offset)
		anchor = JournalAnchor{previous.time, fmt.Appendln([]byte(cause), r.OriginalIDs, r.LacksOriginal)}
		for _, line := range slices.Concat([]int{previous.line}, r.Lines) {
			record := p.findRecord(line)
			anchor.Identity = append(anchor.Identity, p.text[record.start:record.end]...)
		}
		return cause, anchor
	}
}
