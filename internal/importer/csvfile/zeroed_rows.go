package csvfile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// zeroedPattern matches the NUL bytes that a power loss leaves in place of CSV rows, and that an unmapped column would
// hide. No row is shorter than 16 bytes. A till's padding ends its field, and is shorter than a disk sector.
var zeroedPattern = regexp.MustCompile(`^\x00{16}|\x00{16}[^\x00,;\t|"\r\n]|\x00{512}`)

// HasZeroedRows reports whether NUL bytes of line can stand for lost rows.
func HasZeroedRows(line []byte) bool {
	return bytes.IndexByte(line, 0) >= 0 && zeroedPattern.Match(line)
}

// checkZeroedRows refuses an imported file whose current row can hide lost rows, since those can be of any day. The
// reader of a journal has replaced such lines.
func (r *csvReader) checkZeroedRows() error {
	hasNUL := func(field string) bool { return strings.IndexByte(field, 0) >= 0 }
	if r.IsJournal || !slices.ContainsFunc(r.row, hasNUL) || !HasZeroedRows([]byte(strings.Join(r.row, ","))) {
		return nil
	}
	return fmt.Errorf("line %d has NUL bytes in place of rows, as after a power loss; export the file again, "+
		"or remove those bytes and pass --totals", r.line)
}
