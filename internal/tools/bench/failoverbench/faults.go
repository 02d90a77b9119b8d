package failoverbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/measure"
)

const (
	// A fault lasts up to maxFaultDuration, which is well over the gateway's takeover timeout.
	maxFaultDuration = 3500 * time.Millisecond
	// The next fault follows within maxFaultInterval, so it often interrupts the recovery from the last.
	maxFaultInterval = 600 * time.Millisecond
)

// The keys of Report.FaultCounts.
const (
	faultKill      = "kill"
	faultPause     = "pause"
	faultPartition = "partition" // Between the machines. Tills and aggregators reach both, so two gateways run.
	faultIsolation = "isolation" // Between one machine and everything else.
	faultWipe      = "wipe"
	faultRollback  = "rollback"
)

// injectFaults draws each kind equally often, and takes the store offline for about a third of them.
func (b *benchmark) injectFaults(ctx context.Context) error {
	random := rand.New(rand.NewPCG(b.Seed, 0))
	kinds := []string{faultKill, faultPause, faultPartition, faultIsolation, faultWipe, faultRollback}
	defer b.setOffline(false)
	for _, machine := range b.pair.Machines {
		if err := pauseMachine(ctx, machine, 0); err != nil {
			return err
		}
	}
	for index := range b.FaultCount {
		if index%len(kinds) == 0 {
			random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		if index%3 == 0 {
			b.setOffline(random.IntN(3) == 0)
		}
		kind, machineIndex := kinds[index%len(kinds)], random.IntN(2)
		duration := time.Duration(random.Int64N(int64(maxFaultDuration))).Round(time.Millisecond)
		fmt.Fprintf(b.Progress, "%s fault %d of %d: %s of machine %s for %s at %s, offline: %t\n",
			time.Now().Format("15:04:05.000"), index+1, b.FaultCount, kind, localcluster.PairLanes[machineIndex].ID,
			duration, b.now.Load().Format(time.DateTime), b.isOffline)
		b.history.isInFault.Store(true)
		err := b.injectFault(ctx, kind, b.pair.Machines[machineIndex], duration)
		b.history.isInFault.Store(false)
		if err == nil {
			err = errors.Join(sleep(ctx, time.Duration(random.Int64N(int64(maxFaultInterval)))), b.checkRunning())
		}
		if err != nil {
			return fmt.Errorf("fault %d (%s): %w", index+1, kind, err)
		}
		b.report.FaultCount++
		b.report.FaultCounts[kind]++
		if b.isOffline {
			b.report.OfflineFaultCount++
		}
	}
	return nil
}

func (b *benchmark) checkRunning() error {
	for _, machine := range b.pair.Machines {
		for _, node := range machine.ListNodes() {
			if node.GetPID() == 0 {
				return fmt.Errorf("a process has exited; %s ends with:\n%s", node.LogPath, node.ReadLogTail())
			}
		}
	}
	return nil
}

func (b *benchmark) setOffline(isOffline bool) {
	b.isOffline = isOffline
	for _, machine := range b.pair.Machines {
		if isOffline {
			machine.Gateway.Link.Cut()
		} else {
			machine.Gateway.Link.Restore()
		}
	}
}

func (b *benchmark) injectFault(
	ctx context.Context, kind string, machine *localcluster.Machine, duration time.Duration,
) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	switch kind {
	case faultPause:
		return pauseMachine(ctx, machine, duration)
	case faultIsolation:
		machine.SetTillsPartitioned(true)
		defer machine.SetTillsPartitioned(false)
		machine.Gateway.Link.Cut()
		defer b.setOffline(b.isOffline)
		fallthrough
	case faultPartition:
		b.pair.SetPartitioned(true)
		defer b.pair.SetPartitioned(false)
		return sleep(ctx, duration)
	case faultWipe, faultRollback:
		start := time.Now()
		err := b.pair.WaitUntilReplicated(ctx)
		b.report.MaxReplicationWaitMS = max(b.report.MaxReplicationWaitMS, measure.ToMilliseconds(time.Since(start)))
		if err != nil {
			return err
		}
	}
	machine.Kill(b.HasSilentFailures)
	err := sleep(ctx, duration)
	for _, node := range machine.ListNodes() {
		switch kind {
		case faultWipe:
			err = errors.Join(err, node.Wipe())
		case faultRollback:
			err = errors.Join(err, node.RestoreSnapshot())
		}
	}
	return errors.Join(err, machine.Start(ctx))
}

// pauseMachine also takes the snapshot to which the machine's next rollbacks return.
func pauseMachine(ctx context.Context, machine *localcluster.Machine, duration time.Duration) (err error) {
	end := time.Now().Add(duration)
	for _, node := range machine.ListNodes() {
		node.Pause()
		defer node.Resume()
	}
	for _, node := range machine.ListNodes() {
		err = errors.Join(err, node.TakeSnapshot(ctx))
	}
	return errors.Join(err, sleep(ctx, time.Until(end)))
}
