package inspect

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/storesum/storesum/client"
)

// maxProblemRows keeps a regional outage from scrolling the aggregators off the screen.
const maxProblemRows = 20

// WriteStores writes a summary, and one line for each store with a problem or, if includeAll is set, for every store.
func (r *StatusReport) WriteStores(writer io.Writer, includeAll bool) {
	if r.StoresError != "" {
		fmt.Fprintln(writer, "cannot list the stores:", r.StoresError)
	}
	if r.StoreList == nil {
		return
	}
	rows := slices.DeleteFunc(slices.Clone(r.Stores), func(store client.StoreHealth) bool {
		return !includeAll && len(store.Problems) == 0
	})
	omittedCount := 0
	if !includeAll {
		omittedCount = max(0, len(rows)-maxProblemRows)
	}
	writeStoreTable(writer, rows[:len(rows)-omittedCount])
	if omittedCount > 0 {
		fmt.Fprintf(writer, "%d more stores have a problem; --stores lists every store\n", omittedCount)
	}
	writeStoreSummary(writer, r.StoreList)
}

func writeStoreTable(writer io.Writer, stores []client.StoreHealth) {
	if len(stores) == 0 {
		return
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STORE\tPROBLEMS\tLAST CONTACT\tVERSION\tRELEASED THROUGH\tSOFTWARE\tCERTIFICATE\tGAPS")
	for _, store := range stores {
		var gaps []string
		for _, gap := range store.Gaps {
			gaps = append(gaps, fmt.Sprintf("%s to %s %s", gap.From, gap.To, gap.Reason))
		}
		if days := store.Unfinished; days.From != "" {
			gaps = append(gaps, fmt.Sprintf("%s to %s %s", days.From, days.To, client.ProblemUnfinished))
		}
		if store.HasEarlierUnverified {
			gaps = append(gaps, "earlier days unverified")
		}
		for _, days := range store.Unverified {
			gaps = append(gaps, fmt.Sprintf("%s to %s unverified", days.From, days.To))
		}
		const minuteLayout = "2006-01-02T15:04Z"
		certificate := formatTime(store.Certificate.Expiry, time.DateOnly)
		if !store.Certificate.Expiry.IsZero() && !store.Certificate.IsSelfRenewing {
			certificate += " (manual)"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\n", store.Store, cmp.Or(strings.Join(store.Problems, ","), "-"),
			formatTime(store.LastContact, minuteLayout), store.Version, formatTime(store.ReleasedThrough, minuteLayout),
			cmp.Or(store.Software, "-"), certificate, strings.Join(gaps, ", "))
	}
	table.Flush()
	for _, store := range stores {
		if store.Certificate.RenewalError != "" {
			fmt.Fprintf(writer, "%s cannot renew its certificate: %q\n", store.Store, store.Certificate.RenewalError)
		}
	}
	fmt.Fprintln(writer)
}

func formatTime(instant time.Time, layout string) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format(layout)
}

func writeStoreSummary(writer io.Writer, list *client.StoreList) {
	connectedCount, problemCounts, softwareCounts := 0, map[string]int{}, map[string]int{}
	unverifiedCount := 0
	for _, store := range list.Stores {
		unverifiedCount += min(1, len(store.Unverified))
		if store.IsConnected {
			connectedCount++
		}
		for _, problem := range store.Problems {
			problemCounts[problem]++
		}
		softwareCounts[cmp.Or(store.Software, "unreported")]++
	}
	fmt.Fprintf(writer, "stores: %d of %d connected\nproblems: %s\nsoftware: %s\n",
		connectedCount, len(list.Stores), formatCounts(problemCounts), formatCounts(softwareCounts))
	if unverifiedCount > 0 {
		fmt.Fprintf(writer, "stores with unverified days: %d (--stores lists them). %s\n",
			unverifiedCount, client.UnverifiedRemedy)
	}
	if len(list.UnreachableAggregators) > 0 {
		fmt.Fprintf(writer, "%s did not report, so a store that is connected there appears disconnected\n",
			strings.Join(list.UnreachableAggregators, ", "))
	}
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s (%d)", name, counts[name]))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}
