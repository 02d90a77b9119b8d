package receipt

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// minOwnReceiptCount is the number of a journal's first receipts that show it to be of this store alone.
const minOwnReceiptCount = 10

// storeSeries follows the receipt numbers of a journal until it has a record of another store.
type storeSeries struct {
	lastNumberByLane map[string]int64
	receiptCount     int
}

// CheckStoreChange fails if a journal of this store alone continues a lane's numbers under a store value that the
// mapping does not list. No totals need follow a journal, so nothing else would show that its records are skipped.
func (s *Source) CheckStoreChange(value, lane, numberText string) error {
	if !s.IsJournal || s.HasOtherStore {
		return nil
	}
	number, err := strconv.ParseInt(numberText, 10, 64)
	lane = mapping.NormalizeNumber(lane)
	last, hasLast := s.series.lastNumberByLane[lane]
	switch {
	case !s.IsOwnStore(value):
		s.HasOtherStore = true
		if err == nil && hasLast && number == last+1 && s.series.receiptCount >= minOwnReceiptCount &&
			s.StoreAliases[mapping.NormalizeCode(value)] == "" {
			return fmt.Errorf("store %.40q continues the receipt numbers of this store; add it to the mapping's stores, "+
				"with the id of this store or of another", value)
		}
	case err == nil && number != last:
		if s.series.lastNumberByLane == nil {
			s.series.lastNumberByLane = map[string]int64{}
		}
		s.series.lastNumberByLane[strings.Clone(lane)], s.series.receiptCount = number, s.series.receiptCount+1
	}
	return nil
}
