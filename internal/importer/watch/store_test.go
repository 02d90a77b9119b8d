package watch

// A store has a real gateway and relay, which run in the virtual time of a synctest bubble under simulated clocks.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/gatewaytest"
	"github.com/storesum/storesum/internal/gateway/relay"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

const (
	storeChainText = "regions: [{id: north}]\ndepartments: [{id: grocery}]\ncurrency: USD\n" +
		"categories: [{id: milk, department: grocery}]\ncorrection_window_days: 7\ntills_retry: true\n" +
		"aggregators: [{id: a, sync_address: \"127.0.0.1:1\", http_address: \"127.0.0.1:2\"}]\n" +
		"stores: [{id: S1, region: north, time_zone: UTC, opened: 2026-01-13, lanes: [{id: a}]}]\n"
	// settleTime lets a totals file become idle, and a close be retried once.
	settleTime = closeRetryDelay + 3*rotationDelay
)

var firstDay = cell.GetDay(saleTime)

// store uses its fixture only for files.
type store struct {
	*fixture
	tills           []string
	now             time.Time
	outboxDirectory *memfs.Directory
	relay           *relay.Relay
	gateway         *gateway.Gateway
	// handler is nil while the gateway is unreachable.
	handler    atomic.Pointer[http.Handler]
	closeCount atomic.Int64
}

func runStore(t *testing.T, test func(*store), tills ...string) {
	runFixture(t, func(f *fixture) {
		file, err := chainfile.ParseFile([]byte(storeChainText))
		f.requireSuccess(err)
		catalog, err := chainfile.Compile(file, nil)
		f.requireSuccess(err)
		f.catalog, f.idleTimeout = catalog.ForStore(0), 0
		s := &store{fixture: f, tills: tills, now: firstDay.Time(), outboxDirectory: memfs.New(nil)}
		s.replaceGateway()
		s.startRelay()
		s.sleep(2 * pollInterval)
		test(s)
	})
}

// Call implements outbox.Gateway with the tills' token, or the admin's for a report.
func (s *store) Call(ctx context.Context, method, path string, request, response any) error {
	handler := s.handler.Load()
	if handler == nil {
		return errors.New("the gateway is unreachable")
	} else if strings.HasSuffix(path, "/close") {
		s.closeCount.Add(1)
	}
	body, isEncoded := request.([]byte)
	if !isEncoded {
		body = encodeJSON(request)
	}
	httpRequest := httptest.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	recorder := httptest.NewRecorder()
	httpRequest.Header.Set("Authorization", "Bearer pos")
	if path == "/v1/rejected" {
		httpRequest.Header.Set("Authorization", "Bearer admin")
	}
	(*handler).ServeHTTP(recorder, httpRequest)
	if recorder.Code != http.StatusOK {
		return &client.Error{Status: recorder.Code, Message: recorder.Body.String()}
	}
	return json.Unmarshal(recorder.Body.Bytes(), response)
}

// replaceGateway starts one on an empty disk.
func (s *store) replaceGateway() {
	disk := memfs.New(nil)
	node, err := gateway.Open(gateway.Config{
		Directory: disk, Catalog: s.catalog, ManualTime: s.now, Logger: slog.New(slog.DiscardHandler),
		Standby: gatewaytest.CurrentStandby{Directory: disk},
	})
	s.requireSuccess(err)
	s.Cleanup(func() { _ = node.Close() }) // Its disk is discarded.
	s.gateway = node
	s.connectGateway()
}

func (s *store) connectGateway() {
	s.handler.Store(new(server.NewHandler(server.Config{
		Gateway: s.gateway, POSToken: "pos", AdminToken: "admin", Metrics: prometheus.NewRegistry(),
		GetSyncStatus: func() server.SyncStatus { return server.SyncStatus{} },
	})))
}

