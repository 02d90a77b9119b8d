package clearing

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// AddRestoreGap returns a copy of summary, which is from a backup and may be nil, with a gap over the store's whole
// history: a later version can have imported sales of any day. Coverage lists the days before and after it anyway.
func AddRestoreGap(summary *wire.Summary, store *chain.Store) *wire.Summary {
	if summary == nil {
		return nil
	}
	first := *cmp.Or(store.Opened, new(cell.Day))
	if summary.RecordingSince != 0 {
		first, _ = store.Calendar.GetSlot(time.Unix(summary.RecordingSince, 0))
	}
	last, _ := store.Calendar.GetSlot(time.Unix(summary.ReleasedThrough, 0))
	summary = proto.CloneOf(summary)
	summary.Gaps = slices.DeleteFunc(summary.Gaps, func(gap *wire.Gap) bool {
		return gap.Reason == wire.Gap_RESTORED_BACKUP // That of an earlier call.
	})
	if first <= last {
		gap := &wire.Gap{First: int32(first), Last: int32(last), Reason: wire.Gap_RESTORED_BACKUP}
		summary.Gaps = append(summary.Gaps, gap)
	}
	return summary
}
