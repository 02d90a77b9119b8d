package csvfile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// zeroedPattern matches the NUL bytes that a power loss leaves in place of CSV rows, and that an unmapped column would
// hide. No row is shorter than 16 bytes. A till's padding ends its field, and is shorter than a disk sector, which
// has 256 characters of UTF-16. A run that ends the text can be preallocated space, and counts only from 512.
var zeroedPattern = regexp.MustCompile(`^\x00{16}|\x00{16}[^\x00,;\t|"\r\n]|\x00{256}[^\x00]|\x00{512}`)

var minZeroedRun = strings.Repeat("\x00", 16)

// HasZeroedRows reports whether NUL bytes of line can stand for lost rows.
func HasZeroedRows(line []byte) bool {
	return bytes.IndexByte(line, 0) >= 0 && zeroedPattern.Match(line)
}

// checkZeroedRows refuses an imported file whose current row can hide lost rows, since those can be of any day. The
// reader of a journal has replaced such lines.
func (r *csvReader) checkZeroedRows() error {
	hasNUL := func(field string) bool { return strings.IndexByte(field, 0) >= 0 }
	r.hasTrailingNULs = strings.HasSuffix(r.row[len(r.row)-1], minZeroedRun)
	if r.IsJournal || !slices.ContainsFunc(r.row, hasNUL) || !HasZeroedRows([]byte(strings.Join(r.row, ",")+"\n")) {
		return nil
	}
	return r.newZeroedRowsError()
}

// checkZeroedEnd refuses an imported file that ends in NUL bytes without a line break, since its last sector can have
// any length. A journal can be preallocated.
func (r *csvReader) checkZeroedEnd() error {
	if r.IsJournal || !r.hasTrailingNULs || r.hasFinalLineBreak() {
		return nil
	}
	return r.newZeroedRowsError()
}

func (r *csvReader) newZeroedRowsError() error {
	return fmt.Errorf("line %d has NUL bytes in place of rows, as after a power loss; export the file again, "+
		"or remove those bytes and pass --totals; if they are padding, removing them is enough", r.line)
}
