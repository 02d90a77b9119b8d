package checker

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	requestTimeout = 3 * time.Second
	retryInterval  = 20 * time.Millisecond
)

// errUnknownOutcome marks a request that the documentation allows to fail, and that may have taken effect.
var errUnknownOutcome = errors.New("unknown outcome")

// endpoint is one node's HTTP API.
type endpoint struct {
	id, baseURL, token string
	client             *http.Client
	// isForwarded makes a gateway treat the requests as remote, even if they come from its own machine.
	isForwarded bool
}

func newEndpoint(client *http.Client, id, address, token string) *endpoint {
	scheme := "https://"
	if host, _, _ := net.SplitHostPort(address); host == "localhost" || net.ParseIP(host).IsLoopback() {
		scheme = "http://"
	}
	return &endpoint{id: id, baseURL: scheme + address, token: token, client: client}
}

// response is a reply with status 200 or, if the request had an entity tag, 304.
type response struct {
	body          []byte
	entityTag     string
	isNotModified bool
}

// fetchResponse sends entityTag, unless it is empty, as If-None-Match.
func (e *endpoint) fetchResponse(
	ctx context.Context, method, path string, body []byte, entityTag string,
) (*response, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, e.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+e.token)
	if e.isForwarded {
		request.Header.Set("Forwarded", "for=unknown")
	}
	request.Header.Set("User-Agent", "storesum-checker") // A gateway refuses history with Go's default.
	if entityTag != "" {
		request.Header.Set("If-None-Match", entityTag)
	}
	reply, err := e.client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnknownOutcome, err)
	}
	defer reply.Body.Close()
	data, err := io.ReadAll(reply.Body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnknownOutcome, err)
	}
	isNotModified := entityTag != "" && reply.StatusCode == http.StatusNotModified
	if reply.StatusCode == http.StatusOK || isNotModified {
		return &response{data, reply.Header.Get("ETag"), isNotModified}, nil
	}
	err = fmt.Errorf("%s %s on %s: status %d: %s", method, path, e.id, reply.StatusCode, bytes.TrimSpace(data))
	if reply.StatusCode == http.StatusServiceUnavailable {
		return nil, fmt.Errorf("%w: %w", errUnknownOutcome, err)
	}
	return nil, err
}

// sendRequest decodes a 200 reply into reply, or copies it if reply is a *[]byte.
func (e *endpoint) sendRequest(ctx context.Context, method, path string, body []byte, reply any) error {
	received, err := e.fetchResponse(ctx, method, path, body, "")
	if err != nil {
		return err
	}
	if raw, isRaw := reply.(*[]byte); isRaw {
		*raw = received.body
		return nil
	}
	return json.Unmarshal(received.body, reply)
}

// retryRequest repeats sendRequest while its outcome is unknown, for at most progressTimeout. It returns the retry
// count.
func (e *endpoint) retryRequest(ctx context.Context, method, path string, body []byte, reply any) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for retryCount := 0; ; retryCount++ {
		err := e.sendRequest(ctx, method, path, body, reply)
		if !errors.Is(err, errUnknownOutcome) || !sleepFor(ctx, retryInterval) {
			return retryCount, err
		}
	}
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
