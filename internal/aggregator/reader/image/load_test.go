package image

import (
	"testing"

	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
)

// FuzzDecoders passes its input to each decoder, and uses what they accept.
func FuzzDecoders(z *testing.F) {
	f := newFixture(z, 1, 2)
	f.today = firstDay + 1
	f.loadHistory()
	f.release(0, f.today)
	z.Add(f.seal(true))
	cuts, schema := []*reader.OwnedCut{f.getLastCut()}, f.layout.Shards[0].Schema
	rows := []dayStores{{f.today, sums.Bitmap{0b11}}}
	totals, err := f.image.ServeLoad(z.Context(), cuts, nil)
	f.requireSuccess(err)
	hours, err := f.image.ServeLoad(z.Context(), cuts, encodeHoursRequest(rows))
	f.requireSuccess(err)
	for _, input := range [][]byte{totals, hours, encodeHoursRequest(rows)} {
		z.Add(input)
	}
	z.Fuzz(func(t *testing.T, input []byte) {
		_, _ = decodeShard(input, &version{}, schema)
		if _, err := decodeHoursRequest(input); err == nil {
			if _, err := f.image.ServeLoad(t.Context(), cuts, input); err != nil {
				t.Fatal(err)
			}
		}
		first := &version{}
		s, err := decodeShard(totals, first, schema)
		if err != nil {
			t.Fatal(err)
		}
		_ = s.addHours(input, rows, first)
		if staged, _, err := f.image.StageChanges(0, input); err == nil && staged.(*section).storeCount < 100 {
			next := &version{section: staged.(*section)}
			first.next.Store(next)
			s.applyThrough(next)
		}
	})
}
