// Package httpapi holds the HTTP plumbing that gateways and aggregators share: authorization, JSON bodies,
// errors, health endpoints and the server.
package httpapi

import (
	"bytes"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/storesum/storesum/internal/refusal"
)

// WriteJSON writes value with status 200. It returns an error only if nothing was written.
func WriteJSON(writer http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(append(body, '\n')) // A write fails only if the client has disconnected.
	return nil
}

// DecodeJSON decodes a request body of at most maxBytes into value. It refuses unknown fields and trailing data.
func DecodeJSON(writer http.ResponseWriter, request *http.Request, maxBytes int64, value any) error {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return err
	} else if err != nil {
		return NewInvalidError("invalid request body: %v", err)
	}
	return DecodeJSONText(body, value)
}

// DecodeJSONText is DecodeJSON for a body that the caller has read.
func DecodeJSONText(body []byte, value any, options ...jsontext.Options) error {
	options = append([]jsontext.Options{jsonv1.DefaultOptionsV1(), jsonv2.RejectUnknownMembers(true)}, options...)
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body), options...)
	err := jsonv2.UnmarshalDecode(decoder, value)
	if err == nil {
		_, err = decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			return NewInvalidError("request body has data after the JSON object")
		}
	}
	if mismatch, ok := errors.AsType[*jsonv1.UnmarshalTypeError](err); ok {
		subject := "request body"
		if mismatch.Field != "" {
			subject = fmt.Sprintf("field %q", mismatch.Field)
		}
		return NewInvalidError("%s has a JSON %.100s; expected %s", subject, mismatch.Value, describeType(mismatch.Type))
	}
	if errors.Is(err, io.EOF) {
		return NewInvalidError("request body is empty; expected a JSON object")
	}
	message := strings.TrimPrefix(err.Error(), "json: ")
	return NewInvalidError("invalid request body: %.300s", strings.TrimPrefix(message, "jsontext: "))
}

func describeType(expected reflect.Type) string {
	switch expected.Kind() {
	case reflect.Struct, reflect.Map:
		return "an object"
	case reflect.Slice:
		return "an array"
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	case reflect.Uint32, reflect.Uint64:
		return "a non-negative integer"
	default:
		return "an integer"
	}
}

// Token is a bearer token with the name, such as "admin", that error messages use for it.
type Token struct {
	Name  string
	Value string
}

// RequireToken returns a handler that calls next only for a request that carries one of the accepted
// tokens. One of the forbidden tokens gets a 403, and anything else a 401.
func RequireToken(accepted, forbidden []Token, next http.Handler) http.Handler {
	return HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		presented := []byte(GetBearerToken(request))
		isPresented := func(token Token) bool {
			return token.Value != "" && subtle.ConstantTimeCompare(presented, []byte(token.Value)) == 1
		}
		switch {
		case slices.ContainsFunc(accepted, isPresented):
			next.ServeHTTP(writer, request)
			return nil
		case slices.ContainsFunc(forbidden, isPresented):
			return refusal.New(refusal.Forbidden, "%s requires the %s token", request.URL.Path, accepted[0].Name)
		}
		writer.Header().Set("WWW-Authenticate", "Bearer")
		return NewUnauthorizedError(accepted[0].Name)
	})
}

// GetBearerToken returns the request's bearer token, or empty text.
func GetBearerToken(request *http.Request) string {
	scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(value)
}

// NewUnauthorizedError returns the refusal of a request that lacks the token with tokenName.
func NewUnauthorizedError(tokenName string) error {
	return refusal.New(refusal.Unauthorized,
		"missing or incorrect token; send the %s token as \"Authorization: Bearer TOKEN\"", tokenName)
}
