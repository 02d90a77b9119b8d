package query

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/hedge"
)

// newLoadedCluster returns a small cluster in which store i has sold 10^i cents, and a query of the total.
func newLoadedCluster(t testing.TB, nodeCount int) (*testCluster, *model.Query) {
	c := newSmallCluster(t, nodeCount, nil)
	for code, salesCents := range []int64{1, 10, 100, 1000, 10000} {
		c.setSales(chain.StoreCode(code), salesCents)
	}
	return c, &model.Query{From: "2027-01-07", To: "2027-01-07", Measures: salesOnly}
}

func TestAssignmentUsesLocalShardsAndFewestNodes(t *testing.T) {
	c, _ := newLoadedCluster(t, 5)
	assign := func(excluded ...string) string {
		return fmt.Sprint(c.nodes[0].router.assignShards(&c.catalog.Placement, []chain.ShardCode{0, 1, 2, 3, 4}, excluded))
	}
	c.nodes[2].isUnresponsive.Store(true)
	assertEqual(t, assign(), "[{node-0 [0 3 4]} {node-3 [1 2]}]")
	assertEqual(t, assign("node-1", "node-3", "node-4"), "[{node-0 [0 3 4]} {node-2 [1 2]}]")
	assertEqual(t, assign("node-1", "node-2", "node-3"), "[{node-0 [0 3 4]} {node-4 [2]} { [1]}]")
}

func TestQueryIsAnsweredDespiteFault(t *testing.T) {
	for name, inject := range map[string]func(c *testCluster){
		"peers down":            func(c *testCluster) { c.nodes[2].isDown.Store(true); c.nodes[3].isDown.Store(true) },
		"peers paused":          func(c *testCluster) { c.nodes[2].isPaused.Store(true); c.nodes[3].isPaused.Store(true) },
		"local cuts missing":    func(c *testCluster) { c.nodes[0].isLagging.Store(true) },
		"peers lack the cuts":   func(c *testCluster) { c.nodes[2].isLagging.Store(true); c.nodes[3].isLagging.Store(true) },
		"local node recovering": func(c *testCluster) { c.nodes[0].isRecovering.Store(true) },
		"peers overloaded": func(c *testCluster) {
			c.nodes[2].admitRequest().AddBytes(budget.MaxBytes)
			c.nodes[3].admitRequest().AddBytes(budget.MaxBytes)
		},
		"local store unready": func(c *testCluster) { c.nodes[0].unavailable.Store(chain.StoreCode(3), nil) },
		"peers at next revision": func(c *testCluster) {
			next := c.catalog.Clone()
			next.Revision++
			c.nodes[2].catalog.Store(next)
			c.nodes[3].catalog.Store(next)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, query := newLoadedCluster(t, 5)
			inject(c)
			for range 5 {
				result := c.execute(0, query)
				assertRows(t, result, "[11111]")
				assertEqual(t, result.Status, model.StatusComplete)
			}
		})
	}
}

func TestShardWithoutQuorumAffectsOnlyItsStores(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	for _, node := range c.nodes {
		node.unavailable.Store(chain.StoreCode(1), nil)
	}
	for nodeIndex, node := range c.nodes {
		query.AllowPartial, query.Filter.Store, query.MinVersions = false, nil, nil
		_, err := node.Execute(t.Context(), query)
		assertRefusal(t, err, 503, client.CodeUnavailable, `"S1"`)

		query.Filter.Store = []string{"S0", "S2"}
		assertRows(t, c.execute(nodeIndex, query), "[101]")

		query.AllowPartial, query.Filter.Store = true, nil
		result := c.execute(nodeIndex, query)
		assertRows(t, result, "[11101]")
		assertEqual(t, fmt.Sprint(result.ListVersions()), "map[S0:1 S2:1 S3:1 S4:1]")
		assertEqual(t, describeCoverage(result), "partial unavailable=[S1]")

		query.MinVersions = map[string]uint64{"S1": 1}
		_, err = node.Execute(t.Context(), query)
		assertRefusal(t, err, 503, client.CodeUnavailable, "min_versions")
	}
}

func TestUnreachableShardIsListed(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	for _, node := range c.nodes[1:4] {
		node.isDown.Store(true)
	}
	query.AllowPartial = true
	result := c.execute(0, query)
	assertRows(t, result, "[11101]")
	assertEqual(t, fmt.Sprint(result.ListStoreIDs(result.Coverage.Unavailable)), "[S1]")
}

