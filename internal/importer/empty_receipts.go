package importer

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/storesum/storesum/client"
)

const (
	// absentOriginalID is the id of no transaction, so a gateway records no void of it.
	absentOriginalID = "storesum-import:no-item"
	// maxProbeCount keeps the probes of one request far below the size of the gateway's rejected list.
	maxProbeCount = 200
)

// probeEmptyReceipts rejects the receipts without an item that the gateway has recorded, for a caller to which it lists
// nothing. Each probe is a void of absentOriginalID under the receipt's id. A gateway that has the id rejects it as a
// conflict, which makes the day a gap. Any other rejection of a probe is resolved at once.
func (s *sender) probeEmptyReceipts(ctx context.Context) error {
	hasOtherCopy := map[string]bool{}
	for _, e := range s.entries { // A cancelled transaction can have left its number to a sale.
		hasOtherCopy[e.id] = true
	}
	for _, r := range s.report.Rejected {
		hasOtherCopy[r.ID] = true
	}
	// On a deleted day, a further id would make a gap of an exact repeat.
	probed := selectEntries(s.emptyEntries, func(e *entry) bool {
		return !hasOtherCopy[e.id] && s.plausibleDays.Contains(e.getDay()) && !s.deletedDays[e.getDay()]
	})
	for chunk := range slices.Chunk(probed, maxProbeCount) {
		if err := s.sendProbes(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) sendProbes(ctx context.Context, entries []*entry) error {
	var body []byte
	for _, e := range entries {
		line, err := json.Marshal(
			&client.Transaction{ID: e.id, Type: client.TypeVoid, OriginalID: absentOriginalID, Time: e.time})
		if err != nil {
			return err
		}
		body = append(append(body, line...), '\n')
	}
	var reply client.IngestReport
	err := callWithRetries(ctx, func(ctx context.Context) error { // As history, a conflict makes no gap of today.
		return s.gateway.Call(ctx, http.MethodPost, "/v1/transactions?history=true", body, &reply)
	})
	if err != nil {
		return err
	}
	var unrecordedIDs []string
	for _, rejection := range reply.Rejected {
		if e := entries[rejection.Line-1]; rejection.Code == codeConflict {
			s.rejectedDates[e.getDay().String()] = true
			s.report.Rejected = append(s.report.Rejected, e.buildRejection(codeConflict, "the receipt is already recorded, "+
				"and this copy has no item; name its id in POST /v1/rejected/resolve, and void it if this copy is right"))
		} else {
			unrecordedIDs = append(unrecordedIDs, e.id)
		}
	}
	return callWithRetries(ctx, func(ctx context.Context) error { return s.gateway.ResolveRejections(ctx, unrecordedIDs) })
}
