package server

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/cell"
)

// That importer lists the current day first. It goes on after a 403, which only shows it to be remote.
func TestImporterOfRelease050IsRefused(t *testing.T) {
	s := newTestServer(t)
	s.config.LocalSuffix = ".local-secret"
	today, _ := s.config.Gateway.GetCatalog().Stores[0].Calendar.GetSlot(s.config.Gateway.GetStatus().Time)
	for _, example := range []struct {
		token, userAgent string
		day              cell.Day
		expectedStatus   int
	}{
		{"admin.local-secret", "Go-http-client/1.1", today, http.StatusConflict},
		{"admin", "Go-http-client/1.1", today, http.StatusConflict},
		{"admin.local-secret", "Go-http-client/1.1", today - 2, http.StatusOK},
		{"admin.local-secret", "storesum-client", today, http.StatusOK},
		{"admin", "storesum-client", today, http.StatusForbidden},
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/v1/transactions/list",
			strings.NewReader(fmt.Sprintf(`{"dates":[%q]}`, example.day)))
		request.RemoteAddr = "127.0.0.1:1"
		request.Header.Set("Authorization", "Bearer "+example.token)
		request.Header.Set("User-Agent", example.userAgent)
		response := httptest.NewRecorder()
		NewHandler(s.config).ServeHTTP(response, request)
		if response.Code != example.expectedStatus {
			t.Errorf("got status %d and %s, expected %+v", response.Code, response.Body, example)
		}
	}
}

// An import that spans the gateway's upgrade is past that listing.
func TestHistoryOfAnImporterOfRelease050IsRefused(t *testing.T) {
	s := newTestServer(t)
	for userAgent, expectedStatus := range map[string]int{
		"Go-http-client/1.1": http.StatusConflict, "curl/8.5.0": http.StatusOK,
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost,
			"http://localhost/v1/transactions?history=true", strings.NewReader(formatSales(1)))
		request.Header.Set("Authorization", "Bearer admin")
		request.Header.Set("User-Agent", userAgent)
		response := httptest.NewRecorder()
		NewHandler(s.config).ServeHTTP(response, request)
		if response.Code != expectedStatus {
			t.Errorf("%s: got status %d and %s, expected %d", userAgent, response.Code, response.Body, expectedStatus)
		}
	}
}