func TestOverloadedReplicasRefuseWithoutWaitingForOtherShards(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	query.AllowPartial = true
	c.nodes[0].isLagging.Store(true)
	for _, node := range c.nodes[1:4] { // The replicas of shard 1.
		node.admitRequest().AddBytes(budget.MaxBytes)
	}
	query.Filter.Store = []string{"S0", "S1"}
	_, err := c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 503, client.CodeOverloaded, "MiB")
}

func TestPeerThatAnswersOtherSubqueriesIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := newLoadedCluster(t, 5)
		x := &execution{Coordinator: c.nodes[0].Coordinator, revision: c.nodes[0].getRevision(), jobs: make([]job, 1)}
		slow := &attempt{execution: x, assignment: assignment{nodeID: "node-1"}, start: time.Now(), isFirst: true}
		slow.getCost = func() time.Duration { return 0 }
		time.Sleep(2 * hedgeInterval)
		cuts, _ := x.ConfirmCuts(t.Context(), []chain.ShardCode{1})
		other := &execution{Coordinator: x.Coordinator, revision: x.revision, cutIDs: cuts.IDs}
		assertEqual(t, other.runAssignment(t.Context(), assignment{"node-1", []chain.ShardCode{1}}, nil).cause, nil)
		assertEqual(t, slow.checkProgress(), hedge.Working)
		time.Sleep(2 * hedgeInterval)
		assertEqual(t, slow.checkProgress(), hedge.Late)
	})
}

// executeInBackground starts query on node-0, and returns once it has asked for its cuts callCount times.
func executeInBackground(ctx context.Context, c *testCluster, query *model.Query, callCount int64) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := c.nodes[0].Execute(ctx, query)
		done <- err
	}()
	for c.nodes[0].confirmationCount.Load() < callCount && len(done) == 0 {
		time.Sleep(time.Millisecond)
	}
	return done
}

func TestMinVersionsWaitsThenRefuses(t *testing.T) {
	t.Parallel()
	c, query := newLoadedCluster(t, 1)
	query.MinVersions = map[string]uint64{"S1": 2}
	done := executeInBackground(t.Context(), c, query, 2)
	c.publish(1, buildSummary(t, "2027-02-01T00:00:00Z"), nil)
	assertEqual(t, <-done, nil)
	query.MinVersions["S1"] = 3
	_, err := c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 503, "version_not_reached", `"S1" is at version 2`)
}

func TestMinVersionsWaitsForTheCellsOfAnAnnouncedRelease(t *testing.T) {
	t.Parallel()
	c, query := newLoadedCluster(t, 1)
	announcement := buildSummary(t, "2027-02-01T00:00:00Z")
	announcement.BaseVersions = []uint64{0}
	c.publish(1, announcement, nil)
	query.MinVersions = map[string]uint64{"S1": 2}
	c.execute(0, query)
	query.MinVersions["S1"] = 1
	_, err := c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 503, "version_not_reached", `"S1" is at version 0`)
}

func TestQueryRetriesAcrossRevisionChange(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	next := c.catalog.Clone()
	next.Revision++
	for _, node := range c.nodes[1:] {
		node.catalog.Store(next)
	}
	done := executeInBackground(t.Context(), c, query, 2)
	c.nodes[0].catalog.Store(next)
	assertEqual(t, <-done, nil)
	assertEqual(t, c.execute(0, query).ChainRevision, next.Revision)
}

func TestCancelledQueryIsNotAPartialAnswer(t *testing.T) {
	c, query := newLoadedCluster(t, 1)
	query.AllowPartial = true
	c.nodes[0].isConfirmationBlocked.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	done := executeInBackground(ctx, c, query, 1)
	cancel()
	assertEqual(t, errors.Is(<-done, context.Canceled), true)
}

func TestPausedMajorityMakesStoresUnavailable(t *testing.T) {
	t.Parallel()
	c, query := newLoadedCluster(t, 3)
	c.sealCuts()
	for code := range chain.StoreCode(5) {
		c.nodes[0].unavailable.Store(code, nil)
	}
	for _, node := range c.nodes[1:] {
		node.isPaused.Store(true)
		node.isUnresponsive.Store(true)
	}
	query.AllowPartial = true
	assertEqual(t, describeCoverage(c.execute(0, query)), "partial unavailable=[S0 S1 S2 S3 S4]")
}

