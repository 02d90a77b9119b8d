package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"syscall"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/refusal"
)

var statusByCode = map[refusal.Code]int{
	refusal.Invalid:           http.StatusBadRequest,
	refusal.TooManyRows:       http.StatusBadRequest,
	refusal.Expired:           http.StatusBadRequest,
	refusal.Unauthorized:      http.StatusUnauthorized,
	refusal.Forbidden:         http.StatusForbidden,
	refusal.NotFound:          http.StatusNotFound,
	refusal.MethodNotAllowed:  http.StatusMethodNotAllowed,
	refusal.Conflict:          http.StatusConflict,
	refusal.TooLarge:          http.StatusRequestEntityTooLarge,
	refusal.Unavailable:       http.StatusServiceUnavailable,
	refusal.Overloaded:        http.StatusServiceUnavailable,
	refusal.VersionNotReached: http.StatusServiceUnavailable,
	refusal.Internal:          http.StatusInternalServerError,
	refusal.DiskFull:          http.StatusInsufficientStorage,
}

// HandlerFunc is an http.Handler that returns its error, which WriteError sends.
type HandlerFunc func(http.ResponseWriter, *http.Request) error

func (h HandlerFunc) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := h(writer, request); err != nil {
		WriteError(writer, err)
	}
}

// NewInvalidError returns a refusal.Invalid error with a formatted message.
func NewInvalidError(format string, arguments ...any) error {
	return refusal.New(refusal.Invalid, format, arguments...)
}

// ConvertError returns the status, code and message with which err is sent. An error that is not a refusal, an
// oversized body or a full disk is a 500.
func ConvertError(err error) *client.Error {
	if converted, isConverted := errors.AsType[*client.Error](err); isConverted {
		return converted
	}
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		err = refusal.New(refusal.TooLarge, "request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	code := refusal.GetCode(err)
	if code == "" && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) {
		code = refusal.DiskFull
		err = refusal.New(code, "the node's disk is full; free space and send the request again: %v", err)
	}
	status, isKnown := statusByCode[code]
	if !isKnown {
		return client.NewError(http.StatusInternalServerError, client.CodeInternal, "%v", err)
	}
	return &client.Error{Status: status, Code: string(code), Message: err.Error()}
}

// WriteError writes err as {"error": {"code", "message"}}.
func WriteError(writer http.ResponseWriter, err error) {
	converted := ConvertError(err)
	writer.Header().Set("Content-Type", "application/json")
	if converted.Code == client.CodeOverloaded {
		writer.Header().Set("Retry-After", "1")
	}
	writer.WriteHeader(converted.Status)
	// A write fails only if the client has disconnected.
	_ = json.NewEncoder(writer).Encode(map[string]*client.Error{"error": converted})
}
