package checker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	// maxUnfencedStepCount bounds the steps in which two gateways of one store can both get acks.
	maxUnfencedStepCount = 4
	// secondLogSuffix extends a gateway's log path for the store's second gateway.
	secondLogSuffix = ".second"
)

// listForkScenarios returns the faults after which two disks hold different histories of one store.
func (r *localRun) listForkScenarios() []scenario {
	return []scenario{
		{"gateway_old_disk", func(ctx context.Context, t *till) error { return r.runDiskLoss(ctx, t, true) }},
		{"second_gateway_clone", func(ctx context.Context, t *till) error { return r.runTwoGateways(ctx, t, true) }},
		{"gateway_alternating_clone", r.runAlternatingClone},
		{"gateway_empty_disk", func(ctx context.Context, t *till) error { return r.runDiskLoss(ctx, t, false) }},
		{"second_gateway_empty", func(ctx context.Context, t *till) error { return r.runTwoGateways(ctx, t, false) }},
	}
}

// runDiskLoss loses a disk with acked and unacked sales. Its replacement may trade before it first connects.
func (r *localRun) runDiskLoss(ctx context.Context, t *till, isCopy bool) error {
	if err := r.createSpareDisk(t, isCopy); err != nil {
		return err
	}
	// A version after the copy is acked. Otherwise the copy looks current, which is a documented limit.
	if err := t.runSteps(ctx, 1+t.random.IntN(2*hoursPerDay), t.gateway); err != nil {
		return err
	}
	ackedVersion, firstLostIndex := t.gateway.version, len(t.Batches)-1
	if err := t.gateway.waitUntilAcked(ctx, ackedVersion); err != nil {
		return err
	}
	reconnect := r.disconnectStore(t.store.ID)
	defer reconnect()
	if err := t.runSteps(ctx, t.random.IntN(2)*t.random.IntN(2*hoursPerDay), t.gateway); err != nil {
		return err
	}
	firstKeptIndex := len(t.Batches)
	if err := r.swapDisks(t); err != nil {
		return err
	}
	if err := t.runSteps(ctx, t.random.IntN(2)*t.random.IntN(2*hoursPerDay), t.gateway); err != nil {
		return err
	}
	lostVersion := r.network.capture.getHighestVersion(t.store.ID)
	defer r.network.resetLinks(listStoreLinks(t.store.ID))()
	reconnect()
	// The versions of the lost disk, and of the new one before its restore, never reach an aggregator.
	for _, unknown := range t.Batches[firstLostIndex:] {
		unknown.LateRequiredVersion = noVersion
	}
	t.gateway.unreleasedBatches = slices.Clone(t.Batches[firstKeptIndex:])
	if err := t.gateway.waitUntilAcked(ctx, ackedVersion+1); err != nil {
		return err
	}
	return t.recoverFromLoss(ctx, lostVersion+1, false)
}

// runAlternatingClone records the same hours on an offline disk and then on its connected clone, with different
// sales, and returns to the first disk.
func (r *localRun) runAlternatingClone(ctx context.Context, t *till) error {
	if err := t.gateway.waitUntilAcked(ctx, t.gateway.version); err != nil {
		return err
	}
	reconnect := r.disconnectStore(t.store.ID)
	defer reconnect()
	if err := r.createSpareDisk(t, true); err != nil {
		return err
	}
	stepCount, firstIndex := 1+t.random.IntN(2*hoursPerDay), len(t.Batches)
	for offset := range stepCount {
		if err := t.recordHour(ctx, t.gateway, t.getStep()+offset); err != nil {
			return err
		}
	}
	offlineBatches := slices.Clone(t.Batches[firstIndex:])
	if err := r.swapDisks(t); err != nil {
		return err
	}
	reconnect()
	if err := t.runSteps(ctx, stepCount+1, t.gateway); err != nil {
		return err
	}
	if err := t.gateway.waitUntilAcked(ctx, t.gateway.version); err != nil {
		return err
	}
	// The clone can push another version until it is killed, and the first disk must push none before that is read.
	reconnect = r.disconnectStore(t.store.ID)
	defer reconnect()
	if err := r.swapDisks(t); err != nil {
		return err
	}
	cloneVersion := r.network.capture.getHighestVersion(t.store.ID)
	reconnect()
	for _, offline := range offlineBatches {
		offline.RequiredVersion = cloneVersion + 1
	}
	t.gateway.unreleasedBatches = offlineBatches
	if err := t.gateway.waitUntilAcked(ctx, cloneVersion+1); err != nil {
		return err
	}
	return t.recoverFromLoss(ctx, cloneVersion+1, false)
}

// runTwoGateways trades on two gateways at once, and then keeps the disk of either.
func (r *localRun) runTwoGateways(ctx context.Context, t *till, isCopy bool) error {
	if err := r.createSpareDisk(t, isCopy); err != nil {
		return err
	}
	if err := t.gateway.waitUntilAcked(ctx, t.gateway.version); err != nil {
		return err
	}
	second, stopSecond, err := r.startSecondGateway(ctx, t)
	if err != nil {
		return err
	}
	t.needsReplay = true
	err = r.tradeOnBothGateways(ctx, t, second)
	stopSecond()
	if err != nil {
		return err
	}
	ackedVersion := r.network.capture.getAckedVersion(t.store.ID)
	if t.random.IntN(2) == 0 {
		err = r.swapDisks(t)
	} else {
		err = r.restartGateway(t, func(string) error { return nil })
	}
	if err != nil {
		return err
	}
	if err := t.gateway.waitUntilAcked(ctx, ackedVersion); err != nil {
		return err
	}
	return t.recoverFromLoss(ctx, r.network.capture.getAckedVersion(t.store.ID)+1, true)
}

