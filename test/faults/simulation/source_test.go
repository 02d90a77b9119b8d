package simulation

import (
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	realgateway "github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
)

// source is a gateway's disk and the code that keeps it.
type source interface {
	// openSource starts a process on the disk.
	openSource() (crdt.Source, error)
	// copyDisk returns an independent copy, which is not open.
	copyDisk() source
	// releaseVersion tries to create a version with new sales.
	releaseVersion()
	adoptConflict(*wire.Conflict)
}

// cellSource releases arbitrary cells and retractions, which real folding would take many baskets to produce.
type cellSource struct {
	world *world
	cells *crdttest.Source
}

func (s cellSource) openSource() (crdt.Source, error) {
	if s.world.reservesVersions {
		return announcingSource{s.cells}, nil
	}
	return s.cells, nil
}

func (s cellSource) copyDisk() source { return cellSource{s.world, s.cells.Clone()} }

func (cellSource) adoptConflict(*wire.Conflict) {}

// releaseVersion sets or retracts one cell in each of some days.
func (s cellSource) releaseVersion() {
	if s.world.reservesVersions {
		s.releaseSales()
		return
	}
	const dayCount = 4
	random := s.world.random
	var cells []cell.Cell
	for day := range cell.Day(dayCount) {
		c := cell.Cell{Key: cell.Key{Day: cell.GetDay(startTime) + day, Slot: cell.Slot(random.IntN(2))}}
		if s.world.isScripted || random.IntN(4) > 0 {
			c.Values = cell.Values{cell.SalesCents: 1 + random.Int64N(1<<30), cell.Baskets: 10, cell.Shoppers: 10}
		}
		if s.world.isScripted || random.IntN(3) == 0 {
			cells = append(cells, c)
		}
	}
	s.cells.Release(cells, startTime.Unix())
}

// till holds the transactions of the store that runs the real gateway.
type till struct {
	now        time.Time
	journal    []byte
	salesCents int64
}

// sellBaskets appends a few baskets at the current time to the journal, and returns their lines.
func (t *till) sellBaskets(w *world) []byte {
	start := len(t.journal)
	for range 4 + w.random.IntN(10) {
		amountCents := 1 + w.random.Int64N(100_000)
		t.salesCents += amountCents
		t.journal = fmt.Appendf(t.journal,
			`{"id":"%[1]d","shopper":"%[1]d","type":"sale","time":%q,`+
				`"lines":[{"category":"milk","units":1,"amount_cents":%d}]}`+"\n",
			len(t.journal), t.now.Format(time.RFC3339), amountCents)
	}
	return t.journal[start:]
}

// gatewaySource is the real gateway: log, folding, cell store and restore.
type gatewaySource struct {
	world   *world
	disk    *disk
	gateway *realgateway.Gateway
}

func (s *gatewaySource) openSource() (_ crdt.Source, err error) {
	s.disk = s.disk.restorePower()
	s.gateway, err = realgateway.Open(realgateway.Config{
		Directory: s.disk, Catalog: s.world.catalog.ForStore(tillStore), ManualTime: s.world.till.now, Logger: discardLogger,
	})
	return s.gateway, err
}

func (s *gatewaySource) copyDisk() source {
	return &gatewaySource{world: s.world, disk: newDisk(s.world, s.disk.CopyFiles())}
}

// The errors of the next two methods are those of a full disk or a power loss. The final replay makes up for them.

func (s *gatewaySource) adoptConflict(conflict *wire.Conflict) {
	_ = s.gateway.ReportSecondGateway(conflict)
}

func (s *gatewaySource) releaseVersion() {
	till := &s.world.till
	_ = s.sendLines(till.sellBaskets(s.world))
	till.now = till.now.Add(time.Hour)
	_, _ = s.gateway.SetManualClock(till.now)
}

func (s *gatewaySource) sendLines(body []byte) error {
	lines, err := pos.ParseBatch(body)
	if err != nil {
		return err
	}
	if _, err := s.gateway.SetManualClock(s.world.till.now); err != nil {
		return err
	}
	report, err := s.gateway.Ingest(lines, false)
	if len(report.Rejected) > 0 {
		s.world.reportFailure("the gateway rejects %+v", report.Rejected[0])
	}
	return err
}

// replayJournal is the operator's step after a disk replacement. The new baskets are enough for a settle.
func (s *gatewaySource) replayJournal() error {
	for range 3 {
		s.world.till.sellBaskets(s.world)
	}
	if err := s.sendLines(s.world.till.journal); err != nil {
		return err
	}
	_, err := s.gateway.Settle()
	return err
}
