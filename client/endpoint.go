package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/pki/subject"
)

const (
	dialTimeout        = 3 * time.Second
	maxIdleConnections = 256
	maxErrorBytes      = 64 << 10
)

// Option configures a client.
type Option func(*http.Transport)

// WithTLS sets the TLS configuration for https URLs. It must trust the chain's certificate authority.
func WithTLS(config *tls.Config) Option {
	return func(transport *http.Transport) { transport.TLSClientConfig = config }
}

// requireRole returns options followed by one that makes a handshake fail, before the token is sent, if the server has
// a certificate of the chain for another role.
func requireRole(options []Option, role string) []Option {
	return append(slices.Clip(options), func(transport *http.Transport) {
		config := cmp.Or(transport.TLSClientConfig, &tls.Config{}).Clone()
		verifyConnection := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if err := subject.CheckRole(state.VerifiedChains, role); err != nil || verifyConnection == nil {
				return err
			}
			return verifyConnection(state)
		}
		transport.TLSClientConfig = config
	})
}

// Endpoint is a keep-alive HTTP client of one node. It is safe for concurrent use.
type Endpoint struct {
	baseURL       string
	authorization string
	transport     *http.Transport
}

// NewAggregator is NewEndpoint for an aggregator. It sends no token to a server with a store's certificate.
func NewAggregator(address, token string, options ...Option) *Endpoint {
	return NewEndpoint(address, token, requireRole(options, subject.AggregatorRole)...)
}

// NewEndpoint returns a client of the node at address: a URL, or HOST:PORT, which means plain HTTP on a
// loopback host and TLS on any other, as the nodes serve it. It accepts either kind of node, so prefer NewAggregator
// or NewGateway.
func NewEndpoint(address, token string, options ...Option) *Endpoint {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSHandshakeTimeout: dialTimeout,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     90 * time.Second,
		DisableCompression:  true,
		ReadBufferSize:      32 << 10,
		WriteBufferSize:     32 << 10, // A page's request then takes one write.
	}
	for _, option := range options {
		option(transport)
	}
	return &Endpoint{
		baseURL: buildBaseURL(address), authorization: "Bearer " + strings.TrimSpace(token), transport: transport,
	}
}

func buildBaseURL(address string) string {
	address = strings.TrimRight(address, "/")
	if strings.Contains(address, "://") {
		return address
	}
	if host := (&url.URL{Host: address}).Hostname(); host == "localhost" || net.ParseIP(host).IsLoopback() {
		return "http://" + address
	}
	return "https://" + address
}

// GetURL returns the node's base URL.
func (e *Endpoint) GetURL() string { return e.baseURL }

// Close closes the idle connections.
func (e *Endpoint) Close() { e.transport.CloseIdleConnections() }

// sendRequest returns a 200 or 304 response, whose body the caller closes. Any other status is returned as an *Error.
func (e *Endpoint) sendRequest(
	ctx context.Context, method, path string, header http.Header, body []byte,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", e.authorization)
	request.Header.Set("User-Agent", "storesum-client")
	// Every endpoint is idempotent. A nil value is not sent, and lets net/http resend on a stale connection.
	request.Header["Idempotency-Key"] = nil
	response, err := e.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s %s%s: %w", method, e.baseURL, path, err)
	}
	isConditional := request.Header.Get("If-None-Match") != ""
	isSuccess := response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent
	if isSuccess || response.StatusCode == http.StatusNotModified && isConditional {
		return response, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // A partial body still describes the error.
	// This text is the reply of net/http.
	if bytes.HasPrefix(text, []byte("Client sent an HTTP request to an HTTPS server")) {
		return nil, NewError(response.StatusCode, CodeInvalid, "%s expects TLS; use the address %s",
			e.baseURL, strings.Replace(e.baseURL, "http", "https", 1))
	}
	var envelope struct{ Error *Error }
	if json.Unmarshal(text, &envelope) != nil || envelope.Error == nil {
		return nil, NewError(response.StatusCode, CodeInternal, "unexpected response from %s: %.200q", e.baseURL, text)
	}
	envelope.Error.Status = response.StatusCode
	return nil, envelope.Error
}

// Call sends request and decodes the JSON response into response. A []byte request is sent as it is, and
// any other as JSON. A *[]byte response gets the body as it is. Either argument may be nil. A refusal is returned as
// an *Error.
func (e *Endpoint) Call(ctx context.Context, method, path string, request, response any) error {
	return e.CallWithHeader(ctx, method, path, nil, request, response)
}

// CallWithHeader is Call with further request header fields.
func (e *Endpoint) CallWithHeader(
	ctx context.Context, method, path string, header http.Header, request, response any,
) (err error) {
	body, isEncoded := request.([]byte)
	if !isEncoded && request != nil {
		body, err = json.Marshal(request)
		if err != nil {
			return err
		}
	}
	reply, err := e.sendRequest(ctx, method, path, header.Clone(), body)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	body, err = io.ReadAll(reply.Body)
	if output, isRaw := response.(*[]byte); isRaw {
		*output = body
	} else if err == nil && response != nil {
		err = json.Unmarshal(body, response)
	}
	if err != nil {
		return fmt.Errorf("read the response of %s%s: %w", e.baseURL, path, err)
	}
	return nil
}
