package client

import (
	"testing"

	"github.com/storesum/storesum/internal/encoding"
)

func TestStoreCodesOutsideTheDirectoryAreRefused(t *testing.T) {
	const storeCount = 3
	// A gap has its two dates, its reason, its number of stores, and the codes that it skips before each.
	for packed, isValid := range map[string]bool{
		"\x00\x00\x00\x02\x00\x01": true, "\x00\x00\x00\x01\x03": false, "\x00\x00\x00\x02\x01\x01": false,
		"\x00\x00\x00\x02\x02\x00": false, "\x00\x00\x00\x02\x00": false,
	} {
		decoder := encoding.NewDecoder([]byte(packed))
		unpackGaps(&decoder, []string{GapCleared}, storeCount)
		if (decoder.Err() == nil) != isValid {
			t.Errorf("gap %q: error = %v, expected validity %t", packed, decoder.Err(), isValid)
		}
	}
	for bitmap, isValid := range map[byte]bool{0b101: true, 0b1000: false} {
		decoder := encoding.NewDecoder([]byte{1, bitmap, 0, 0, 0, 0, 0, 0, 0})
		unpackStoreSet(&decoder, storeCount)
		if (decoder.Err() == nil) != isValid {
			t.Errorf("set %b: error = %v, expected validity %t", bitmap, decoder.Err(), isValid)
		}
	}
}
