package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
)

// EncodedBatch is a reply to a batch that has been received and not decoded. A load generator keeps it, so that
// decoding takes no cores from its requests in flight.
type EncodedBatch struct {
	// IsUnchanged is set if the aggregator confirmed the request's entity tag. Such a reply has nothing to decode.
	IsUnchanged bool
	EntityTag   string
	Timing      Timing

	body            []byte
	contentEncoding string
	known           knownParts
	maxResultBytes  int64
}

// FetchBatch is QueryBatch without decoding. entityTag is empty, or that of an earlier reply to the same queries.
// Only QueryBatch learns store ids and lists of versions, so call that first, or every reply has them whole.
func (a *Analyst) FetchBatch(ctx context.Context, queries []Query, entityTag string) (*EncodedBatch, error) {
	readResponse := func(response *http.Response, known knownParts) (*EncodedBatch, error) {
		reader := replyReaderPool.Get().(*replyReader)
		defer reader.release()
		if err := readAtMost(&reader.text, response.Body, a.maxResultBytes); err != nil {
			return nil, err
		}
		return &EncodedBatch{
			IsUnchanged: response.StatusCode == http.StatusNotModified, EntityTag: response.Header.Get("ETag"),
			Timing: parseTiming(response.Header), body: bytes.Clone(reader.text.Bytes()),
			contentEncoding: response.Header.Get("Content-Encoding"), known: known, maxResultBytes: a.maxResultBytes,
		}, nil
	}
	return sendBatch(ctx, a, queries, entityTag, readResponse)
}

// Decode returns the batch of a reply without IsUnchanged.
func (e *EncodedBatch) Decode() (*Batch, error) {
	batch := &Batch{Timing: e.Timing, entityTag: e.EntityTag}
	response := &http.Response{
		Header: http.Header{"Content-Encoding": {e.contentEncoding}}, Body: io.NopCloser(bytes.NewReader(e.body)),
	}
	if _, err := batch.readReply(response, e.known, e.maxResultBytes); err != nil {
		return nil, err
	}
	return batch, nil
}
