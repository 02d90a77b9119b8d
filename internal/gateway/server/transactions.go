package server

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/lane"
)

func (s *server) postTransactions(writer http.ResponseWriter, request *http.Request) (any, error) {
	query := request.URL.Query()
	if slices.ContainsFunc(lane.Parameters, query.Has) {
		return nil, s.postLaneBatch(writer, request)
	}
	isHistory, err := strconv.ParseBool(query.Get("history"))
	if err != nil && query.Has("history") {
		return nil, httpapi.NewInvalidError("history is %q; expected true or false", query.Get("history"))
	}
	hasDerivedIDs, err := strconv.ParseBool(query.Get("derived_ids"))
	if err != nil && query.Has("derived_ids") {
		return nil, httpapi.NewInvalidError("derived_ids is %q; expected true or false", query.Get("derived_ids"))
	}
	if isHistory && !query.Has("derived_ids") && hasDefaultUserAgent(request) {
		return nil, newOldImporterRefusal()
	}
	ingest := s.Gateway.Ingest
	if hasDerivedIDs {
		ingest = s.Gateway.IngestDerived
	}
	return nil, s.admission.admitBatch(writer, request, func(writer http.ResponseWriter, body []byte) error {
		return saveBatch(request.Context(), writer, body, func(lines []pos.Line) (gateway.IngestReport, error) {
			return ingest(lines, isHistory)
		})
	})
}

// admitBatch calls save, which writes the reply, with the request's body once there is memory for it.
func (a *admission) admitBatch(
	writer http.ResponseWriter, request *http.Request, save func(http.ResponseWriter, []byte) error,
) error {
	body, releaseBody, err := a.readBody(writer, request, MaxBatchBytes, func(head []byte) bool {
		return pos.EstimateLineCount(head) <= maxSmallBatchLines
	})
	if err != nil {
		return err
	}
	if releaseBody == nil {
		return save(writer, body)
	}
	// The reply can be larger than the batch, so the reservations last until it is written.
	defer releaseBody()
	lineCount := int64(pos.EstimateLineCount(body))
	if err := acquireWithTimeout(request.Context(), a.lines, lineCount); err != nil {
		return err
	}
	defer a.lines.Release(lineCount)
	return save(guardClient(writer), body)
}

func saveBatch(
	ctx context.Context, writer http.ResponseWriter, body []byte, ingest func([]pos.Line) (gateway.IngestReport, error),
) error {
	lines, err := pos.ParseBatch(body)
	if err != nil {
		return err
	}
	var report gateway.IngestReport
	err = retryUntilCopied(ctx, func() (err error) {
		report, err = ingest(lines)
		return err
	})
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(writer, report)
}
