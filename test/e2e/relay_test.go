package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/bench/failoverbench"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// laneStore is a store with the lanes a and b, at the start of its first day. Only the aggregator is running.
type laneStore struct {
	*testing.T
	*localcluster.Cluster
	ctx          context.Context
	dayStart     time.Time
	sales        []simulate.Transaction
	nextDaySales []simulate.Transaction
	pair         *localcluster.Pair
}

func newLaneStore(t *testing.T) *laneStore {
	t.Parallel()
	chain, day := simulate.NewChain(simulate.Options{Seed: 1}), cell.GetDay(startTime)-3
	s := &laneStore{T: t, ctx: newContext(t), dayStart: chain.Stores[0].GetDayStart(day)}
	file := chain.BuildFile()
	file.Stores[0].Lanes, s.sales = localcluster.PairLanes, chain.GenerateExactSales(0, day, 600)
	s.nextDaySales = chain.GenerateExactSales(0, day+1, 100)
	s.Cluster = clustertest.New(t, localcluster.Options{Chain: file, AggregatorCount: 1, ManualClock: s.dayStart})
	s.requireSuccess(s.StartAggregators(s.ctx))
	return s
}

func (s *laneStore) requireSuccess(errs ...error) {
	s.Helper()
	if err := errors.Join(errs...); err != nil {
		s.Fatal(err)
	}
}

func (s *laneStore) startPair(firstRelayArguments ...string) (a, b *localcluster.Machine) {
	var err error
	s.pair, err = s.AddPair(s.Gateways[0], true)
	s.requireSuccess(err)
	s.pair.Machines[0].Relay.ExtraArguments = firstRelayArguments
	s.requireSuccess(s.pair.Start(s.ctx))
	return s.pair.Machines[0], s.pair.Machines[1]
}

func (s *laneStore) encodeSales(start, end int) string {
	var lines strings.Builder
	s.requireSuccess(simulate.WriteJSONLines(&lines, s.sales[start:end]))
	return lines.String()
}

func (s *laneStore) sendLines(machine *localcluster.Machine, lines string) (_ client.IngestReport, isDelivered bool) {
	var reply struct {
		client.IngestReport
		Delivered bool
	}
	till := client.NewGateway(machine.TillAddress, machine.Gateway.POSToken)
	defer till.Close()
	s.requireSuccess(till.Call(s.ctx, http.MethodPost, "/v1/transactions", []byte(lines), &reply))
	return reply.IngestReport, reply.Delivered
}

// requireClosedDays lets dayCount days close, and waits for their footfall with a gap of the first for reason or,
// without one, as exact.
func (s *laneStore) requireClosedDays(dayCount int, footfall int64, reason string) {
	s.Helper()
	lastDayStart := s.dayStart.AddDate(0, 0, dayCount-1)
	if s.pair != nil {
		_, err := s.pair.SetClock(s.ctx, lastDayStart.Add(31*time.Hour))
		s.requireSuccess(err)
	}
	analyst, date := client.NewAnalyst(s.ListHTTPAddresses(), s.AnalystToken), s.dayStart.Format(time.DateOnly)
	defer analyst.Close()
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	defer cancel()
	s.requireSuccess(localcluster.WaitUntil(ctx, func() error {
		result, err := analyst.Query(ctx, &client.Query{From: date, To: lastDayStart.Format(time.DateOnly)})
		if err != nil {
			return err
		}
		hasGap := slices.ContainsFunc(result.Coverage.Gaps, func(gap client.Gap) bool {
			return gap.Reason == reason && gap.From <= date
		})
		if result.GetTotal("footfall") != footfall || result.IsExact == hasGap || hasGap != (reason != "") {
			return fmt.Errorf("the footfall is %d with coverage %+v, expected %d and the gap %q",
				result.GetTotal("footfall"), result.Coverage, footfall, reason)
		}
		return nil
	}))
}

func TestStoreFailoverLosesNothing(t *testing.T) {
	t.Parallel()
	report, err := failoverbench.Run(newContext(t), failoverbench.Options{
		Binary: clustertest.GetBinary(t), Directory: t.TempDir(), Seed: 1, FaultCount: 6, TillCount: 20,
		BasketsPerDay: 2000, LatencySampleCount: 20, Progress: t.Output(),
	})
	err = errors.Join(err, report.Check())
	if err != nil || report.ConfirmedCount < 1000 || len(report.FaultCounts) != 6 {
		t.Fatalf("%v; the report is %+v", err, report)
	}
}

func TestLossOfASalesOnlyCopyFlagsItsDay(t *testing.T) {
	s := newLaneStore(t)
	a, b := s.startPair()
	s.sendLines(b, s.encodeSales(0, 599))
	_, err := s.pair.SetClock(s.ctx, s.sales[599].Time)
	s.requireSuccess(err)
	s.pair.SetPartitioned(true)
	b.Kill(true) // Otherwise the network would deliver the sale after the partition.
	if report, _ := s.sendLines(a, s.encodeSales(599, 600)); report.Accepted != 1 || report.CopyCount != 1 {
		t.Fatalf("the reply is %+v, expected one sale with one copy", report)
	}
	s.requireSuccess(a.Relay.Wipe(), a.Gateway.Wipe())
	s.pair.SetPartitioned(false)
	s.requireSuccess(s.pair.Start(s.ctx))
	// What the lost gateway had held back of its released hours is posted late, beside the next day's shoppers.
	_, err = s.pair.SetClock(s.ctx, s.dayStart.Add(31*time.Hour))
	s.requireSuccess(err)
	s.sales = s.nextDaySales
	s.sendLines(b, s.encodeSales(0, 100))
	s.requireClosedDays(2, 699, "missing_lane")
}

