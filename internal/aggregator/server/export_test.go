package server

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/resulttest"
)

// HTTP/1.0 has no chunks, so only a length tells a whole reply from one that a closed connection has cut.
func TestLongCSVHasALengthOverHTTP10(t *testing.T) {
	result := resulttest.BuildLarge(100, 20_000)
	result.From, result.To = "2027-01-07", "2027-01-07"
	for _, path := range []string{"/v1/query?format=csv", "/v1/export?format=csv"} {
		request, recorder := httptest.NewRequest(http.MethodPost, path, strings.NewReader("{}")), httptest.NewRecorder()
		request.ProtoMinor = 0
		request.Header.Set("Authorization", "Bearer token")
		newTestHandler(result).ServeHTTP(recorder, request)
		response, byteCount := recorder.Result(), recorder.Body.Len()
		response.Body.Close()
		length := response.Header.Get("Content-Length")
		if length != strconv.Itoa(byteCount) || byteCount <= replyBufferBytes {
			t.Errorf("%s: Content-Length is %q, for status %d with %d bytes", path, length, recorder.Code, byteCount)
		}
	}
}
