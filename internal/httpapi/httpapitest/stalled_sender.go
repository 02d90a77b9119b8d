// Package httpapitest has simulated clients for the tests of HTTP handlers.
package httpapitest

import (
	"net/http/httptest"
	"os"
	"time"
)

// StalledSender is both a response writer and the part of a request body that never arrives. Use it under synctest.
type StalledSender struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

// NewStalledSender returns a StalledSender whose reads fail after an hour, unless the handler sets a deadline.
func NewStalledSender() *StalledSender {
	return &StalledSender{httptest.NewRecorder(), time.Now().Add(time.Hour)}
}

// SetReadDeadline serves http.ResponseController.
func (s *StalledSender) SetReadDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

func (s *StalledSender) Read([]byte) (int, error) {
	time.Sleep(time.Until(s.deadline))
	return 0, os.ErrDeadlineExceeded
}
