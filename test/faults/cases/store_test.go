package cases

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/demo"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// categoryIDs descend in popularity. The last ones have too few shoppers in an hour, so they are folded.
var categoryIDs = []string{"milk", "bread", "cheese", "cake"}

const (
	salesPerHour   = 40
	shopperCount   = 300
	returnsPerHour = 2
)

// store is one store's till, its oracle, and the gateway that the till sends to.
type store struct {
	*localcluster.Gateway
	fixture *fixture
	random  *rand.Rand
	now     time.Time
	// journal holds every transaction of the till, and returnable the sales that have no return yet.
	journal, returnable []simulate.Transaction
	oracle              *oracle.Store
	// acked is the last state that a majority is known to have acked.
	acked client.GatewayTotals
}

func (f *fixture) addStore(gateway *localcluster.Gateway) {
	s := &store{Gateway: gateway, fixture: f, random: rand.New(rand.NewPCG(1, uint64(len(f.stores)))), now: startTime,
		oracle: oracle.NewStore(time.UTC)}
	f.stores = append(f.stores, s)
}

// findStore returns nil for a store that is only in the chain file.
func (f *fixture) findStore(id string) *store {
	if index := slices.IndexFunc(f.stores, func(s *store) bool { return s.ID == id }); index >= 0 {
		return f.stores[index]
	}
	return nil
}

// generateHour adds the current hour's sales, and returns of earlier sales in the correction window, to the journal.
func (s *store) generateHour() []simulate.Transaction {
	first := len(s.journal)
	appendTransaction := func(transaction client.Transaction) {
		transaction.ID, transaction.Time = fmt.Sprint("lane1-", len(s.journal)),
			s.now.Add(time.Duration(len(s.journal)-first)*time.Minute)
		s.journal = append(s.journal, simulate.Transaction{Transaction: transaction})
	}
	for range salesPerHour {
		sale := client.Transaction{Type: client.TypeSale, Shopper: fmt.Sprint("L-", s.random.IntN(shopperCount))}
		for index, category := range categoryIDs {
			if s.random.IntN(index*index+1) == 0 {
				sale.Lines = append(sale.Lines, client.Line{Category: category, Units: 1 + s.random.Int64N(3),
					AmountCents: 100 + s.random.Int64N(900)})
			}
		}
		appendTransaction(sale)
	}
	s.returnable = slices.DeleteFunc(s.returnable, func(sale simulate.Transaction) bool {
		return s.now.Sub(sale.Time) > 28*oneDay
	})
	for range min(returnsPerHour, len(s.returnable)) {
		index := s.random.IntN(len(s.returnable))
		sale := s.returnable[index]
		s.returnable = slices.Delete(s.returnable, index, index+1)
		appendTransaction(client.Transaction{Type: client.TypeReturn, OriginalID: sale.ID, Shopper: sale.Shopper,
			Lines: sale.Lines[:1]})
	}
	s.returnable = append(s.returnable, s.journal[first:first+salesPerHour]...)
	s.oracle.Record(s.journal[first:])
	return s.journal[first:]
}

func (s *store) sendTransactions(transactions []simulate.Transaction) {
	s.fixture.t.Helper()
	s.fixture.requireNoError(demo.SendTransactions(s.fixture.ctx, s.Client, transactions))
}

func (s *store) advanceClock(duration time.Duration) {
	s.fixture.t.Helper()
	s.now = s.now.Add(duration)
	_, err := s.SetClock(s.fixture.ctx, s.now)
	s.fixture.requireNoError(err)
}

// recordHours sends hourCount hours of transactions, and closes each hour.
func (s *store) recordHours(hourCount int) {
	s.fixture.t.Helper()
	for range hourCount {
		s.sendTransactions(s.generateHour())
		s.advanceClock(time.Hour)
	}
}

// sellDays sells for the first two hours of each of dayCount days.
func (s *store) sellDays(dayCount int) {
	s.fixture.t.Helper()
	for range dayCount {
		s.recordHours(2)
		s.advanceClock(22 * time.Hour)
	}
}

type gatewayStatus struct {
	client.GatewayStatus
	IsFenced      bool                    `json:"fenced"`
	ChainRevision uint64                  `json:"chain_revision"`
	SyncError     string                  `json:"sync_error"`
	Gaps          []client.Gap            `json:"gaps"`
	Unverified    []struct{ From string } `json:"unverified"`
}

func (s *store) waitForStatus(description string, isExpected func(gatewayStatus) bool) (status gatewayStatus) {
	s.fixture.t.Helper()
	s.fixture.waitUntil(func() error {
		status = gatewayStatus{}
		err := s.Client.Call(s.fixture.ctx, http.MethodGet, "/v1/status", nil, &status)
		if err == nil && !isExpected(status) {
			return fmt.Errorf("gateway %s is not %s: %+v", s.ID, description, status)
		}
		return err
	})
	return status
}

func (s *store) getTotals() client.GatewayTotals {
	s.fixture.t.Helper()
	totals, err := s.Client.GetTotals(s.fixture.ctx)
	s.fixture.requireNoError(err)
	return totals
}

// waitUntilAcked waits until a majority has the gateway's newest version, and records that state.
func (s *store) waitUntilAcked() {
	s.fixture.t.Helper()
	s.waitForStatus("acked", func(status gatewayStatus) bool {
		s.acked = s.getTotals()
		return status.Connected && status.AckedVersion == s.acked.Version
	})
	s.fixture.history.recordAck(s.ID, s.acked.Version, s.acked.Released)
}

// settle releases everything, waits for the ack, and requires the gateway's totals to equal the oracle's.
func (s *store) settle() {
	s.fixture.t.Helper()
	_, err := s.Client.Settle(s.fixture.ctx)
	s.fixture.requireNoError(err)
	s.waitUntilAcked()
	if expected := client.Totals(s.oracle.SumTotals()); s.acked.Recorded != expected || s.acked.Released != expected {
		s.fixture.t.Fatalf("gateway %s has %+v, expected %+v recorded and released", s.ID, s.acked, expected)
	}
}
