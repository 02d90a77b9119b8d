// Package textstream buffers text that an encoder appends to a byte slice, and writes it in large parts.
package textstream

import (
	"io"
	"sync"
)

// flushSize is the amount of text that is buffered between two writes.
const flushSize = 64 << 10

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Stream writes text that is appended to a pooled buffer. It keeps the first write error.
type Stream struct {
	writer io.Writer
	pooled *[]byte
	err    error
}

// Open returns a stream and its empty buffer.
func Open(writer io.Writer) (*Stream, []byte) {
	pooled := bufferPool.Get().(*[]byte)
	return &Stream{writer: writer, pooled: pooled}, (*pooled)[:0]
}

// FlushIfFull returns buffer, emptied if it has reached flushSize.
func (s *Stream) FlushIfFull(buffer []byte) []byte {
	if len(buffer) < flushSize {
		return buffer
	}
	return s.flushBuffer(buffer)
}

func (s *Stream) flushBuffer(buffer []byte) []byte {
	if s.err == nil {
		_, s.err = s.writer.Write(buffer)
	}
	return buffer[:0]
}

// HasFailed reports whether a write has failed, after which the rest of the text is discarded.
func (s *Stream) HasFailed() bool { return s.err != nil }

// Close writes buffer and returns the first write error. The caller must not use buffer afterward.
func (s *Stream) Close(buffer []byte) error {
	*s.pooled = s.flushBuffer(buffer)
	bufferPool.Put(s.pooled)
	return s.err
}
