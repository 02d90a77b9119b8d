package gateway

// A disk that continues against empty aggregators reuses the epochs and versions that its original wrote after the
// copy. Only a summary's writer, which is random, tells a backup of those from this disk's own versions.

import (
	"cmp"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/wire"
)

const maxWriterCount = 64

// writerRange says that the versions up to Last which the process Writer sent are this disk's. Writer 0 is any process.
type writerRange struct {
	Writer uint64 `json:"writer,omitempty"`
	Last   uint64 `json:"last"`
}

// addWriter ends the range of the previous writer at the last version that it can have sent from this disk.
func (e *engine) addWriter(writer uint64) {
	writers := e.state.Writers
	if len(writers) == 0 {
		writers = []writerRange{{Last: e.summary.Version}}
	} else if previous := &writers[len(writers)-1]; previous.Last == math.MaxUint64 {
		previous.Last = cmp.Or(e.state.FirstUnsent, e.summary.Version+1) - 1
	}
	writers = append(writers, writerRange{writer, math.MaxUint64})
	if len(writers) > maxWriterCount {
		writers = slices.Replace(writers, 0, 2, writerRange{Last: max(writers[0].Last, writers[1].Last)})
	}
	e.state.Writers = writers
}

// IsFromOtherDisk implements uplink.EpochStore.
func (g *Gateway) IsFromOtherDisk(central *wire.Summary) (isOther bool, err error) {
	err = g.readState(func(e *engine) error {
		isOwn := func(own writerRange) bool {
			return central.Version <= own.Last && (own.Writer == 0 || own.Writer == central.Writer)
		}
		isOther = central.GetWriter() != 0 && len(e.state.Writers) > 0 && !slices.ContainsFunc(e.state.Writers, isOwn)
		return nil
	})
	return isOther, err
}
