package client

import (
	"fmt"
	"net/http"
)

// The values of Error.Code that callers and the Analyst's failover distinguish.
const (
	CodeInvalid      = "invalid"      // 400: the message names the field or value.
	CodeUnauthorized = "unauthorized" // 401
	CodeForbidden    = "forbidden"    // 403: the token is valid, but not for this endpoint.
	CodeNotFound     = "not_found"    // 404
	CodeConflict     = "conflict"     // 409
	CodeTooLarge     = "too_large"    // 413
	CodeInternal     = "internal"     // 500
	CodeUnavailable  = "unavailable"  // 503: no quorum, or the node is not ready.
	CodeOverloaded   = "overloaded"   // 503: refused by admission control.
)

// Error is a server's refusal of a request.
type Error struct {
	Status  int    `json:"-"` // The HTTP status.
	Code    string `json:"code"`
	Message string `json:"message"`
}

// NewError returns an Error with a formatted message.
func NewError(status int, code, format string, arguments ...any) *Error {
	return &Error{Status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// IsTemporary reports whether the same request can succeed later or at another node. So it can after a reply that is
// not the server's own, such as a proxy's 429, which has CodeInternal.
func (e *Error) IsTemporary() bool {
	return e.Status >= http.StatusInternalServerError || e.Code == CodeInternal
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d %s)", e.Message, e.Status, e.Code) }
