package explain

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/storesum/storesum/client/model"
)

const (
	maxListedStoreCount = 10
	changeHeader        = "change_cents\tlow\thigh\tprevious\tcurrent\t"
	partsHeader         = "baskets\tpenetration\tunits\tprice\tunsplit\t"
)

// WriteText writes explanation as tables of ids and minor units, followed by its coverage.
func WriteText(writer io.Writer, explanation *model.Explanation) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "Sales from %s to %s: %d\n\n", explanation.From, explanation.To, explanation.SalesCents)
	if explanation.Change == nil {
		fmt.Fprintln(table, "There is no change to explain: nothing was compared, or too much of these sales is folded.")
	} else {
		fmt.Fprintln(table, "\t"+changeHeader+partsHeader)
		writeContribution(table, model.Contribution{
			ID: "TOTAL", CurrentCents: explanation.CurrentCents, PreviousCents: explanation.PreviousCents,
			Change: *explanation.Change, Parts: &explanation.Parts,
		})
		writeRanking(table, "category\t"+changeHeader+partsHeader, explanation.Categories)
		writeRanking(table, "region\t"+changeHeader, explanation.Regions)
		writeRanking(table, "store\t"+changeHeader, explanation.Stores)
	}
	fmt.Fprintf(table, "\nstatus: %s\nexact: %t\n", explanation.Status, explanation.IsExact)
	writeStores := func(label string, ids []string) {
		if extraCount := len(ids) - maxListedStoreCount; extraCount > 0 {
			fmt.Fprintf(table, "%s: %s and %d more\n", label, strings.Join(ids[:maxListedStoreCount], ", "), extraCount)
		} else if len(ids) > 0 {
			fmt.Fprintf(table, "%s: %s\n", label, strings.Join(ids, ", "))
		}
	}
	coverage := explanation.Coverage
	writeStores("unavailable", coverage.Unavailable)
	writeStores("behind", coverage.Behind)
	writeStores("withholding", coverage.Withholding)
	writeStores("with gaps", coverage.WithGaps)
	writeStores("posted late", coverage.PostedLate)
	writeStores("unverified", coverage.Unverified)
	writeStores("with uncompared days", explanation.Uncompared)
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := text.WriteTo(writer)
	return err
}

func writeRanking(table io.Writer, header string, ranking model.Ranking) {
	fmt.Fprintln(table, "\n"+header)
	for _, contribution := range ranking.Rows {
		writeContribution(table, contribution)
	}
	if ranking.OtherCount > 0 {
		fmt.Fprintf(table, "(%d more)\t%+d\t\n", ranking.OtherCount, ranking.OtherCents)
	}
	if ranking.UnattributedCents != 0 {
		fmt.Fprintf(table, "(unattributed)\t%+d\t\n", ranking.UnattributedCents)
	}
}

func writeContribution(table io.Writer, c model.Contribution) {
	sign := ""
	if c.IsBound && c.Change.Cents > 0 {
		sign = ">= "
	} else if c.IsBound {
		sign = "<= "
	}
	fmt.Fprintf(table, "%s\t%s%+d\t", c.ID, sign, c.Change.Cents)
	for _, cents := range []*int64{c.Change.LowCents, c.Change.HighCents, c.PreviousCents, c.CurrentCents} {
		text := "-"
		if cents != nil {
			text = strconv.FormatInt(*cents, 10)
		}
		fmt.Fprint(table, text, "\t")
	}
	if parts := c.Parts; parts != nil {
		fmt.Fprintf(table, "%+d\t%+d\t%+d\t%+d\t%+d\t",
			parts.BasketsCents, parts.PenetrationCents, parts.UnitsCents, parts.PriceCents, parts.UnsplitCents)
	}
	fmt.Fprintln(table)
}
