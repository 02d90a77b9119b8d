package cases

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/wire"
)

// repairRun is a chain under load, in which spare replaces failed.
type repairRun struct {
	*fixture
	failed, survivor, observer, spare *localcluster.Aggregator
	// oldDisks has, by id, a copy of a data directory from before the load.
	oldDisks map[string]string
}

func (f *fixture) waitForMove(observer *localcluster.Aggregator, isMoving bool) {
	f.t.Helper()
	f.waitUntil(func() error {
		var status aggregator.Status
		err := f.callEndpoint(observer.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
		if slices.ContainsFunc(status.Shards, func(s aggregator.ShardStatus) bool { return s.Next != nil }) != isMoving {
			return errors.Join(err, fmt.Errorf("%s has shards %+v, expected moving=%v", observer.ID, status.Shards, isMoving))
		}
		return err
	})
}

// repairStages each return when the repair has reached that stage. A proxy filter may keep it there.
var repairStages = map[string]func(*repairRun){
	"excluded": func(r *repairRun) { r.waitForExclusion(r.Aggregators[1:3], r.failed.ID) },
	"copying": func(r *repairRun) {
		r.proxy.SetFilter(func(_, targetID string, message proto.Message) bool {
			return targetID != r.spare.ID || !carriesDelta(message)
		})
		r.waitForMove(r.observer, true)
	},
	"copied": func(r *repairRun) {
		number := r.readCommittedCatalog().Placement.Number
		r.proxy.SetFilter(func(_, _ string, message proto.Message) bool {
			request, _ := message.(*wire.RepairRequest)
			return request.GetPlacementNumber() <= number
		})
		r.waitForMove(r.spare, true)
		r.requireNoError(r.spare.WaitUntilReady(r.ctx))
	},
	"replaced": func(r *repairRun) { r.waitForReplicas(r.spare, 1, 2, 3) },
}

func (r *repairRun) startOnDisk(node *localcluster.Aggregator, disk string) {
	node.Kill()
	switch disk {
	case "old":
		r.replaceDisk(node.Node, r.oldDisks[node.ID])
	case "empty":
		r.replaceDisk(node.Node, "")
	}
	r.requireNoError(node.Start())
	r.waitUntil(func() error { return r.callEndpoint(node.Node, "", http.MethodGet, "/healthz", nil, nil) })
}

func listRepairFaults() map[string]func(*repairRun) {
	faults := map[string]func(*repairRun){
		"stale apply": func(r *repairRun) {
			r.Chain.Stores[0].Region = "south"
			r.applyChain()
		},
	}
	for _, disk := range []string{"intact", "old", "empty"} {
		faults["failed node on "+disk+" disk"] = func(r *repairRun) { r.startOnDisk(r.failed, disk) }
		faults["survivor on "+disk+" disk"] = func(r *repairRun) { r.startOnDisk(r.survivor, disk) }
		faults["spare on "+disk+" disk"] = func(r *repairRun) { r.startOnDisk(r.spare, disk) }
	}
	return faults
}

func TestFaultAtEachStageOfARepairLosesNothing(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for stage, reachStage := range repairStages {
		for fault, injectFault := range listRepairFaults() {
			t.Run(stage+"/"+fault, func(t *testing.T) { runRepairCase(t, reachStage, injectFault) })
		}
	}
}

func runRepairCase(t *testing.T, reachStage, injectFault func(*repairRun)) {
	f := startFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 1, useProxy: true})
	r := &repairRun{f, f.Aggregators[0], f.Aggregators[1], f.Aggregators[2], f.Aggregators[3], map[string]string{}}
	f.sellAndSync(2)
	for _, node := range []*localcluster.Aggregator{r.failed, r.survivor, r.spare} {
		r.oldDisks[node.ID] = f.backUpDisk(node.Node)
	}
	stopLoad := f.startLoad()
	f.waitForNewAcks()
	r.failed.Kill()
	reachStage(r)
	injectFault(r)
	f.waitForNewAcks()
	f.proxy.SetFilter(nil)
	if r.failed.GetPID() == 0 {
		f.waitForReplicas(r.spare, 1, 2, 3)
	}
	f.waitForMove(r.observer, false)
	f.waitForNewAcks()
	stopLoad()
	f.requireOracleTotals()
}

