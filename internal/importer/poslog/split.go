package poslog

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"

	"github.com/storesum/storesum/internal/importer/receipt"
)

// transactionSplitter reads XML in an ASCII-compatible encoding, and replaces each <Transaction> element with an empty
// one that has its index as the only attribute. One decoder then checks the structure of the file, and others decode
// the transactions concurrently, since encoding/xml reads only about 12 MB/s. Line numbers do not change.
type transactionSplitter struct {
	scanner *bufio.Scanner
	output  bytes.Buffer
	// elements holds the replaced elements by index. The caller deletes those that it has taken.
	elements     map[string][]byte
	elementCount int
}

func newTransactionSplitter(input io.Reader) *transactionSplitter {
	scanner := bufio.NewScanner(fullReader{input})
	scanner.Buffer(make([]byte, 64<<10), 4*receipt.MaxRecordBytes) // A RecordLimiter enforces the lower limit.
	scanner.Split(SplitMarkup)
	return &transactionSplitter{scanner: scanner, elements: map[string][]byte{}}
}

func (s *transactionSplitter) Read(buffer []byte) (int, error) {
	if s.output.Len() == 0 && s.scanner.Scan() {
		token := s.scanner.Bytes()
		if isStart, _ := matchTransactionTag(token); isStart {
			index := strconv.Itoa(s.elementCount)
			s.elements[index] = bytes.Clone(token)
			s.elementCount++
			s.output.WriteString(`<Transaction index="` + index + `"/>`)
			token = bytes.Repeat([]byte("\n"), bytes.Count(token, []byte("\n")))
		}
		s.output.Write(token)
	}
	if err := s.scanner.Err(); err != nil {
		return 0, err
	}
	return s.output.Read(buffer)
}

// SplitMarkup is a bufio.SplitFunc. A token is text, one tag, comment or CDATA section, or a whole <Transaction>.
func SplitMarkup(data []byte, isAtEOF bool) (int, []byte, error) {
	for offset, depth := 0, 0; ; {
		start := bytes.IndexByte(data[offset:], '<')
		if start < 0 {
			break
		}
		if depth == 0 && start > 0 {
			return start, data[:start], nil
		}
		markup, terminator := data[offset+start:], ">"
		if bytes.HasPrefix(markup, []byte("<!--")) {
			terminator = "-->"
		} else if bytes.HasPrefix(markup, []byte("<![CDATA[")) {
			terminator = "]]>"
		}
		length := bytes.Index(markup, []byte(terminator))
		if length < 0 {
			break
		}
		offset += start + length + len(terminator)
		if isStart, isEnd := matchTransactionTag(markup[:length+1]); isEnd {
			depth--
		} else if isStart && markup[length-1] != '/' {
			depth++
		}
		if depth <= 0 {
			return offset, data[:offset], nil
		}
	}
	if isAtEOF && len(data) > 0 {
		return len(data), data, nil // A decoder reports what is missing.
	}
	return 0, nil, nil
}

// matchTransactionTag reports whether markup begins with a start or end tag whose local name is Transaction.
func matchTransactionTag(markup []byte) (isStart, isEnd bool) {
	nameStart := 1
	for index := 1; index < len(markup) && markup[0] == '<'; index++ {
		character := markup[index]
		if character == ':' || character == '/' && index == 1 {
			nameStart = index + 1
		} else if character <= ' ' || character == '/' || character == '>' {
			isMatch := string(markup[nameStart:index]) == "Transaction"
			return isMatch && markup[1] != '/', isMatch && markup[1] == '/'
		}
	}
	return false, false
}

// fullReader fills each buffer, since a bufio.Scanner splits its whole buffer again after every read.
type fullReader struct{ io.Reader }

func (r fullReader) Read(buffer []byte) (int, error) {
	count, err := io.ReadFull(r.Reader, buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return count, io.EOF
	}
	return count, err
}