// tradeOnBothGateways requires that one gateway is fenced, and that a majority saves the dates of its sales.
func (r *localRun) tradeOnBothGateways(ctx context.Context, t *till, second *gatewayClient) error {
	firstIndex, start := len(t.Batches)-1, time.Now()
	writer, fenced, err := tradeUntilFenced(ctx, t, second)
	if err != nil {
		return err
	}
	var fencedDays []int
	for range 1 + t.random.IntN(2*hoursPerDay) {
		if err := t.runSteps(ctx, 1, writer, fenced); err != nil {
			return err
		}
		for _, entry := range t.Batches[len(t.Batches)-1].Transactions {
			day, _ := t.store.getDayHour(entry.Time)
			fencedDays = append(fencedDays, day)
		}
	}
	// One more release makes the fenced gateway report its last sales.
	if err := errors.Join(t.advanceClock(ctx, fenced, t.getStep()), t.runSteps(ctx, 1, writer)); err != nil {
		return err
	}
	err = waitUntil(ctx, func() error { return r.network.capture.requireConflict(t.store.ID, start, fencedDays) })
	for _, sent := range t.Batches[firstIndex:] {
		sent.RequiredAt = time.Now()
	}
	return errors.Join(err, writer.waitUntilAcked(ctx, writer.version))
}

func tradeUntilFenced(ctx context.Context, t *till, second *gatewayClient) (writer, fenced *gatewayClient, err error) {
	gateways := []*gatewayClient{t.gateway, second}
	for range maxUnfencedStepCount {
		if err := t.runSteps(ctx, 1, gateways...); err != nil {
			return nil, nil, err
		}
		for index, gateway := range gateways {
			isFenced, err := gateway.waitUntilAckedOrFenced(ctx, gateway.version)
			if isFenced || err != nil {
				t.session.faultLog.Println("fenced", t.store.ID, "is_second_gateway", gateway == second)
				return gateways[1-index], gateway, err
			}
		}
	}
	return nil, nil, fmt.Errorf("both gateways of store %s got acks for %d steps", t.store.ID, maxUnfencedStepCount)
}

func (r *localRun) disconnectStore(storeID string) (reconnect func()) {
	return sync.OnceFunc(r.network.cutLinks(listStoreLinks(storeID)))
}

func listStoreLinks(storeID string) []link { return []link{{storeID, anyAggregator}} }

func (r *localRun) getGatewayNode(t *till) *localcluster.Node {
	return r.gateways[slices.Index(r.tills, t)].Node
}

func getSpareDirectory(dataDirectory string) string { return dataDirectory + ".spare" }

// restartGateway kills the store's gateway, calls changeDisk, and starts it at the time of the till's last step.
func (r *localRun) restartGateway(t *till, changeDisk func(dataDirectory string) error) error {
	node := r.getGatewayNode(t)
	node.Kill()
	t.restartDay, _ = getStepHour(t.getStep() - 1)
	node.ExtraArguments = []string{"--manual-clock", t.getStepTime(t.getStep() - 1).Format(time.RFC3339)}
	return errors.Join(changeDisk(node.DataDirectory), node.Start())
}

// createSpareDisk makes a second data directory, which is empty or a copy of the gateway's.
func (r *localRun) createSpareDisk(t *till, isCopy bool) error {
	spare := getSpareDirectory(r.getGatewayNode(t).DataDirectory)
	if err := errors.Join(os.RemoveAll(spare), os.Mkdir(spare, 0o700)); err != nil || !isCopy {
		return err
	}
	return r.restartGateway(t, func(dataDirectory string) error { return os.CopyFS(spare, os.DirFS(dataDirectory)) })
}

// swapDisks restarts the gateway on the spare data directory, and keeps the current one as the spare.
func (r *localRun) swapDisks(t *till) error {
	r.faultLog.Println("disk swap", t.store.ID, "after", t.getStepTime(t.getStep()-1), "version", t.gateway.version)
	t.needsReplay = true
	t.gateway = &gatewayClient{endpoint: t.gateway.endpoint, clock: t.getStepTime(t.getStep() - 1)}
	return r.restartGateway(t, func(current string) error {
		spare, temporary := getSpareDirectory(current), current+".swap"
		return errors.Join(os.Rename(current, temporary), os.Rename(spare, current), os.Rename(temporary, spare))
	})
}

// startSecondGateway runs another process with the store's bundle, on the spare data directory.
func (r *localRun) startSecondGateway(ctx context.Context, t *till) (gateway *gatewayClient, stop func(), err error) {
	node, clock := r.getGatewayNode(t), t.gateway.clock
	logFile, err := os.OpenFile(node.LogPath+secondLogSuffix, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer logFile.Close()
	address, reservation, err := localcluster.ReserveAddress()
	if err != nil {
		return nil, nil, err
	}
	command := exec.CommandContext(ctx, r.options.Binary, "gateway", "--bundle", node.BundleDirectory,
		"--data-dir", getSpareDirectory(node.DataDirectory), "--listen", address,
		"--manual-clock", clock.Format(time.RFC3339))
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return nil, nil, errors.Join(err, reservation.Close())
	}
	stop = func() {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports the signal.
		reservation.Close()
	}
	return &gatewayClient{endpoint: newEndpoint(r.client, node.ID, address, t.gateway.token), clock: clock}, stop, nil
}
