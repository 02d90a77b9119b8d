package uplink

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// listUnackedRejections returns the days of the rejection gaps of summary that no successor can have adopted. It omits
// future dates, and those before both the recording and the correction window, by which a till with a reset clock would
// stretch the report over decades. No answer is exact for those.
func (p *Protocol) listUnackedRejections(summary *wire.Summary) (days []int32) {
	const maxLeadDays = 2 // A business date can be ahead of UTC, and the open hour can be on the next one.
	lastDay := int32(summary.ReleasedThrough/cell.SecondsPerDay) + maxLeadDays
	firstDay := summary.RevisableSince
	if summary.RecordingSince != 0 { // A business date can also be behind UTC.
		firstDay = min(firstDay, int32(summary.RecordingSince/cell.SecondsPerDay)-maxLeadDays)
	}
	for _, gap := range summary.Gaps {
		if gap.Reason != wire.Gap_REJECTED_TRANSACTIONS {
			continue
		}
		for day := max(gap.First, firstDay); day <= min(gap.Last, lastDay); day++ {
			isAcked := slices.ContainsFunc(p.ackedGaps, func(acked *wire.Gap) bool {
				return acked.Reason == gap.Reason && acked.First <= day && day <= acked.Last
			})
			if !isAcked || p.distrustsAcks {
				days = append(days, day)
			}
		}
	}
	return days
}
