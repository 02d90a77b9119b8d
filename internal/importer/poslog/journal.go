package poslog

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/storesum/storesum/internal/importer/receipt"
)

// malformedElement stands for text that is not a whole transaction. Read rejects it if Source.IsJournal is set.
var malformedElement = []byte("<Transaction>&</Transaction>")

var linkPattern = regexp.MustCompile(`(?i)link|\x00`)

// estimateLinks returns the links of a Transaction element that cannot be decoded. What is missing of a cut one can
// have any, since an exchange starts like a sale.
func estimateLinks(element []byte) []receipt.TillLine {
	if bytes.Contains(element, malformedElement[len("<Transaction>"):]) || linkPattern.Match(element) {
		return []receipt.TillLine{receipt.UnknownLink}
	}
	return nil
}

// JournalElement is a transaction of a journal, or the remains of one.
type JournalElement struct {
	Start, End int
	// Text is the Transaction element to read in its place.
	Text []byte
}

// SplitJournal returns the transactions of text, which starts between two of them and can end anywhere. A power loss
// or a truncation can have cut one, which then ends where the next starts.
func SplitJournal(text []byte, startsFile bool) (elements []JournalElement, hasPartialRecord bool, err error) {
	// depth counts the open elements that hold no transactions in a valid file.
	depth, rootName, hasTransaction := 0, "", false
	for offset, next := 0, findTransactionTag(text, 0); offset < len(text); {
		if next < offset {
			next = findTransactionTag(text, offset)
		}
		length, token, _ := SplitMarkup(text[offset:min(offset+receipt.MaxRecordBytes, len(text))], false) // It never fails.
		isMalformed, isTransaction := false, offset == next
		switch {
		case isTransaction:
			hasTransaction, next = true, findTransactionTag(text, offset+1)
			if length == 0 || offset+length > next && !isWellFormed(token) {
				// A transaction that is still being written can hold another start tag, as in a comment.
				if nextLength, _, _ := SplitMarkup(text[next:], false); nextLength == 0 &&
					findTransactionTag(text, next+1) == len(text) {
					return elements, true, nil
				}
				length, isMalformed = next-offset, true
			}
			isMalformed = isMalformed || depth > 0
		case length == 0 && next == len(text):
			return elements, len(bytes.Trim(text[offset:], " \t\r\n"+receipt.DOSEndOfFile)) > 0, nil
		case bytes.HasPrefix(token, []byte("<!--")):
		case length == 0 || offset+length > next:
			length, isMalformed, depth = next-offset, true, 0
		case token[0] != '<':
			isMalformed = bytes.IndexByte(token, 0) >= 0
		default:
			name, change := parseTag(token)
			if name == "Transaction" {
				isMalformed, hasTransaction, depth = true, true, 0
			} else if name != "POSLog" && name != "Batch" {
				depth = max(depth+change, 0)
			}
			if rootName == "" && change > 0 {
				rootName = name
			}
		}
		if isMalformed {
			token = malformedElement
		}
		if isMalformed || isTransaction {
			elements = append(elements, JournalElement{offset, offset + length, token})
		}
		offset += length
		if startsFile && !hasTransaction && next == len(text) && depth > 0 && rootName != "POSLog" && rootName != "Batch" &&
			!bytes.Contains(text, []byte("Transaction>")) {
			return nil, false, fmt.Errorf("the root element is <%.40s>; expected <POSLog> or <Transaction>", rootName)
		}
	}
	return elements, false, nil
}

// parseTag returns the local name of a tag, and by how much it changes the number of open elements.
func parseTag(tag []byte) (name string, depthChange int) {
	switch {
	case tag[1] == '/':
		depthChange = -1
	case tag[1] != '?' && tag[1] != '!' && tag[len(tag)-2] != '/':
		depthChange = 1
	}
	tag = bytes.TrimLeft(tag, "</")
	tag = tag[:bytes.IndexAny(tag, " \t\r\n/>")]
	return string(tag[bytes.LastIndexByte(tag, ':')+1:]), depthChange
}

// findTransactionTag returns the index of the first start tag of a Transaction from offset on, or else len(text).
func findTransactionTag(text []byte, offset int) int {
	const maxTagBytes = 128
	for ; offset < len(text); offset++ {
		distance := bytes.IndexByte(text[offset:], '<')
		if distance < 0 {
			break
		}
		offset += distance
		tag := text[offset:min(offset+maxTagBytes, len(text))]
		if cut := bytes.IndexByte(tag[1:], '<'); cut >= 0 {
			tag = tag[:cut+1]
		}
		if isStart, _ := matchTransactionTag(tag); isStart {
			return offset
		}
	}
	return len(text)
}

func isWellFormed(element []byte) bool {
	decoder := xml.NewDecoder(bytes.NewReader(bytes.ToValidUTF8(element, []byte("?"))))
	for {
		if _, err := decoder.Token(); err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}
