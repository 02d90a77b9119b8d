package privacybench

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// store is a privacy.Buffer with its released cells and its source of transactions.
type store struct {
	options  Options
	source   *simulate.Chain
	feed     *simulate.Feed
	catalog  *chain.Catalog
	calendar calendar.Calendar
	index    *chain.Index
	buffer   *privacy.Buffer
	released privacy.MemoryCells
	// recorded sums the sales and the linked refunds.
	recorded cell.Values
	// transactions holds, by id, each transaction that the tills have sent.
	transactions map[string]*basket.Transaction
	sequence     uint64
}

// upload is a sale, or a return of original.
type upload struct{ transaction, original *basket.Transaction }

func newStore(options Options) (*store, error) {
	source := simulate.NewChain(simulate.Options{
		Seed: options.Seed, BasketsPerDay: options.BasketsPerDay, IdentifiedShare: options.IdentifiedShare,
	})
	file := source.BuildFile()
	file.Aggregators = []chainfile.FileAggregator{
		{ID: "unused", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"},
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		return nil, fmt.Errorf("compile the simulated chain: %w", err)
	}
	calendar := catalog.Stores[0].Calendar
	start, _ := calendar.GetDayBounds(firstDay)
	return &store{
		feed: source.NewFeed(0, start), catalog: catalog, calendar: calendar, index: chain.NewIndex(catalog),
		buffer: privacy.NewBuffer(catalog, 0), released: privacy.MemoryCells{},
		options: options, source: source, transactions: map[string]*basket.Transaction{},
	}, nil
}

// generateSales returns exactly BasketsPerDay sales.
func (s *store) generateSales(day cell.Day) (uploads []upload) {
	for _, sale := range s.source.GenerateExactSales(0, day, s.options.BasketsPerDay) {
		uploads = append(uploads, upload{transaction: s.convertTransaction(&sale)})
	}
	return uploads
}

// readUploads returns the sales and linked returns that the tills send on day, without the sales that a void cancels.
func (s *store) readUploads(day cell.Day) (uploads []upload) {
	_, dayEnd := s.calendar.GetDayBounds(day)
	for _, sent := range s.feed.ReadUntil(dayEnd) {
		if s.transactions[sent.ID] != nil {
			continue
		}
		transaction := s.convertTransaction(&sent)
		s.transactions[sent.ID] = transaction
		switch {
		case sent.Type == client.TypeVoid: // It directly follows its sale.
			uploads = uploads[:len(uploads)-1]
		case sent.Type == client.TypeSale || sent.OriginalID != "":
			uploads = append(uploads, upload{transaction, s.transactions[sent.OriginalID]})
		}
	}
	return uploads
}

func (s *store) convertTransaction(sent *simulate.Transaction) *basket.Transaction {
	s.sequence++
	transaction := &basket.Transaction{Sequence: s.sequence, ReceivedAt: sent.UploadTime}
	transaction.Day, transaction.Slot = s.calendar.GetSlot(sent.Time)
	if sent.Shopper != "" {
		transaction.Shopper = basket.Shopper(xxh3.HashString(sent.Shopper))
	}
	for _, line := range sent.Lines {
		transaction.Lines = append(transaction.Lines, basket.Line{
			Category: s.index.ResolveCategory(line.Category), Units: line.Units, AmountCents: line.AmountCents,
		})
	}
	return transaction
}

// addUploads records uploads, and makes the runs that fall due between them.
func (s *store) addUploads(uploads []upload) error {
	for _, u := range uploads {
		if err := s.runUntil(u.transaction.ReceivedAt); err != nil {
			return err
		}
		measure := cell.SalesCents
		if u.original == nil {
			s.buffer.AddSale(u.transaction)
		} else {
			s.buffer.AddReturn(u.transaction, u.original)
			measure = cell.RefundCents
		}
		for _, line := range u.transaction.Lines {
			s.recorded[measure] += line.AmountCents
		}
	}
	return nil
}

func (s *store) runUntilClosed(day cell.Day) error {
	_, dayEnd := s.calendar.GetDayBounds(day)
	return s.runUntil(dayEnd.Add(s.catalog.GetLateWindow() + privacy.GracePeriod))
}

// runUntil makes one run in place of all that are due at now.
func (s *store) runUntil(now time.Time) error {
	if !s.buffer.IsRunDue(now) {
		return nil
	}
	release, err := s.buffer.Run(privacy.RunOptions{Now: now}, s.released)
	if err != nil {
		return err
	}
	s.released.Apply(release.Cells)
	return s.catalog.GetCellRules().Validate(release.Cells)
}
