package storage

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// newReplicaWithHours returns a harness whose store 0 has two hours of testFirstDay.
func newReplicaWithHours(t *testing.T) *harness {
	h := newHarness(t, 1)
	h.applyCells(0, newHourlyCell(testFirstDay, 9, 100), newHourlyCell(testFirstDay, 10, 50))
	return h
}

// expireFirstDay returns the first push of a gateway that has then adopted store 0.
func (h *harness) expireFirstDay() *wire.Delta {
	h.releasedThrough = testFirstDay + 402
	h.applyCells(0)
	requireNoError(h, h.db.Checkpoint())
	push, err := h.db.ReadDelta(0, 0, nil, wire.Block_ROWS)
	requireNoError(h, err)
	push.Summary = &wire.Summary{Epoch: 2, Version: 2_000_000_000, Digest: push.Summary.Digest}
	push.Blocks[0].Version = push.Summary.Version
	return push
}

// raiseRetention sets a retention that includes testFirstDay by the real clock.
func (h *harness) raiseRetention() {
	h.catalog.HourlyRetentionDays = int(cell.GetDay(time.Now())-testFirstDay) + 30
}

func (h *harness) requireAdoptedState(push *wire.Delta, isExpiryExpected bool) {
	h.Helper()
	requireNoError(h, h.db.Stage(push))
	h.publish(0, crdt.State{Summary: push.Summary})
	requireNoError(h, h.db.Checkpoint())
	snapshot := h.db.GetSnapshot(0)
	total, err := snapshot.SumCells(0, testFirstDay, testFirstDay)
	requireNoError(h, err)
	_, isExpired := snapshot.FindExpiredDay(testFirstDay, testFirstDay)
	if total[cell.SalesCents] != 150 || isExpired != isExpiryExpected ||
		snapshot.GetVersions()[0] != push.Summary.Version {
		h.Fatalf("sales_cents=%d is_expired=%t version=%d, expected 150, %t and %d",
			total[cell.SalesCents], isExpired, snapshot.GetVersions()[0], isExpiryExpected, push.Summary.Version)
	}
}

func TestAdoptedExpiredDayIsAcceptedAfterRetentionIsRaised(t *testing.T) {
	expired, unexpired := newReplicaWithHours(t), newReplicaWithHours(t)
	push := expired.expireFirstDay()
	expired.raiseRetention()
	expired.requireAdoptedState(push, true)
	// This replica had not run its checkpoint when the setting rose.
	unexpired.raiseRetention()
	unexpired.requireAdoptedState(push, false)
}

func TestGatewayCannotExpireChangedDayWithinRetention(t *testing.T) {
	push, h := newReplicaWithHours(t).expireFirstDay(), newReplicaWithHours(t)
	h.applyCells(0, newHourlyCell(testFirstDay, 11, 7))
	h.raiseRetention()
	if err := h.db.Stage(push); !errors.Is(err, crdt.ErrInvalid) {
		t.Errorf("Stage returned %v, expected ErrInvalid", err)
	}
}

func TestEmptyReplicaAcceptsDayThatAnEarlierRetentionExpired(t *testing.T) {
	requireAcceptedExpiry(t, 0, 400, 20_000, 20_001)
}

// No catalog has the earlier retention, so the chain file states it.
func TestEmptyReplicaAcceptsDayThatAnUnrecordedRetentionExpired(t *testing.T) {
	push, empty := newReplicaWithHours(t).expireFirstDay(), newHarness(t, 1)
	empty.raiseRetention()
	if err := empty.db.Stage(push); err == nil || !strings.Contains(err.Error(), "earlier_hourly_retention_days") {
		t.Errorf("got error %v, expected one that names earlier_hourly_retention_days", err)
	}
	requireAcceptedExpiry(t, 400, 20_000, 20_001)
}

// requireAcceptedExpiry compiles a catalog for each of retentionDays, and pushes a day that expired after 400 days.
func requireAcceptedExpiry(t *testing.T, earlierRetentionDays int, retentionDays ...int) {
	push, empty := newReplicaWithHours(t).expireFirstDay(), newHarness(t, 1)
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Stores: []chainfile.FileStore{{ID: "S0", Region: "north", TimeZone: "UTC"}},
		Departments: []chain.Named{{ID: "dairy"}}, Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
		Aggregators: []chainfile.FileAggregator{{ID: "a", SyncAddress: "a.invalid:1", HTTPAddress: "a.invalid:2"}},
	}
	var catalog *chain.Catalog
	for _, days := range retentionDays {
		file.HourlyRetentionDays, file.EarlierHourlyRetentionDays = days, earlierRetentionDays
		next, err := chainfile.Compile(file, catalog)
		requireNoError(t, err)
		catalog = next
	}
	empty.db.SetCatalog(catalog)
	empty.requireAdoptedState(push, true)
}
