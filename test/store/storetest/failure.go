package storetest

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// violation is a failed check.
type violation struct{ property, detail string }

func (v *violation) Error() string { return v.property + ": " + v.detail }

func NewViolation(property, format string, arguments ...any) error {
	return &violation{property, fmt.Sprintf(format, arguments...)}
}

// GetProperty returns the name of the property that err violates, or "" for nil.
func GetProperty(err error) string {
	if failed, isViolation := errors.AsType[*violation](err); isViolation {
		return failed.property
	} else if err != nil {
		return "unexpected_error"
	}
	return ""
}

// runFailure is the panic value that ends a run.
type runFailure struct{ err error }

func RequireNoError(err error) {
	if err != nil {
		panic(runFailure{err})
	}
}

func RequireValue[T any](value T, err error) T {
	RequireNoError(err)
	return value
}

// CatchFailure returns the error with which run fails, which may be a panic of the gateway.
func CatchFailure(run func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case runFailure:
			err = value.err
		default:
			err = NewViolation("panic", "%v\n%s", value, debug.Stack())
		}
	}()
	run()
	return nil
}
