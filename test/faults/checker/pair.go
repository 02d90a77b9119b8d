package checker

// A paired store has two machines, each with a relay and a gateway. Outside the doubts profile, its till sends no
// replay and no control totals, so only the lanes can end its flags.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	// pairRequestTimeout is how long a till waits for one machine.
	pairRequestTimeout = 500 * time.Millisecond
	// maxPairFaultDuration is well over the gateways' takeover timeout.
	maxPairFaultDuration = 3 * time.Second
)

func addPairedStore(file *chainfile.File, hasDoubts bool) {
	attributes := map[string]string{"gateway": "unreliable", "recovery": "lanes"}
	if hasDoubts {
		attributes["inputs"] = "doubts"
	}
	file.Stores = append(file.Stores, chainfile.FileStore{
		ID: "S6P", Region: "north", TimeZone: "UTC", TillsRetry: new(true), Lanes: localcluster.PairLanes,
		Attributes: attributes,
	})
}

func (s *catalogStore) isPaired() bool { return s.Attributes["recovery"] == "lanes" }

// startPair starts the last store. It precedes the start of the other gateways.
func (r *localRun) startPair(ctx context.Context) (err error) {
	source := r.tills[len(r.tills)-1]
	source.pair, err = r.cluster.AddPair(r.gateways[len(r.gateways)-1], true)
	if err != nil {
		return err
	}
	if source.store.hasDoubts() {
		source.doubtSource = &doubtSource{workload: source.workload, reusedIDDays: map[string][]int{}}
		source.doubtSource.random, source.doubtSource.idPrefix = rand.New(rand.NewPCG(r.seed, 1<<41)), "doubt"
	}
	for _, kind := range []string{causeLostSales, causeLostRefunds} { // A takeover can follow any delay.
		source.addCause(cause{Kind: kind, AllowedDays: newDaySpan(0, 2*firstDay)})
	}
	return source.pair.Start(ctx)
}

// recordPairedHour is recordHour for a paired store, of which either machine may be down.
func (t *till) recordPairedHour(ctx context.Context, step int) error {
	t.gateway.clock = t.getStepTime(step)
	for _, machine := range t.pair.Machines {
		t.setRelayClock(ctx, machine)
	}
	for _, machine := range t.pair.Machines {
		if machine == t.stoppedMachine {
			continue
		}
		if err := t.setMachineClock(ctx, machine); err != nil {
			return err
		}
	}
	t.catalog = t.session.newestCatalog.Load()
	t.corrector.catalog = t.catalog
	sent, _ := t.corrector.addCorrections(step, t.generateTransactions(step))
	t.addConfirmedBatch(sent)
	index := t.random.IntN(len(t.pair.Machines))
	err := waitUntil(ctx, func() error {
		index = 1 - index
		return t.postToRelay(ctx, t.pair.Machines[index], sent)
	})
	if err != nil || t.doubtSource == nil {
		return err
	}
	return t.sendLineInput(ctx, step)
}

// setMachineClock precedes each delivery to the gateway of machine, which would reject sales over a day ahead of it.
func (t *till) setMachineClock(ctx context.Context, machine *localcluster.Machine) error {
	return waitUntil(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		_, err := machine.Gateway.SetClock(ctx, t.gateway.clock)
		return err
	})
}

// resumeMachine ends a pause. No relay reaches the gateway until it has the time, as it would from a system clock.
func (t *till) resumeMachine(ctx context.Context, machine *localcluster.Machine) error {
	t.pair.SetPartitioned(true)
	defer t.pair.SetPartitioned(false)
	defer machine.Relay.Resume()
	machine.Gateway.Resume()
	t.stoppedMachine = nil
	return t.setMachineClock(ctx, machine)
}

