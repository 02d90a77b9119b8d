package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/storesum/storesum/internal/importer/receipt"
)

func readJSONLines(s *receipt.Source) error {
	s.HasSentIDs = true
	scanner := bufio.NewScanner(s.OpenBytes())
	scanner.Buffer(nil, receipt.MaxRecordBytes)
	var texts [][]byte
	var fileLines []int
	line := 1
	for ; scanner.Scan(); line++ {
		// Each of several joined files can start with a byte order mark.
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		isMalformed := s.IsJournal && bytes.HasPrefix(text, []byte(receipt.MalformedMark))
		if texts == nil && (text[0] != '{' || len(text) == 1) && !isMalformed {
			return fmt.Errorf("line %d is a comment or starts a JSON array or an indented object; "+
				"expected one transaction per line", line)
		}
		if err := s.CountLines(max(1, bytes.Count(text, []byte("{"))-1)); err != nil {
			return err
		}
		texts, fileLines = append(texts, bytes.Clone(text)), append(fileLines, line)
	}
	last := len(texts) - 1
	switch {
	case errors.Is(scanner.Err(), bufio.ErrTooLong):
		return fmt.Errorf("line %d exceeds the limit of %d bytes", line, receipt.MaxRecordBytes)
	case scanner.Err() != nil:
		return scanner.Err()
	case last >= 0 && isTruncatedJSON(texts[last]):
		return fmt.Errorf("the file ends inside line %d, so it has been cut; export or copy it again", fileLines[last])
	}
	s.AddEntries(len(texts), func(index int) (*receipt.Entry, error) {
		e := &receipt.Entry{Source: s, FileLines: fileLines[index : index+1]}
		return e, e.AddPart(texts[index])
	})
	// The gateway compares a line with the chain's currency. A watched line is a till's own, which needs no evidence.
	for _, e := range s.Entries {
		if e.Currency != "" && s.Catalog.Currency == "" && !s.IsJournal {
			s.Currencies[strings.ToUpper(e.Currency)] = true
		}
	}
	return nil
}

func isTruncatedJSON(text []byte) bool {
	var value json.RawMessage
	return errors.Is(json.NewDecoder(bytes.NewReader(text)).Decode(&value), io.ErrUnexpectedEOF)
}
