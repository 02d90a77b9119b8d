package client

import (
	"context"
	"encoding/json"
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"path/filepath"
)

// StatusHeader is the response header with the Result.Status of an export.
const StatusHeader = "Storesum-Status"

// File is an export in the readable layout.
type File struct {
	// Name is a file name with the query's dimensions, range and status.
	Name    string
	Status  string
	Content []byte
}

// Export runs query with the failover of Query. format is "csv", "xlsx" or "parquet".
func (a *Analyst) Export(ctx context.Context, query *Query, format string) (*File, error) {
	body, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	return sendWithFailover(ctx, a, func(ctx context.Context, replica *replica) (*File, error) {
		response, err := replica.sendRequest(ctx, http.MethodPost, "/v1/export?format="+url.QueryEscape(format), nil, body)
		replica.recordResponse(err)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		_, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Disposition"))
		file := &File{Name: filepath.Base(parameters["filename"]), Status: response.Header.Get(StatusHeader)}
		if err == nil {
			file.Content, err = readResultBody(response, a.maxResultBytes)
		}
		if err != nil {
			return nil, fmt.Errorf("read the export from %s: %w", replica.baseURL, err)
		}
		return file, nil
	})
}