// startRelay does nothing while one runs.
func (s *store) startRelay() {
	if s.relay != nil {
		return
	}
	logger := slog.New(slog.NewTextHandler(&s.log, nil))
	node, err := relay.Open(relay.Config{
		Outbox: outbox.Config{Directory: s.outboxDirectory, Key: make([]byte, 32)}, Lane: "a",
		Gateways: []outbox.Gateway{s}, AdminGateways: []outbox.Gateway{s},
		HasFileSource: true, ManualTime: s.now, Logger: logger,
	})
	parsed, mappingError := mapping.ReadFile(s.getPath(".mapping"))
	s.requireSuccess(err, mappingError)
	watcher, err := New(Config{
		Directory: s.directory, Patterns: []string{"*"}, Tills: s.tills, StateDirectory: s.stateDirectory,
		Options: importer.Options{Catalog: s.catalog, Mapping: parsed}, RefreshCatalog: s.getCatalog, Logger: logger,
		stepBytes: s.stepBytes,
	}, node)
	s.requireSuccess(err)
	node.SetSourceFlush(watcher.FlushDay)
	ctx, cancel := context.WithCancel(s.Context())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx, watcher.Run) }()
	s.relay, s.stop = node, sync.OnceFunc(func() {
		cancel()
		s.requireSuccess(<-result, node.Close())
		s.relay = nil
	})
	s.Cleanup(s.stop)
	synctest.Wait()
}

// killRelay discards what the relay has not committed to its outbox.
func (s *store) killRelay() {
	synctest.Wait()
	durable := memfs.New(s.outboxDirectory.CopyAfterPowerLoss(nil))
	s.stop()
	s.outboxDirectory = durable
}

func (s *store) setClock(instant time.Time) {
	s.now = instant
	if s.relay != nil {
		s.requireSuccess(s.relay.SetManualClock(instant))
	}
	_, err := s.gateway.SetManualClock(instant)
	s.requireSuccess(err)
}

// advanceTo sets the clock to an hour of the day that follows firstDay by dayOffset, and lets the relay work.
func (s *store) advanceTo(dayOffset, hour int) {
	s.setClock(firstDay.Time().Add(time.Duration(dayOffset)*oneDay + time.Duration(hour)*time.Hour))
	s.sleep(settleTime)
}

// settle lets the relay deliver, and then react to the gateway's next release.
func (s *store) settle() {
	s.sleep(settleTime)
	_, err := s.gateway.Settle()
	s.requireSuccess(err)
	s.sleep(settleTime)
}

// listFlags returns why day is not exact, after a release.
func (s *store) listFlags(day cell.Day) (flags []string) {
	_, err := s.gateway.Settle()
	s.requireSuccess(err)
	status := s.gateway.GetStatus()
	for _, days := range status.Unverified {
		status.Gaps = append(status.Gaps, gateway.Gap{DayRange: days, Reason: "unverified"})
	}
	if since := s.gateway.GetSummary().RecordingSince; since == 0 || day < s.getDay(time.Unix(since, 0)) {
		flags = append(flags, "before_recording")
	}
	for _, gap := range status.Gaps {
		if gap.Contains(day) {
			flags = append(flags, gap.Reason)
		}
	}
	return flags
}

// listRecorded returns the type, time, units and cents of each transaction of day, sorted.
func (s *store) listRecorded(day cell.Day) (recorded []string) {
	for cursor := int64(0); ; {
		page, err := s.gateway.ListTransactions([]cell.Day{day}, cursor)
		s.requireSuccess(err)
		for _, t := range page.Transactions {
			recorded = append(recorded, fmt.Sprint(t.Type, " ", t.Time.Unix(), t.Units, t.AmountCents))
		}
		cursor = page.NextCursor
		if cursor == 0 {
			return slices.Sorted(slices.Values(recorded))
		}
	}
}

// requireDay checks firstDay once the relay has settled. An empty expectedFlag means that the day is exact, and an
// empty expectedReason that the relay's status lists no day.
func (s *store) requireDay(expectedCount int, expectedFlag, expectedReason string) {
	s.Helper()
	s.settle()
	count, flags, reasons := len(s.listRecorded(firstDay)), s.listFlags(firstDay), ""
	for _, day := range s.relay.GetRemoteStatus().UnverifiedDays {
		if day.Date == firstDay.String() {
			reasons = day.Reason
		}
	}
	if count != expectedCount || (flags != nil || expectedFlag != "") && !slices.Contains(flags, expectedFlag) ||
		!strings.Contains(reasons, expectedReason) || expectedReason == "" && reasons != "" {
		s.Fatalf("the day has %d transactions, the flags %q and the reason %q; expected %d, %q and %q\n%s",
			count, flags, reasons, expectedCount, expectedFlag, expectedReason, &s.log)
	}
}
