package server

import (
	"net/http"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/refusal"
)

func (s *server) postLaneBatch(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	header, err := lane.ParseHeader(query)
	switch {
	case query.Has("history"):
		return httpapi.NewInvalidError("history does not apply to the batch of a lane; remove it")
	case err != nil:
		return httpapi.NewInvalidError("%v", err)
	case s.GetSyncStatus().IsFenced:
		return refusal.New(refusal.Unavailable, "another gateway has taken over this store; send the batch there")
	}
	return s.admission.admitBatch(writer, request, func(writer http.ResponseWriter, body []byte) error {
		return s.saveLaneBatch(writer, header, body)
	})
}

func (s *server) saveLaneBatch(writer http.ResponseWriter, header lane.Header, body []byte) error {
	lines, err := pos.ParseBatch(body)
	if err != nil {
		return err
	}
	report, err := s.Gateway.IngestLane(header, lines)
	if err != nil {
		return err
	}
	if !report.IsOutOfSequence {
		return httpapi.WriteJSON(writer, report)
	}
	err = refusal.New(refusal.Conflict, `the batch does not continue from the cursor of lane %q; nothing was saved; `+
		`continue from this reply's "lane", or send restart=true`, header.Lane)
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(http.StatusConflict)
	return httpapi.WriteJSON(writer, struct {
		Error *client.Error `json:"error"`
		lane.Reply
	}{httpapi.ConvertError(err), report.Reply})
}
