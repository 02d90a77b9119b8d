package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/storesum/storesum/client/model"
)

// maxCursorURLBytes is below the URL limits of common proxies. A longer cursor goes in the body of a POST.
const maxCursorURLBytes = 4 << 10

// The types of the change feed. Package [model] documents their fields.
type (
	Changes  = model.Changes
	StoreDay = model.StoreDay
)

// ReadChanges returns the next page of store-days that differ from what cursor describes. An empty cursor starts with
// all history. A refusal is returned as an *Error.
func (a *Analyst) ReadChanges(ctx context.Context, cursor string) (*Changes, error) {
	form := url.Values{"cursor": {cursor}}.Encode()
	return sendWithFailover(ctx, a, func(ctx context.Context, replica *replica) (page *Changes, err error) {
		method, path, body := http.MethodGet, "/v1/changes?"+form, []byte(nil)
		header := http.Header{"Accept": {model.ChangesMediaType}}
		if len(form) > maxCursorURLBytes {
			method, path, body = http.MethodPost, "/v1/changes", []byte(form)
			header.Set("Content-Type", "application/x-www-form-urlencoded")
		}
		response, err := replica.sendRequest(ctx, method, path, header, body)
		replica.recordResponse(err)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		data, err := readResultBody(response, a.maxResultBytes)
		if err == nil {
			page, err = model.DecodeChanges(data)
		}
		if err != nil {
			return nil, fmt.Errorf("read the changes from %s: %w", replica.baseURL, err)
		}
		return page, nil
	})
}
