package httpapi

import (
	"errors"
	"io"
	"net/http"
	"time"
)

// guardedBody is the result of GuardBody.
type guardedBody struct {
	io.ReadCloser
	controller   *http.ResponseController
	stallTimeout time.Duration
	deadline     time.Time
	err          error
}

// GuardBody returns the request's body, limited to maxBytes. A read fails if the client sends nothing for stallTimeout,
// or needs over ResponseTimeout in all, because others wait for the memory that the request holds. Each error is io.EOF
// or the client's fault.
func GuardBody(
	writer http.ResponseWriter, request *http.Request, maxBytes int64, stallTimeout time.Duration,
) io.Reader {
	if request.ContentLength == 0 {
		return http.NoBody
	}
	return &guardedBody{
		ReadCloser: http.MaxBytesReader(writer, request.Body, maxBytes), controller: http.NewResponseController(writer),
		stallTimeout: stallTimeout, deadline: time.Now().Add(ResponseTimeout),
	}
}

// Read sets no deadline after the body's end. net/http then reads on, and takes a timeout for a disconnection.
func (b *guardedBody) Read(buffer []byte) (count int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	// A deadline fails only on a closed connection, which the read reports.
	_ = b.controller.SetReadDeadline(time.Now().Add(min(b.stallTimeout, time.Until(b.deadline))))
	count, b.err = b.ReadCloser.Read(buffer)
	_, isTooLarge := errors.AsType[*http.MaxBytesError](b.err)
	if b.err != nil && !errors.Is(b.err, io.EOF) && !isTooLarge {
		b.err = NewInvalidError("the request body ended early, and nothing was saved: %v", b.err)
	}
	return count, b.err
}