func TestPartitionLongerThanReplaceAfterLosesNothing(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 1, useProxy: true})
	isolated, stopLoad := f.Aggregators[0], f.startLoad()
	f.waitForNewAcks()
	isIsolated := func(id string) bool { return id == isolated.ID || id == f.stores[0].ID }
	f.proxy.SetFilter(func(sourceID, targetID string, _ proto.Message) bool {
		return isIsolated(sourceID) == isIsolated(targetID)
	})
	f.requireUnready(isolated.Node)
	f.waitForReplicas(f.Aggregators[3], 1, 2, 3)
	f.requireUnready(isolated.Node)
	f.proxy.SetFilter(nil)
	f.waitForNewAcks()
	f.runOnEditedChain("add-aggregator", isolated.ID)
	f.waitForReplicas(isolated, 0, 1, 2)
	stopLoad()
	f.requireOracleTotals()
}

// The filter drops each round after the repair's first commit, so none can exclude the dead node again.
func TestRepairFinishesAfterASurvivorRestartsAtItsStart(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 1, useProxy: true})
	f.sellAndSync(1)
	f.proxy.SetFilter(func(_, _ string, message proto.Message) bool {
		peerMessage, _ := message.(*wire.PeerMessage)
		report := peerMessage.GetRegisterReport()
		return report.GetPromisedNumber() == 0 || report.Record.Revision == report.Record.HeaderRevision
	})
	f.Aggregators[0].Kill()
	f.waitForMove(f.Aggregators[2], true)
	f.Aggregators[1].Kill()
	f.proxy.SetFilter(nil)
	f.requireNoError(f.Aggregators[1].Restart(f.ctx))
	f.sellAndSync(1)
	ctx, cancel := context.WithTimeout(f.ctx, 4*time.Second)
	defer cancel()
	f.ctx = ctx
	f.waitForReplicas(f.Aggregators[3], 1, 2, 3)
}

func TestRemovalOfTheLostAggregatorEndsAStalledRepair(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 1, useProxy: true})
	f.sellAndSync(1)
	f.Aggregators[0].Kill()
	repairStages["copied"](&repairRun{fixture: f, spare: f.Aggregators[3]})
	f.Chain.Aggregators = f.Chain.Aggregators[1:]
	f.Chain.Aggregators[2].Spare = false
	f.runOnEditedChain("remove-aggregator", f.Aggregators[0].ID, "--lost")
	f.waitForReplicas(f.Aggregators[3], 1, 2, 3)
	f.requireOracleTotals()
}

func TestSecondSpareReplacesOneThatDiesWhileCopying(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 2, useProxy: true})
	stopLoad := f.startLoad()
	f.Aggregators[0].Kill()
	repairStages["copying"](&repairRun{fixture: f, observer: f.Aggregators[2], spare: f.Aggregators[3]})
	f.Aggregators[3].Kill()
	f.waitForNewAcks()
	f.waitForReplicas(f.Aggregators[4], 1, 2, 4)
	stopLoad()
	f.requireOracleTotals()
}

func TestFiveAggregatorsKeepEachEditThroughLostDisksAndARepair(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 5, replicationFactor: 5, spareCount: 1})
	f.installAggregatorBundles()
	r, oldOutput := &repairRun{fixture: f, oldDisks: map[string]string{}}, f.copyDirectory(f.BundleDirectory)
	for _, node := range f.Aggregators {
		r.oldDisks[node.ID] = f.backUpDisk(node.Node)
	}
	stopLoad := f.startLoad()
	f.Aggregators[0].Kill()
	const editCount = 24
	for index := range editCount {
		node := f.Aggregators[1+index%4]
		r.startOnDisk(node, []string{"intact", "old", "empty"}[index%3])
		f.replaceOutputDirectory(oldOutput)
		f.addToken(fmt.Sprint("token-", index))
		f.waitForNewAcks()
		f.requireNoError(node.WaitUntilReady(f.ctx))
	}
	f.waitForReplicas(f.Aggregators[5], 1, 2, 3, 4, 5)
	stopLoad()
	f.requireOracleTotals()
	if tokenCount := len(f.readAdoptedCatalog().AnalystTokens); tokenCount != editCount {
		t.Errorf("the catalog has %d tokens, expected %d", tokenCount, editCount)
	}
}
