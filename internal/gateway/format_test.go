package gateway

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
)

func TestGoldenFormats(t *testing.T) {
	saved := link.Record{
		Kind: link.KindReturn, ID: "r", OriginalID: "s", ContentHash: 1, Time: testStart.Unix(),
		SaleSequence: 300, SaleDay: getTestDay(-1),
		Transaction: basket.Transaction{
			Shopper: 2, Day: getTestDay(0), Slot: 9, ReceivedAt: testStart.Add(time.Minute),
			Lines: []basket.Line{{Category: 4, Units: 1, AmountCents: 349}},
		},
	}
	s := newTestStore(t)
	s.restart(map[string][]byte{shopperKeyName: encoding.Format("SSGWKEY1").Encode([]byte("key"))})
	s.sendForCodes(false, newSales("old", 1, -40*oneDay)...)
	files := s.disk.CopyFiles()
	payload, err := checkpointFormat.Decode(checkpointName, files[checkpointName])
	s.requireNoError(err)
	sections := encoding.NewDecoder(payload)
	for _, format := range []struct{ name, actual, expected string }{
		{"transaction", hex.EncodeToString(saved.Encode(nil)),
			`0301720173010000000000000002000000000000008084d7b30d78d6a20109ac02d5a2010402ba05`},
		{"state", string(files[checkpointName][:8]) + string(sections.ReadBytes()),
			`SSGWCKP1{"version":11,"chain_id":"test","store_id":"S0001","log":{"start":0,"end":0},` +
				`"recorded":[0,0,0,0,0,0,0],"magnitude":0,"latest_time":0,"digests":[{"first":1,"last":0,"digest":0}],` +
				`"privacy":{"min_shoppers":10},"calendar_digest":10043148947831373185,` +
				`"lanes":{"edits":{"has_listed":true},"losses":{"directory_start":1799020800}},` +
				`"lacked_tills_retry":true,"window_days":30,"empty_start":1799020800,"product_count":526,"first_unsent":1,` +
				`"shopper_key":"a2V5"}`},
		{"progress", hex.EncodeToString(sections.ReadBytes()),
			`018080d0f8d9f8b3f731000f100120f0a5ebd9064001a001b6a201`},
		{"rejected", string(files[rejectedName][:len(files[rejectedName])-4]),
			`SSGWREJ1{"last_sequence":1,"entries":[{"sequence":1,"id":"old-0","code":"too_old","message":"time ` +
				`2026-11-25T00:00:00Z is before the correction window, which starts at 2026-12-05T00:00:00Z ` +
				`(correction_window_days=30)","day":"2026-11-25","other_day":"2027-01-04",` +
				`"rejected_at":"2027-01-04T00:00:00Z","transaction":` +
				`{"id":"old-0","type":"sale","time":"2026-11-25T00:00:00Z","shopper_hash":15662333388717956241,` +
				`"lines":[{"category":"soft-drinks","units":1,"amount_cents":100}]}}],"evicted_days":null,` +
				`"unverified_days":[{"from":"2026-11-25","to":"2026-11-25"},{"from":"2027-01-04","to":"2027-01-04"}],` +
				`"unverified_refund_days":[{"from":"2026-11-25","to":"2026-11-25"},{"from":"2027-01-04","to":"2027-01-04"}],` +
				`"commit":{"log_end":59}}`},
	} {
		if format.actual != format.expected {
			t.Errorf("%s = %s", format.name, format.actual)
		}
	}
}
