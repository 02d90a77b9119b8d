package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

func readJSONLines(s *source) error {
	scanner := bufio.NewScanner(s.openBytes())
	scanner.Buffer(nil, maxRecordBytes)
	var texts [][]byte
	var fileLines []int
	line := 1
	for ; scanner.Scan(); line++ {
		// Each of several joined files can start with a byte order mark.
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		if texts == nil && (text[0] != '{' || len(text) == 1) {
			return fmt.Errorf("line %d is a comment or starts a JSON array or an indented object; "+
				"expected one transaction per line", line)
		}
		if err := s.countLines(max(1, bytes.Count(text, []byte("{"))-1)); err != nil {
			return err
		}
		texts, fileLines = append(texts, bytes.Clone(text)), append(fileLines, line)
	}
	last := len(texts) - 1
	switch {
	case errors.Is(scanner.Err(), bufio.ErrTooLong):
		return fmt.Errorf("line %d exceeds the limit of %d bytes", line, maxRecordBytes)
	case scanner.Err() != nil:
		return scanner.Err()
	case last >= 0 && isTruncatedJSON(texts[last]):
		return fmt.Errorf("the file ends inside line %d, so it has been cut; export or copy it again", fileLines[last])
	}
	s.addEntries(len(texts), func(index int) (*entry, error) {
		e := &entry{source: s, fileLines: fileLines[index : index+1]}
		return e, e.addPart(texts[index])
	})
	return nil
}

func isTruncatedJSON(text []byte) bool {
	var value json.RawMessage
	return errors.Is(json.NewDecoder(bytes.NewReader(text)).Decode(&value), io.ErrUnexpectedEOF)
}
