package upgrade

import (
	"maps"
	"sync"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/oracle"
)

// answer is the JSON reply of POST /v1/query, or a line from testdata/oldclient.
type answer struct {
	Status   string
	Rows     []row
	Versions map[string]uint64
	Coverage struct {
		PostedLate []string `json:"posted_late"`
		Gaps       []client.Gap
	}
	// Failure is the error of testdata/oldclient.
	Failure string
}

type row struct {
	Store, Category string
	client.Totals
}

func (a *answer) getTotals(storeID string) client.Totals {
	for _, row := range a.Rows {
		if row.Store == storeID {
			return row.Totals
		}
	}
	return client.Totals{}
}

type storeVersion struct {
	storeID string
	version uint64
}

// dayClaim is an answer's statement that it has all sales of one store-day.
type dayClaim struct {
	storeVersion
	date                 string
	salesCents, footfall int64
}

// history checks that versions never fall, that a version has the same all-time totals on every node of either release,
// and that a complete day equals the tills.
type history struct {
	t           *testing.T
	mutex       sync.Mutex
	minVersions map[string]uint64
	totals      map[storeVersion]client.Totals
	// tillDays holds what the tills had sent, by date, when the gateway was first seen at a version.
	tillDays map[storeVersion]map[string]oracle.Totals
	// claims holds the name of a reader that made each claim.
	claims map[dayClaim]string
}

func newHistory(t *testing.T) *history {
	return &history{
		t: t, minVersions: map[string]uint64{}, totals: map[storeVersion]client.Totals{},
		tillDays: map[storeVersion]map[string]oracle.Totals{}, claims: map[dayClaim]string{},
	}
}

func (h *history) recordGateway(key storeVersion, released client.Totals, tillDays map[string]oracle.Totals) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.compareTotals("the gateway", key, released)
	if h.tillDays[key] == nil {
		h.tillDays[key] = tillDays
	}
}

// compareTotals requires the caller to hold mutex.
func (h *history) compareTotals(readerName string, key storeVersion, totals client.Totals) {
	if known, isKnown := h.totals[key]; isKnown && known != totals {
		h.t.Errorf("%s reports %+v for %+v, which had %+v", readerName, totals, key, known)
	}
	h.totals[key] = totals
}

// runQuery checks the answer to a query from buildAllTimeQuery or buildDayQuery.
func (h *history) runQuery(r reader, query client.Query) (*answer, error) {
	h.mutex.Lock()
	minVersions := maps.Clone(h.minVersions)
	h.mutex.Unlock()
	result := &answer{}
	if err := r.runQuery(query, result); err != nil {
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for storeID, version := range result.Versions {
		if version < minVersions[storeID] {
			h.t.Errorf("%s answered version %d of store %s after version %d", r.name, version, storeID, minVersions[storeID])
		}
		h.minVersions[storeID] = max(h.minVersions[storeID], version)
		key, totals := storeVersion{storeID, version}, result.getTotals(storeID)
		isWhole := result.Status == client.StatusComplete && len(result.Coverage.PostedLate) == 0
		if query.From == query.To && isWhole {
			h.claims[dayClaim{key, query.From, totals.SalesCents, totals.Footfall}] = r.name
		}
		if query.From != query.To && query.GroupBy[0] == client.DimensionStore {
			h.compareTotals(r.name, key, totals)
		}
	}
	return result, nil
}

// checkClaims returns the number of claims that it could compare with the tills.
func (h *history) checkClaims() (checkedCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for claim, readerName := range h.claims {
		days, isKnown := h.tillDays[claim.storeVersion]
		if !isKnown {
			continue // The gateway passed through this version within one step of its clock.
		}
		checkedCount++
		if till := days[claim.date]; claim.salesCents != till.SalesCents || claim.footfall != till.Footfall {
			h.t.Errorf("%s answered %+v as complete, but the tills had sent %+v", readerName, claim, till)
		}
	}
	return checkedCount
}
