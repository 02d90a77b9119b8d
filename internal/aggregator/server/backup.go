package server

import (
	"github.com/storesum/storesum/internal/aggregator/mirror"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
	"net/http"
)

// maxBackupRequestBytes fits the manifests of 16 stores with 10 years each.
const maxBackupRequestBytes = 1 << 20

// serveBackupRead answers one request of storesum backup, which uses the protocol of a mirror.
func (h *handler) serveBackupRead(e *exchange) error {
	const decodedSizeFactor = 64
	request, err := e.readBody(maxBackupRequestBytes, decodedSizeFactor)
	if err != nil {
		return err
	}
	if !mirror.IsRequest(request) {
		return httpapi.NewInvalidError("the body is not a request of this release's storesum backup")
	}
	response, err := h.HandleMirrorRequest(e.request.Context(), request)
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v", err)
	}
	e.writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = e.writer.Write(response) // A write fails only if the client has disconnected.
	return nil
}

func (h *handler) recordBackup(writer http.ResponseWriter, _ *http.Request) error {
	if err := h.Fleet.RecordBackup(); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
