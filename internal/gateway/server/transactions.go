package server

import (
	"net/http"
	"strconv"

	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/httpapi"
)

func (s *server) postTransactions(writer http.ResponseWriter, request *http.Request) (any, error) {
	query := request.URL.Query()
	isHistory, err := strconv.ParseBool(query.Get("history"))
	if err != nil && query.Has("history") {
		return nil, httpapi.NewInvalidError("history is %q; expected true or false", query.Get("history"))
	}
	body, releaseBody, err := s.admission.readBody(writer, request, MaxBatchBytes, func(head []byte) bool {
		return pos.EstimateLineCount(head) <= maxSmallBatchLines
	})
	if err != nil {
		return nil, err
	}
	if releaseBody == nil {
		return nil, s.saveBatch(writer, body, isHistory)
	}
	// The reply can be larger than the batch, so the reservations last until it is written.
	defer releaseBody()
	lineCount := int64(pos.EstimateLineCount(body))
	if err := acquireWithTimeout(request.Context(), s.admission.lines, lineCount); err != nil {
		return nil, err
	}
	defer s.admission.lines.Release(lineCount)
	return nil, s.saveBatch(guardClient(writer), body, isHistory)
}

func (s *server) saveBatch(writer http.ResponseWriter, body []byte, isHistory bool) error {
	lines, err := pos.ParseBatch(body)
	if err != nil {
		return err
	}
	report, err := s.Gateway.Ingest(lines, isHistory)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(writer, report)
}
