package upgrade

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// rejectSale makes a gap that no replay of the journal clears.
func (f *fixture) rejectSale(s *store) {
	sale := fmt.Appendf(nil, `{"id":"without-amount","type":"sale","time":%q,"lines":[{"category":"unknown"}]}`+"\n",
		s.journal[len(s.journal)-1].Time.Format(time.RFC3339))
	report, err := s.Client.SendJSONLines(f.ctx, sale)
	if err != nil || len(report.Rejected) != 1 {
		f.t.Fatalf("store %s reports %+v and %v, expected one rejection", s.ID, report, err)
	}
}

// replaceGatewayDisk loses the store's withheld sales, and leaves their replay to upgradeGateway.
func (f *fixture) replaceGatewayDisk(s *store) {
	requireNoError(f.t, s.Wipe())
	requireNoError(f.t, s.Restart(f.ctx))
	requireNoError(f.t, localcluster.WaitUntil(f.ctx, func() error {
		totals, err := s.Client.GetTotals(f.ctx)
		if err == nil && totals.Version <= s.totals.Version {
			err = fmt.Errorf("store %s has version %d, expected above %d", s.ID, totals.Version, s.totals.Version)
		}
		return err
	}))
	s.needsReplay = true
}

// listGaps returns the store's gaps, and requires at least one.
func (f *fixture) listGaps(s *store) []client.Gap {
	f.t.Helper()
	gaps := f.waitForAnswer(f.readers[0], buildAllTimeQuery(client.DimensionStore)).Coverage.Gaps
	gaps = slices.DeleteFunc(gaps, func(gap client.Gap) bool { return gap.Store != s.ID })
	if len(gaps) == 0 {
		f.t.Fatalf("store %s has no gap", s.ID)
	}
	return gaps
}

// requireGaps requires the first and last day of each of gaps to be partial, with a gap.
func (f *fixture) requireGaps(gaps []client.Gap) {
	f.t.Helper()
	for _, gap := range gaps {
		for _, date := range []string{gap.From, gap.To} {
			query := buildDayQuery(gap.Store, firstDay)
			query.From, query.To = date, date
			result := f.waitForAnswer(f.readers[0], query)
			if result.Status == client.StatusComplete || len(result.Coverage.Gaps) == 0 {
				f.t.Errorf("%s of store %s is %+v, expected the gap %+v", date, gap.Store, result, gap)
			}
		}
	}
}
