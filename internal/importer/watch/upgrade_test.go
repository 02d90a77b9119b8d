package watch

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// formatLaneRow returns a row of 100 cents.
func formatLaneRow(lane, number int) string { return fmt.Sprint(lane, formatRows(number)[1:]) }

// writeLegacyProgress records that release 0.5.0 has read all of the file with name.
func (f *fixture) writeLegacyProgress(name string) {
	parsed, err := mapping.ReadFile(f.getPath(".mapping"))
	encoded, encodeError := json.Marshal(parsed)
	info, statError := os.Stat(f.getPath(name))
	f.requireSuccess(err, encodeError, statError)
	f.durableAnnotations[fmt.Sprint("file:progress:", getSystemStatus(info).Ino)] = binary.AppendUvarint(
		binary.AppendUvarint(nil, uint64(info.Size())), xxh3.HashStringSeed(f.readText(name), xxh3.Hash(encoded)))
}

func TestReceiptsThatRelease050HeldAreSaved(t *testing.T) {
	for _, stepBytes := range []int64{0, 170} {
		runFixture(t, func(f *fixture) {
			f.stepBytes = stepBytes
			f.appendText(".mapping", "receipt_scope: store\n")
			// The ids have no lane, so that release took receipts 5 and 6 for interleaved, and held every receipt.
			f.appendText("journal", header+formatRows(1, 2, 3, 4, 5)+formatLaneRow(2, 6)+formatRows(5, 7))
			f.writeLegacyProgress("journal")
			f.startWatcher()
			f.requireSaved(idleTimeout, "1:100 2:100 3:100 4:100 5:200 6:100 7:100", true)
		})
	}
}
