package importer

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/mapping"
)

// ReadJournalTotals reads all of input, a watched file at path. It returns csvfile.ErrNoTotalsHeader unless that is a
// totals file.
func ReadJournalTotals(
	ctx context.Context, input io.Reader, shared *mapping.Settings, path string,
) ([]csvfile.TillTotals, error) {
	w, err := readWindow(input, shared.Mapping.Encoding, JournalPosition{}, defaultStepBytes)
	if err != nil || len(bytes.TrimSpace(w.text)) == 0 {
		return nil, csvfile.ErrNoTotalsHeader // ReadJournal reports the error.
	}
	s := w.newSource(ctx, shared, path, w.text)
	rows, err := csvfile.ReadTillTotals(s)
	switch {
	case err != nil:
		return nil, err
	case w.hasMore || w.isCut:
		return nil, fmt.Errorf("the totals file is a cut archive, or exceeds %d bytes", defaultStepBytes)
	}
	return rows, s.CheckOwnStore()
}
