package aggregator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

func TestUploadsStayWithinTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeBytes = 2 * smallUploadBytes
		table := uploadTable{maxBytes: 2 * largeBytes}
		checkStart := func(store string, size uint64, expected error) {
			t.Helper()
			_, _, err := table.addFragment(store, 1, &wire.Fragment{Id: 7, Size: size, Data: []byte{1}})
			if !errors.Is(err, expected) {
				t.Errorf("upload of store %s returned %v, expected %v", store, err, expected)
			}
		}
		checkStart("0", 3*largeBytes, nil)
		checkStart("1", largeBytes, errUploadsFull)
		checkStart("0", largeBytes, nil)
		checkStart("1", largeBytes, nil)
		checkStart("2", largeBytes, errUploadsFull)
		checkStart("2", smallUploadBytes, nil)
		table.finishRequest("2", 1)
		time.Sleep(uploadIdleTimeout)
		checkStart("0", largeBytes, nil)
		checkStart("3", largeBytes, nil)
		if table.getProgress("0").Offset != 1 || table.getProgress("1").Offset != 0 || table.reservedBytes != table.maxBytes {
			t.Errorf("%d bytes are reserved; expected only the idle upload of store 1 to be evicted", table.reservedBytes)
		}
	})
}
