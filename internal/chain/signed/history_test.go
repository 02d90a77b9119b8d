package signed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

const (
	agedStoreCount = 2400
	agedYearCount  = 10
)

// buildAgedSnapshot returns a chain after agedYearCount years. Each has an invitation of every store, and each day five
// edits of a store and five revocations. Once a week, an edit has as many ranges of stores as a header can list.
// The headers are copies of real ones with their own parents, since Sign takes time in proportion to the history.
func buildAgedSnapshot() *Snapshot {
	var text strings.Builder
	for index := range agedStoreCount {
		fmt.Fprintf(&text, "  - {id: T%d, region: north, time_zone: UTC}\n", index)
	}
	first := signFile(nil, exampleFile+text.String())
	signEdited := func(edit func(*chain.Catalog)) *Snapshot {
		next := requireValue(first.BuildCatalog())
		edit(next)
		return requireValue(Sign(first, next, rootKey))
	}
	invitation := signEdited(func(next *chain.Catalog) {
		next.Certificates = append(next.Certificates, chain.Certificate{ID: "T1", Serial: strings.Repeat("a", 32)})
	})
	revocation := signEdited(revokeSerial(strings.Repeat("b", 32)))
	rename := signEdited(func(next *chain.Catalog) { next.Stores[2000].Name = "Renamed" })
	scattered := signEdited(func(next *chain.Catalog) {
		for index := range maxChangedRanges {
			next.Stores[9*index].Name = "Renamed"
		}
	})
	headers := first.history.headers
	appendCopies := func(template *Snapshot, count int) {
		for range count {
			header, parent := *template.history.getHead(), headers[len(headers)-1]
			header.Revision, header.Parents = parent.Revision+1, []Hash{parent.hash}
			if len(header.RevokedSerials) > 0 {
				header.RevokedSerials = []string{fmt.Sprintf("b%031x", header.Revision)}
			}
			header.signed.Header = encodeJSON(&header.Header)
			header.hash, headers = header.signed.computeHash(), append(headers, &header)
		}
	}
	for range agedYearCount {
		appendCopies(invitation, agedStoreCount)
		appendCopies(revocation, 5*365)
		appendCopies(rename, 5*365)
		appendCopies(scattered, 52)
	}
	aged := *scattered
	aged.history = newHistory(headers)
	return &aged
}

func TestTenYearsOfEditsAndInvitationsReachNoLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped with -short")
	}
	aged := buildAgedSnapshot()
	next := requireValue(aged.BuildCatalog())
	next.Stores[1].Name = "Renamed again"
	if err := requireValue(Sign(aged, next, rootKey)).CheckGrowth(aged); err != nil {
		t.Error(err)
	}
}

func TestRevocationFitsInACatalogThatRefusesOtherEdits(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped with -short")
	}
	first := signFile(nil, exampleFile)
	signGroups := func(parent *Snapshot, groupCount int, edits ...func(*chain.Catalog)) *Snapshot {
		next := requireValue(parent.BuildCatalog())
		next.StoreGroups = make([]chain.StoreGroup, groupCount)
		for index := range next.StoreGroups {
			next.StoreGroups[index].ID, next.StoreGroups[index].Stores = fmt.Sprint("g", index), []chain.StoreCode{0, 1}
		}
		for _, edit := range edits {
			edit(next)
		}
		return requireValue(Sign(parent, next, rootKey))
	}
	const groupCount = (1<<20 - 1000) / 3
	full := signGroups(first, groupCount)
	expectEqual(t, "the error of CheckSize", full.CheckSize(), nil)
	expectEqual(t, "the refusal of an edit that uses the reserve", full.CheckGrowth(first) != nil, true)
	expectEqual(t, "the error of a revocation", signGroups(full, groupCount, revokeSerial("a1")).CheckGrowth(full), nil)
	expectEqual(t, "the error of a smaller catalog", signGroups(full, groupCount-100).CheckGrowth(full), nil)
}