func (t *till) sendToRelay(ctx context.Context, machine *localcluster.Machine, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, pairRequestTimeout)
	defer cancel()
	relay := newEndpoint(t.session.client, machine.Relay.ID, machine.TillAddress, machine.Gateway.POSToken)
	return relay.sendRequest(ctx, http.MethodPost, "/v1/transactions", body, reply)
}

func (t *till) postToRelay(ctx context.Context, machine *localcluster.Machine, sent []transaction) error {
	var reply struct {
		Accepted, Duplicates, Copies int
		Rejected                     []rejection
	}
	if err := t.sendToRelay(ctx, machine, encodeTransactions(sent), &reply); err != nil {
		return err
	}
	t.session.report.addEvents(fmt.Sprint("relay_batches_with_copies_", reply.Copies), 1)
	if reply.Accepted+reply.Duplicates != len(sent) {
		t.addViolation(checkExactlyOnce, "has a relay that replied %+v to %d transactions", reply, len(sent))
	}
	return nil
}

// setPairedClock waits until the store has healed, and makes its active gateway the till's.
func (t *till) setPairedClock(ctx context.Context, instant time.Time) error {
	return waitUntil(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, maxPairFaultDuration) // A gateway can step down meanwhile.
		defer cancel()
		active, err := t.pair.SetClock(ctx, instant)
		if err != nil {
			return err
		}
		t.gateway.endpoint = newEndpoint(t.session.client, t.store.ID, active.Gateway.HTTPAddress, t.gateway.token)
		t.gateway.clock = instant
		return t.gateway.waitUntilAcked(ctx, 0)
	})
}

func listPairScenarios(store *catalogStore) (scenarios []scenario) {
	for _, kind := range []string{"pair_pause", "pair_wipe", "pair_partition", "pair_rollback", "pair_kill"} {
		run := func(ctx context.Context, t *till) error { return t.runPairFault(ctx, kind) }
		scenarios = append(scenarios, scenario{kind, run})
	}
	if store.hasDoubts() {
		return listDoubtScenarios(scenarios)
	}
	return scenarios
}

// runPairFault loses a disk only once both copies are current.
func (t *till) runPairFault(ctx context.Context, kind string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	machine := t.pair.Machines[t.random.IntN(len(t.pair.Machines))]
	visitNodes := func(visit func(*localcluster.Node) error) {
		for _, node := range machine.ListNodes() {
			err = errors.Join(err, visit(node))
		}
	}
	runTrading := func() {
		end := time.Now().Add(time.Duration(t.random.Int64N(int64(maxPairFaultDuration))))
		for err == nil && time.Now().Before(end) {
			err = t.runSteps(ctx, 1, t.gateway)
		}
	}
	switch kind {
	case "pair_partition":
		t.pair.SetPartitioned(true)
		runTrading()
		t.pair.SetPartitioned(false)
		return err
	case "pair_pause", "pair_rollback":
		visitNodes(func(node *localcluster.Node) error { node.Pause(); return node.TakeSnapshot(ctx) })
		t.stoppedMachine = machine
		runTrading()
		err = errors.Join(err, t.resumeMachine(ctx, machine))
		if kind == "pair_pause" {
			return err
		}
		runTrading()
	}
	err = errors.Join(err, t.pair.WaitUntilReplicated(ctx))
	machine.Kill(false)
	t.stoppedMachine = machine
	runTrading()
	t.stoppedMachine = nil
	switch kind {
	case "pair_wipe":
		visitNodes((*localcluster.Node).Wipe)
	case "pair_rollback":
		visitNodes((*localcluster.Node).RestoreSnapshot)
	}
	return errors.Join(err, machine.Start(ctx))
}

// listNodes also has the nodes of a paired store.
func (r *localRun) listNodes() []*localcluster.Node {
	nodes := r.cluster.ListNodes()
	if pair := r.tills[len(r.tills)-1].pair; pair != nil {
		nodes = append(append(nodes, pair.Machines[0].ListNodes()...), pair.Machines[1].ListNodes()...)
	}
	return nodes
}
