package store

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

// snapshot is a backup of both tiers. A fault restores one of them.
type snapshot struct {
	files    map[string][]byte
	received transactionSet
	central  Central
}

// injectFault reports whether s is a fault that can occur now.
func (r *runner) injectFault(s step, random *rand.Rand) bool {
	l, duration := r.lanes[random.IntN(laneCount)], time.Duration(1+random.Int64N(int64(maxOutage)))
	switch s.Action {
	case actionSnapshot:
		r.snapshots = append(r.snapshots, snapshot{r.disk.CopyFiles(), maps.Clone(r.received), r.central})
	case faultKill, faultFailedWrites, faultLostMessage, faultLostFold: // The next exchange has them.
	case faultPowerLoss:
		r.restartOrTakeOver(r.stopMachines(true))
	case faultStandbyDisk:
		r.stopMirror()
		first := r.standbyDisk.GetWriteCount() + 1 + random.IntN(40)
		r.standbyDisk.FailWrites(first, first)
		_ = r.flushMirror() // The next copy follows at once.
		r.standbyDisk.SetWriteHook(nil)
		RequireNoError(r.flushMirror())
	case faultWANOutage:
		r.reconnectTime = r.now + duration
		r.protocol.Reset()
	case faultLaneOutage:
		if l == r.lanes[tillIndex] || r.now < l.reconnectTime+maxStepInterval {
			return false
		}
		l.reconnectTime = r.now + duration
	case faultLanePowerLoss:
		l.restart(l.disk.CopyAfterPowerLoss(nil))
	case faultEmptyLaneDisk:
		r.hasLostOutbox = true
		clear(r.sentRefunds)
		r.excuseUndelivered()
		l.restart(nil)
	case faultTillClock:
		l = r.lanes[tillIndex]
		l.clockError = PickOne(random, 0, duration, -duration)
		l.restart(l.disk.CopyFiles())
	case faultEmptyDisks, faultOldDisks, faultLogDamage:
		return r.failDisks(s.Action, random)
	case faultEmptyCentral, faultOldCentral:
		return r.failCentral(s.Action, random)
	case faultBothTiers:
		return r.failBothTiers(random)
	default:
		return false
	}
	return true
}

func (r *runner) restartOrTakeOver(files, standbyFiles map[string][]byte) {
	if !r.restarts {
		files, standbyFiles = r.bug.editStandby(standbyFiles), files
		r.counters["takeovers"]++
	}
	r.startGateway(files, standbyFiles, r.catalog, r.now)
}

// deliverToFailingDisk runs the lanes' batches and a release, in which some writes fail, or all from a kill on.
func (r *runner) deliverToFailingDisk(fault step, random *rand.Rand) {
	successCount, failureCount := int(fault.Seed%24), 1+int(fault.Seed>>8%4)
	if fault.Action == faultKill {
		failureCount = math.MaxInt
	}
	stream := r.stream
	r.disk.SetWriteHook(func() error {
		successCount--
		if successCount >= 0 || -successCount > failureCount {
			return nil
		}
		_ = stream.Flush() // A failed change ends the stream, and the scheduler would decide how much it has sent.
		return syscall.EIO
	})
	r.deliverLanes(random)
	_, _ = r.gateway.SetManualClock(StartTime.Add(r.now)) // The exchange repeats it.
	if fault.Action == faultKill {
		r.restartOrTakeOver(r.stopMachines(false))
	} else {
		r.disk.SetWriteHook(nil)
	}
}

func (r *runner) failDisks(fault action, random *rand.Rand) (isInjected bool) {
	if fault == faultOldDisks && len(r.snapshots) == 0 || len(r.journal) == 0 {
		return false
	}
	files, _ := r.stopMachines(true)
	switch fault {
	case faultEmptyDisks:
		files, r.received = nil, transactionSet{}
	case faultLogDamage:
		damageRecord(files, r.journal[len(r.journal)-1-random.IntN(min(len(r.journal), 200))], random)
	default:
		backup := PickOne(random, r.snapshots...)
		files, r.received = backup.files, maps.Clone(backup.received)
	}
	r.noteDiskLoss(GetDay(r.now))
	clear(r.sentRefunds)
	r.startGateway(files, nil, r.catalog, r.now)
	return true
}

// damageRecord removes the log's segment that has t, or truncates or corrupts it there. A random offset would not
// repeat, since the log has random ids of varying length.
func damageRecord(files map[string][]byte, t *Transaction, random *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		offset := bytes.Index(files[name], []byte(t.GetID()))
		if offset < 0 || !strings.HasPrefix(name, "log1-") {
			continue
		}
		switch random.IntN(3) {
		case 0:
			delete(files, name)
		case 1:
			files[name] = files[name][:offset]
		default:
			files[name][offset] ^= 1
		}
		return
	}
}

// failCentral loses the central state, while the gateway is connected and can send it again.
func (r *runner) failCentral(fault action, random *rand.Rand) (isInjected bool) {
	losesDisks := r.nextFault != nil && r.nextFault.Action == faultLostFold // That is failBothTiers.
	if r.now < r.reconnectTime || r.isUnsynced || losesDisks || fault == faultOldCentral && len(r.snapshots) == 0 {
		return false
	}
	r.central = Central{HasRestarted: true}
	if fault == faultOldCentral {
		backup := PickOne(random, r.snapshots...).central
		r.central.State, r.central.PromisedEpoch = backup.State, backup.PromisedEpoch+crdt.RestoreMargin
	}
	r.protocol.Reset()
	return true
}

// loseFold shows the observer the pushes of a release, of which the central tier saves none with cells.
func (r *runner) loseFold(random *rand.Rand) {
	r.deliverLanes(random)
	RequireValue(r.gateway.SetManualClock(StartTime.Add(r.now)))
	r.syncCentral(func(_ int, request *wire.GatewayMessage) bool { return len(request.GetPush().GetBlocks()) > 0 })
	r.failDisks(faultEmptyDisks, random)
	r.injectFault(step{Action: faultLaneOutage}, random)
}

// failBothTiers discards the snapshots, which may be of the lost branch. The difference from a lost version is a
// documented disclosure.
func (r *runner) failBothTiers(random *rand.Rand) (isInjected bool) {
	if len(r.journal) == 0 || !r.failCentral(PickOne(random, faultEmptyCentral, faultOldCentral), random) {
		return false
	}
	if !r.failDisks(PickOne(random, faultEmptyDisks, faultOldDisks, faultLogDamage), random) {
		r.failDisks(faultEmptyDisks, random)
	}
	r.snapshots, r.isPrivacyExempt, r.observer = nil, true, PushObserver{}
	r.written = maps.Clone(r.received)
	r.excuseDays(0, GetDay(r.now))
	return true
}
