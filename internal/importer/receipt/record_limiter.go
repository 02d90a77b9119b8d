package receipt

import (
	"bytes"
	"fmt"
	"io"
)

// DOSEndOfFile ends the files of some DOS programs, which overwrite it when they append.
const DOSEndOfFile = "\x1a"

var errRecordTooLarge = fmt.Errorf(
	"one record exceeds the limit of %d bytes; check for an unclosed quote or element", MaxRecordBytes)

// RecordLimiter fails once more than MaxRecordBytes have been read since the last reset.
type RecordLimiter struct {
	io.Reader
	byteCount int
	LastByte  byte
}

func (l *RecordLimiter) Read(buffer []byte) (int, error) {
	if l.byteCount > MaxRecordBytes {
		return 0, errRecordTooLarge
	}
	count, err := l.Reader.Read(buffer)
	l.byteCount += count
	if text := bytes.TrimRight(buffer[:count], DOSEndOfFile); len(text) > 0 {
		l.LastByte = text[len(text)-1]
	}
	return count, err
}

func (l *RecordLimiter) Reset() { l.byteCount = 0 }

// MaxRecordBytes bounds one CSV row, JSON line or POSLog transaction.
const MaxRecordBytes = 4 << 20
