package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/idindex"
	"github.com/storesum/storesum/internal/txlog"
)

const oneDay = 24 * time.Hour

var (
	saleTime      = time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)
	storeCalendar = calendar.Calendar{{TimeZone: "UTC"}}
)

// totals sums the effects of all records. Refunds are split by whether they revise a sale.
type totals struct{ salesCents, linkedCents, unlinkedCents int64 }

// memoryStore is a Store that releases and deletes nothing. A position is an index in payloads.
type memoryStore struct {
	totals
	linker   *Linker
	payloads [][]byte
}

func (*memoryStore) IsOrphaned(*Record) bool       { return false }
func (*memoryStore) IsSaleDeleted(*Record) bool    { return false }
func (*memoryStore) MayBeAdopted(*Record) bool     { return false }
func (*memoryStore) WasRefunded(_, _ *Record) bool { return false }

func (*memoryStore) WasOriginalDeleted(_, _ *Record) bool { return false }

func (*memoryStore) MayBeReplayed(*Record) bool     { return false }
func (*memoryStore) IsExpired(cell.Day) bool        { return false }
func (*memoryStore) GetCalendar() calendar.Calendar { return storeCalendar }

func (*memoryStore) GetEarliestSaleTime(refundTime int64) int64 {
	return refundTime - 30*cell.SecondsPerDay
}

func (*memoryStore) ListWaitingVoidTimes(string) []int64 { return nil }

func (s *memoryStore) ReadRecord(position txlog.Position) (*Record, error) {
	r := &Record{}
	return r, r.Decode(position, s.payloads[position])
}

func (s *memoryStore) AppendRecord(r *Record) error {
	position, effect := txlog.Position(len(s.payloads)), r.GetEffect()
	r.Sequence, s.payloads = uint64(position)+1, append(s.payloads, r.Encode(nil))
	s.salesCents += effect[cell.SalesCents]
	if r.SaleSequence != 0 {
		s.linkedCents += effect[cell.RefundCents]
	} else {
		s.unlinkedCents += effect[cell.RefundCents]
	}
	return s.linker.IndexTransaction(position, s.payloads[position])
}

func (s *memoryStore) updateLinks(t *testing.T, batch []Record) {
	t.Helper()
	var ids []string
	for _, r := range batch {
		var err error
		ids, err = s.linker.AppendLinkedIDs(ids, &r)
		requireNoError(t, err)
	}
	requireNoError(t, s.linker.UpdateLinks(ids, saleTime))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRecord(kind Kind, id, originalID string, delay time.Duration, cents int64) Record {
	r := Record{Kind: kind, ID: id, OriginalID: originalID, Time: saleTime.Add(delay).Unix()}
	r.Day, r.Slot = storeCalendar.GetSlot(saleTime.Add(delay))
	if cents != 0 {
		r.Lines = []basket.Line{{Category: 1, AmountCents: cents}}
	}
	return r
}

func TestEffectsDoNotDependOnArrivalOrderOrBatches(t *testing.T) {
	newVoid := func(id, originalID string, delay time.Duration) Record {
		return newRecord(KindVoid, id, originalID, delay, 0)
	}
	sale, refund := newRecord(KindSale, "s", "", 0, 700), newRecord(KindReturn, "r", "s", oneDay, 200)
	conflict := newRecord(KindSale, "s-b", "", oneDay, 40)
	conflict.SuffixBytes = len("-b")
	for name, test := range map[string]struct {
		records  []Record
		expected totals
	}{
		"return":                  {[]Record{sale, refund}, totals{700, 200, 0}},
		"return after the window": {[]Record{sale, newRecord(KindReturn, "r", "s", 31*oneDay, 200)}, totals{700, 0, 200}},
		"cancellation":            {[]Record{sale, newVoid("v", "s", time.Minute)}, totals{}},
		"void after the hour":     {[]Record{sale, newVoid("v", "s", 2*time.Hour)}, totals{700, 700, 0}},
		"earliest void decides":   {[]Record{sale, newVoid("v", "s", oneDay), newVoid("w", "s", 0)}, totals{}},
		"void after a return":     {[]Record{sale, refund, newVoid("v", "s", 2*oneDay)}, totals{700, 700, 0}},
		"return after a void":     {[]Record{sale, refund, newVoid("v", "s", 2*time.Hour)}, totals{700, 700, 200}},
		"voided return":           {[]Record{sale, refund, newVoid("v", "r", oneDay)}, totals{700, 0, 0}},
		"void of a conflict":      {[]Record{sale, newVoid("v", "s", 2*oneDay), conflict}, totals{740, 40, 0}},
		"both voided": {
			[]Record{sale, refund, newVoid("v", "r", 3*oneDay), newVoid("w", "s", 2*oneDay)}, totals{700, 700, 0},
		},
		"parts": {
			[]Record{
				sale, newRecord(KindReturn, "s/2", "", 0, 5), newRecord(KindSale, "s/4", "", 0, 30), newVoid("v", "s", oneDay),
			},
			totals{730, 730, 0},
		},
	} {
		for seed := range uint64(100) {
			random, s := rand.New(rand.NewPCG(seed, 0)), &memoryStore{}
			s.linker = New(s, idindex.New(0))
			var batch []Record
			for _, index := range random.Perm(len(test.records)) {
				r := test.records[index]
				if r.Kind == KindReturn {
					requireNoError(t, s.linker.LinkReturn(&r))
				}
				requireNoError(t, s.AppendRecord(&r))
				batch = append(batch, r)
				if random.IntN(2) == 0 {
					s.updateLinks(t, batch)
					batch = nil
				}
			}
			s.updateLinks(t, batch)
			recordCount := len(s.payloads)
			s.updateLinks(t, test.records)
			if s.totals != test.expected || len(s.payloads) != recordCount {
				t.Fatalf("%s, seed %d: totals are %+v, expected %+v; a repeated update added %d records",
					name, seed, s.totals, test.expected, len(s.payloads)-recordCount)
			}
		}
	}
}
