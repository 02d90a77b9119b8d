package query

import (
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/reader"
)

// readerPart is a reader.Part, and the scan code that reads it.
type readerPart struct {
	reader.Part
	// getSums converts a result of Part.Pin, without an allocation.
	getSums func(view any) scan.ReaderSums
}

// newReaderParts returns the Parts in the order of a frame's sections, which is also that in which they are offered
// each group of queries.
func newReaderParts(options Options) []readerPart {
	return []readerPart{}
}
