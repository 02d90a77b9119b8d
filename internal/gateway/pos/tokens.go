package pos

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// tokenizer splits one line of JSON into delimiters and values. It reads positive integers and plain ASCII strings
// itself, and passes every other value to the library. With the library for every token, a line takes 1.7 times as
// long, which limits bulk ingest (journal/decisions/gateway-throughput-and-memory.md).
type tokenizer struct {
	text   []byte
	offset int
	err    error // The first one.

	valueInput   bytes.Buffer
	valueDecoder jsontext.Decoder
}

// rejectSyntax records a syntax error at t.offset, and discards the rest of the line.
func (t *tokenizer) rejectSyntax() {
	if t.err == nil {
		t.err = fmt.Errorf("invalid JSON at byte %d; expected one UTF-8 JSON object per line", t.offset)
	}
	t.offset = len(t.text)
}

// peekByte skips white space and returns the next byte, or 0 at the end of the line.
func (t *tokenizer) peekByte() byte {
	for ; t.offset < len(t.text); t.offset++ {
		if next := t.text[t.offset]; next > ' ' || next != ' ' && next != '\t' && next != '\r' && next != '\n' {
			return next
		}
	}
	return 0
}

// acceptByte reads delimiter if it is next.
func (t *tokenizer) acceptByte(delimiter byte) bool {
	if t.peekByte() != delimiter {
		return false
	}
	t.offset++
	return true
}

func (t *tokenizer) expectByte(delimiter byte) {
	if !t.acceptByte(delimiter) {
		t.rejectSyntax()
	}
}

// readValue returns the text of the next value, which is valid JSON, or is empty after a syntax error.
func (t *tokenizer) readValue() jsontext.Value {
	t.peekByte()
	t.valueInput = *bytes.NewBuffer(t.text[t.offset:])
	t.valueDecoder.Reset(&t.valueInput, jsontext.AllowDuplicateNames(true))
	value, err := t.valueDecoder.ReadValue()
	if syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		t.offset += int(syntactic.ByteOffset)
	}
	if err != nil {
		t.rejectSyntax()
	}
	t.offset += len(value)
	return value
}

// readString reads the next value, and returns its content if it is a string. The content may alias t.text.
func (t *tokenizer) readString() (content []byte, isString bool) {
	if t.peekByte() == '"' {
		rest := t.text[t.offset+1:]
		for length, next := range rest {
			if next == '"' {
				t.offset += length + 2
				return rest[:length], true
			}
			if next < ' ' || next >= utf8.RuneSelf || next == '\\' {
				break
			}
		}
	}
	content, err := jsontext.AppendUnquote(nil, t.readValue())
	return content, err == nil
}

// readInteger reads the next value, and returns it if it is a 64-bit integer. It also accepts a zero fraction, as
// exports from spreadsheets and data frames have.
func (t *tokenizer) readInteger() (value int64, isInteger bool) {
	const maxPlainLength = 18 // Fewer digits cannot overflow.
	if first := t.peekByte(); '1' <= first && first <= '9' {
		for length, next := range t.text[t.offset:min(t.offset+maxPlainLength, len(t.text))] {
			if next == ',' || next == '}' {
				t.offset += length
				return value, true
			}
			if !isDigit(rune(next)) {
				break
			}
			value = value*10 + int64(next-'0')
		}
	}
	digits, fraction, _ := bytes.Cut(t.readValue(), []byte("."))
	value, err := strconv.ParseInt(string(digits), 10, 64)
	return value, err == nil && len(bytes.Trim(fraction, "0")) == 0
}

// readName reads the name of an object's member, and returns its index in names, or -1.
func (t *tokenizer) readName(names []string) int {
	if t.peekByte() != '"' {
		t.rejectSyntax()
	}
	name, _ := t.readString()
	return slices.IndexFunc(names, func(known string) bool { return known == string(name) })
}
