package e2e

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// The manual's order is the standby, the active gateway, and then the relays. The other order of the gateways must
// work too, since a takeover can come between the operator's look and the restart.
func TestPairUpgradesOneProcessAtATime(t *testing.T) {
	t.Parallel()
	oldBinary := filepath.Join(clustertest.BuildRelease(t, clustertest.PreviousCommit), "storesum")
	for name, isActiveFirst := range map[string]bool{"standby first": false, "active first": true} {
		t.Run(name, func(t *testing.T) { newLaneStore(t).upgradePair(oldBinary, isActiveFirst) })
	}
}

func (s *laneStore) upgradePair(oldBinary string, isActiveFirst bool) {
	var err error
	s.pair, err = s.AddPair(s.Gateways[0], true)
	s.requireSuccess(err)
	newArguments := map[*localcluster.Node][]string{}
	for _, machine := range s.pair.Machines {
		// A takeover between two releases needs control totals, and a busy test machine must not cause one.
		machine.Gateway.ExtraArguments = append(machine.Gateway.ExtraArguments, "--takeover-timeout=20s")
		for _, node := range machine.ListNodes() {
			node.Binary, newArguments[node] = oldBinary, node.ExtraArguments
			node.ExtraArguments = slices.DeleteFunc(slices.Clone(node.ExtraArguments), func(argument string) bool {
				return strings.HasPrefix(argument, "--key-file=")
			})
		}
	}
	s.requireSuccess(s.pair.Start(s.ctx))
	active, err := s.pair.SetClock(s.ctx, s.sales[len(s.sales)-1].Time)
	s.requireSuccess(err)
	s.requireSuccess(localcluster.WaitUntil(s.ctx, func() error { return active.Gateway.Client.WaitUntilAcked(s.ctx, 1) }))
	standby := s.pair.Machines[1-slices.Index(s.pair.Machines[:], active)]
	nodes := []*localcluster.Node{standby.Gateway.Node, active.Gateway.Node, standby.Relay, active.Relay}
	if isActiveFirst {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
	// The till is one step ahead of the operator, so it sells during each restart.
	var allowedCount, confirmedCount atomic.Int64
	tillResult, stepCount := make(chan error, 1), int64(len(s.sales)/(len(nodes)+1))
	go func() { tillResult <- s.runTill(&allowedCount, &confirmedCount) }()
	for _, node := range slices.Concat([]*localcluster.Node{nil}, nodes) {
		allowedCount.Add(stepCount)
		if node != nil {
			s.requireSuccess(node.Stop())
			node.Binary, node.ExtraArguments = clustertest.GetBinary(s.T), newArguments[node]
		}
		s.requireSuccess(s.pair.Start(s.ctx))
		for confirmedCount.Load() < allowedCount.Load() && s.ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	s.requireSuccess(<-tillResult, s.pair.WaitUntilReplicated(s.ctx))
	s.requireClosedDays(1, int64(len(s.sales)), "")
}

// runTill sends each sale by itself, to one relay after the other until one confirms it.
func (s *laneStore) runTill(allowedCount, confirmedCount *atomic.Int64) error {
	var relays []*client.Gateway
	for _, machine := range s.pair.Machines {
		relays = append(relays, client.NewGateway(machine.TillAddress, machine.Gateway.POSToken))
		defer relays[len(relays)-1].Close()
	}
	for attempt := 0; confirmedCount.Load() < int64(len(s.sales)) && s.ctx.Err() == nil; attempt++ {
		time.Sleep(5 * time.Millisecond)
		if index := int(confirmedCount.Load()); int64(index) < allowedCount.Load() {
			ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
			body := []byte(s.encodeSales(index, index+1))
			if relays[attempt%2].Call(ctx, http.MethodPost, "/v1/transactions", body, &client.IngestReport{}) == nil {
				confirmedCount.Add(1)
			}
			cancel()
		}
	}
	return s.ctx.Err()
}
