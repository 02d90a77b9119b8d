package gateway

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
)

// TestDamageIsNeverSilent damages each file in each way. The gateway must start, and keep every sale or list a
// gap. A replay of the journal must then be exact, and its control totals must end the gaps.
func TestDamageIsNeverSilent(t *testing.T) {
	source := newTestStore(t)
	feed := source.newFeed(7, 3000)
	journal := source.runFeed(feed, time.Hour, 2*oneDay+11*time.Hour)
	source.sendForCodes(false, newSales("old", 1, -40*oneDay)...)
	source.syncCentral()
	tail := feed.ReadUntil(testStart.Add(2*oneDay + 12*time.Hour))
	source.send(tail...)
	journal = append(journal, tail...)
	intact, lines := source.disk.CopyFiles(), encodeLines(t, journal)
	if intact["cells-2027-01-04"] == nil {
		t.Fatal("no day file was written")
	}
	for kind, damage := range map[string]func(content []byte, offset int) []byte{
		"flipped bit": func(content []byte, offset int) []byte { content[offset] ^= 0x10; return content },
		"truncated":   func(content []byte, offset int) []byte { return content[:offset] },
		"garbage":     func(content []byte, _ int) []byte { return append(content, "garbage"...) },
		"unreadable":  func(content []byte, _ int) []byte { return content },
		"missing":     func([]byte, int) []byte { return nil },
	} {
		for fileIndex, name := range slices.Sorted(maps.Keys(intact)) {
			t.Run(kind+" "+name, func(t *testing.T) {
				t.Parallel()
				s, files := newTestStore(t), maps.Clone(intact)
				offset := rand.New(rand.NewPCG(uint64(fileIndex), 8)).IntN(len(bytes.TrimRight(files[name], "\x00")))
				files[name] = damage(bytes.Clone(files[name]), offset)
				if files[name] == nil {
					delete(files, name)
				}
				s.central, s.epoch, s.config.ManualTime = source.central, source.epoch, source.clock.now
				s.useDisk(files)
				if kind == "unreadable" {
					s.disk.FailReads(name, offset, offset+1)
				}
				s.requireNoError(s.tryOpen())
				if s.lastDamage != nil {
					if !strings.Contains(s.lastDamage.Error(), name) {
						t.Fatalf("the cause of the rebuild does not name the file: %v", s.lastDamage)
					}
					s.requireExact(journal) // The log is intact, so no replay is needed.
				}
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				if s.getRecorded() != sumTransactions(journal) && !strings.Contains(s.formatGaps(), "damaged_log") {
					t.Fatalf("recorded %+v with gaps %q", s.getRecorded(), s.formatGaps())
				}
				s.requireBetween(journal)
				_, err := s.Ingest(lines, false)
				s.requireNoError(err)
				s.requireExact(journal)
				s.closeDaysWithTotals(journal)
				s.requireGaps("rejected_transactions -40..-40")
			})
		}
	}
}

func TestLogDamageWhileRunningIsSalvaged(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 20, time.Hour)
	s.send(sales...)
	s.requireExact(sales)
	const name = "log1-0000000000000000"
	file, err := s.disk.Open(name)
	s.requireNoError(err)
	_, err = file.WriteAt([]byte("x"), int64(bytes.Index(s.disk.CopyFiles()[name], []byte("a-7"))))
	s.requireNoError(err)
	if _, err := s.Ingest(encodeLines(t, sales), false); err == nil {
		t.Fatal("the damaged record was read without an error")
	}
	s.send(sales...)
	s.requireExact(sales)
}

func TestAnotherStoresDirectoryIsRefused(t *testing.T) {
	s := newTestStore(t)
	other := *s.catalog
	other.Stores = slices.Clone(other.Stores)
	other.Stores[0].ID, s.config.Catalog = "other", &other
	files := s.disk.CopyFiles()
	for _, s.config.Rebuild = range []bool{false, true} {
		if err := s.tryRestart(files); err == nil || !strings.Contains(err.Error(), "belongs to store") {
			t.Errorf("Rebuild=%t: error = %v", s.config.Rebuild, err)
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add((&link.Record{Kind: link.KindSale, ID: "a",
		Transaction: basket.Transaction{Lines: []basket.Line{{Units: 1}}}}).Encode(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var first, second link.Record
		if len(payload) == 0 || first.Decode(0, payload) != nil {
			return
		}
		if err := second.Decode(0, first.Encode(nil)); err != nil || !bytes.Equal(first.Encode(nil), second.Encode(nil)) {
			t.Fatalf("%+v became %+v: %v", first, second, err)
		}
	})
}

func FuzzDecodeCheckpoint(f *testing.F) {
	content := newTestStore(f).disk.CopyFiles()[checkpointName]
	f.Add(content[len(checkpointFormat) : len(content)-4])
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newTestStore(t)
		saved, err := decodeCheckpoint(payload)
		if err == nil && s.engine.loadCheckpoint(saved) == nil && s.engine.buffer == nil {
			t.Fatal("the checkpoint loaded without a buffer")
		}
	})
}

// FuzzIngest requires that any body keeps recorded = released + withheld, before and after a settle and a restart.
func FuzzIngest(f *testing.F) {
	f.Add([]byte(`{"id":"v","type":"void","original_id":"a-1","time":"2027-01-04T01:00:00Z"}
{"id":"r","type":"return","original_id":"a-2","time":"2027-01-03T01:00:00Z","shopper":"s",` +
		`"lines":[{"category":"x","units":1,"amount_cents":5}]}
{"id":"s","type":"sale","time":"2026-12-06T23:59:59+14:00","lines":[{"category":"","units":-1,"amount_cents":-5}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := newTestStore(t)
		s.send(newSales("a", 12, 0)...)
		_, err := s.Ingest(parseLines(t, body), len(body)%2 == 0)
		s.requireNoError(err)
		recorded := s.getRecorded()
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.settle()
		s.syncCentral()
		if s.getRecorded() != recorded {
			t.Fatalf("recorded went from %+v to %+v", recorded, s.getRecorded())
		}
	})
}