func TestRelayAnswersLikeAGatewayAndRevealsNoBasket(t *testing.T) {
	s := newLaneStore(t)
	a, b := s.startPair()
	s.sendLines(b, s.encodeSales(0, 1))
	// On a busy machine, a reply can precede the gateway's report or the second copy.
	for index := 1; ; index++ {
		report, isDelivered := s.sendLines(b, s.encodeSales(0, 1)+"\r\n{}\n"+s.encodeSales(index, index+1))
		if !isDelivered || report.CopyCount != 2 {
			continue
		}
		if report.Accepted != 1 || report.Duplicates != 1 || len(report.Rejected) != 1 || report.Rejected[0].Line != 3 {
			t.Errorf("the reply is %+v, expected a duplicate, a rejection of line 3 and an accepted sale", report)
		}
		break
	}
	for _, token := range []string{a.Gateway.POSToken, a.Gateway.AdminToken} {
		err := client.NewGateway(a.TillAddress, token).Call(s.ctx, http.MethodPost, "/v1/peer", struct{}{}, nil)
		if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Status != http.StatusUnauthorized {
			t.Errorf("a push with a store's token returned %v, expected 401", err)
		}
	}
	_, err := s.pair.SetClock(s.ctx, s.dayStart.Add(25*time.Hour))
	var reply []byte
	s.requireSuccess(err, client.NewGateway(a.TillAddress, a.Gateway.POSToken).Call(s.ctx, http.MethodPost,
		"/v1/days/"+s.dayStart.Format(time.DateOnly)+"/close", map[string]int{"footfall": 601}, &reply))
	if !strings.Contains(string(reply), `"differing_fields":["footfall"]`) ||
		strings.Contains(string(reply), "differences") {
		t.Errorf("the day close returned %s, expected the reply to a remote caller", reply)
	}
}

func TestRelayExportsTheMetricsOfItsAlerts(t *testing.T) {
	s := newLaneStore(t)
	machine, _ := s.startPair()
	response, err := http.Get("http://" + machine.TillAddress + "/metrics")
	s.requireSuccess(err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	rules, rulesErr := os.ReadFile("../../deploy/alerts.yml")
	s.requireSuccess(err, rulesErr)
	names := regexp.MustCompile(`storesum_relay_\w+`).FindAllString(string(rules), -1)
	if len(names) == 0 {
		t.Error("alerts.yml names no metric of a relay")
	}
	for _, name := range names {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).Match(metrics) {
			t.Errorf("alerts.yml uses %s, which no relay exports", name)
		}
	}
}

func TestRelayClosesAWatchedDayWithItsTotals(t *testing.T) {
	s, directory := newLaneStore(t), t.TempDir()
	writeFile := func(name, content string) {
		s.requireSuccess(os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	var salesCents int64
	for _, sale := range s.sales {
		for _, line := range sale.Lines {
			salesCents += line.AmountCents
		}
	}
	writeFile("first", s.encodeSales(0, 300)+"{\"id\":7}\n"+s.encodeSales(200, 600))
	writeFile("Z.CSV", fmt.Sprintf("date,sales_cents,refund_cents,footfall,transaction_count\n%s,%d,0,600,600\n",
		s.dayStart.Format(time.DateOnly), salesCents))
	s.startPair("--watch-directory", directory)
	s.requireClosedDays(1, 600, "")
}

func TestOutboxesRefillAWipedGateway(t *testing.T) {
	s := newLaneStore(t)
	gateway, directory := s.Gateways[0], t.TempDir()
	runTill := func(lane string, sales []simulate.Transaction) {
		outbox, err := client.OpenOutbox(client.OutboxConfig{
			Directory: filepath.Join(directory, lane), Lane: lane, Key: make([]byte, 32),
			Gateways: []*client.Gateway{client.NewGateway(gateway.HTTPAddress, gateway.POSToken)},
			GetTime:  func() time.Time { return s.dayStart },
		})
		s.requireSuccess(err)
		for _, sale := range sales {
			s.requireSuccess(outbox.Append(sale.Transaction))
		}
		s.requireSuccess(outbox.SignOff(s.ctx, s.dayStart.Add(32*time.Hour)), outbox.Close())
	}
	s.requireSuccess(gateway.Restart(s.ctx))
	runTill("a", s.sales[:100])
	runTill("b", s.sales[100:200])
	_, err := gateway.Settle(s.ctx)
	s.requireSuccess(err, gateway.Wipe(), gateway.Restart(s.ctx))
	s.requireSuccess(gateway.Client.WaitUntilAcked(s.ctx, 1)) // The adoption discards earlier sign-offs.
	runTill("a", s.sales[200:])
	runTill("b", nil)
	_, err = gateway.SetClock(s.ctx, s.dayStart.Add(31*time.Hour))
	s.requireSuccess(err)
	s.requireClosedDays(1, 600, "gateway_replaced")
	totals := client.ControlTotals{Footfall: 600, TransactionCount: new(int64(600))}
	for _, sale := range s.sales[:600] {
		for _, line := range sale.Lines {
			totals.SalesCents += line.AmountCents
		}
	}
	_, err = gateway.Client.CloseDay(s.ctx, s.dayStart.Format(time.DateOnly), &totals)
	s.requireSuccess(err)
	s.requireClosedDays(1, 600, "")
}
