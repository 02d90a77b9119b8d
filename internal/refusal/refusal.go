// Package refusal defines the errors with which an engine declines a request. Package httpapi maps them to HTTP.
package refusal

import (
	"errors"
	"fmt"
)

// Code classifies a refusal. Its text is the error code that clients see.
type Code string

// Codes for a request that cannot succeed unchanged.
const (
	Invalid          Code = "invalid"
	TooManyRows      Code = "too_many_rows"
	Expired          Code = "expired"
	TooLarge         Code = "too_large"
	Unauthorized     Code = "unauthorized"
	Forbidden        Code = "forbidden"
	NotFound         Code = "not_found"
	MethodNotAllowed Code = "method_not_allowed"
	Conflict         Code = "conflict"
)

// Codes for a request that may succeed later, or on another node.
const (
	Unavailable       Code = "unavailable"
	Overloaded        Code = "overloaded"
	VersionNotReached Code = "version_not_reached"
	DiskFull          Code = "disk_full"
)

// Internal is the code of a request that hit a bug. Another node would hit it too.
const Internal Code = "internal"

// Error is a refusal. Its message is for the caller, and names the field or value at fault.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }

// New returns an *Error with a formatted message.
func New(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetCode returns the code of the first refusal in the tree of err, or "" if there is none.
func GetCode(err error) Code {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal.Code
	}
	return ""
}