func TestLongScansDoNotDelayShortOnes(t *testing.T) {
	c, query := newLoadedCluster(t, 1)
	for cost := time.Hour; cost > 0; {
		reservation := c.nodes[0].admitRequest()
		if reservation.ReserveBulk(cost) != nil {
			cost /= 2
		}
		reservation.TryAcquirePermit(budget.Bulk)
	}
	assertRows(t, c.execute(0, query), "[11111]")
	c.nodes[0].longScanCost = 4 * time.Nanosecond
	_, err := c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 503, client.CodeOverloaded, "bulk work")
}

func TestSmallQueryIsAnsweredWhileLargeOnesAreRefused(t *testing.T) {
	c, query := newLoadedCluster(t, 1)
	c.nodes[0].admitRequest().AddBytes(budget.MaxBytes - 384<<20)
	large := c.nodes[0].admitRequest()
	large.AddBytes(256 << 20)
	assertRefusal(t, large.CheckMemory(), 503, client.CodeOverloaded, "MiB")
	assertRows(t, c.execute(0, query), "[11111]")
}

func TestDamagedDataIsNeverATotal(t *testing.T) {
	c, query := newLoadedCluster(t, 1)
	assertEqual(t, c.db.Checkpoint(), nil)
	paths, err := filepath.Glob(filepath.Join(c.directory, "segments", "1-*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("got segments %v and error %v, expected one segment of shard 1", paths, err)
	}
	assertEqual(t, os.Truncate(paths[0], 0), nil)
	_, err = c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 503, client.CodeUnavailable, "selected stores")
	for !c.db.GetSnapshot(1).IsDamaged(0) {
		time.Sleep(time.Millisecond)
	}
	query.AllowPartial = true
	result := c.execute(0, query)
	assertRows(t, result, "[11101]")
	assertEqual(t, fmt.Sprint(result.ListVersions()), "map[S0:1 S2:1 S3:1 S4:1]")
}

// The days of another DB can look like successors.
func TestSumsAreNotCarriedToAnotherDB(t *testing.T) {
	c, query := newLoadedCluster(t, 1)
	c.setSales(1, 20)
	assertRows(t, c.execute(0, query), "[11121]")
	other, _ := newLoadedCluster(t, 1)
	other.setSales(1, 30)
	c.db, other.db = other.db, c.db
	assertRows(t, c.execute(0, query), "[11131]")
}

func TestQueryTimesOut(t *testing.T) {
	c, query := newLoadedCluster(t, 1)
	c.nodes[0].isConfirmationBlocked.Store(true)
	synctest.Test(t, func(t *testing.T) {
		_, err := c.nodes[0].Execute(t.Context(), query)
		assertRefusal(t, err, 503, client.CodeOverloaded, "did not finish within 1m0s")
	})
}

func TestOverloadedCoordinatorHedgesOnlySilentPeers(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	synctest.Test(t, func(t *testing.T) {
		coordinator := c.newCoordinator(c.nodes[0])
		reservation, _ := coordinator.budget.AdmitRequest()
		a := &attempt{
			execution:  coordinator.planExecution(t, reservation, *query),
			assignment: assignment{"node-1", []chain.ShardCode{1}},
			start:      time.Now(), isFirst: true, getCost: func() time.Duration { return 0 },
		}
		var group sync.WaitGroup
		for range 400 {
			request, _ := coordinator.budget.AdmitRequest()
			group.Go(func() {
				defer request.Release()
				permit, _ := request.AcquirePermit(t.Context(), budget.Interactive)
				defer permit.Release()
				time.Sleep(4 * time.Millisecond)
			})
		}
		time.Sleep(100 * time.Millisecond)
		assertEqual(t, a.checkProgress(), hedge.Working)
		c.nodes[1].isUnresponsive.Store(true)
		assertEqual(t, a.checkProgress(), hedge.Stalled)
		c.nodes[1].isUnresponsive.Store(false)
		group.Wait()
		assertEqual(t, a.checkProgress(), hedge.Late)
	})
}
