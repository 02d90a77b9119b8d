package recovery

import (
	"maps"

	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	faultSecondGateway action = "second_gateway"
	faultPause         action = "pause"
	faultLaneOutage    action = "lane_outage"
	faultLostOutbox    action = "lost_outbox"
)

var machineFaults = []action{
	faultPowerLoss, faultPowerLoss, faultEmptyDisk, faultOldDisk, faultLogDamage, faultSecondGateway, faultSecondGateway,
	faultPause, faultLaneOutage, faultLostOutbox, actionDisconnect, actionTakeSnapshot,
}

func (r *failoverRunner) injectMachineFault() {
	index, fault := r.Random.IntN(len(r.machines)), PickOne(r.Random, machineFaults...)
	m, other := r.machines[index], r.machines[1-index]
	// Lane 0 stays connected, so that the store is never idle, which would force a release.
	o := &r.outboxes[1+r.Random.IntN(laneCount-1)]
	if fault == faultLostOutbox && !r.losesOutboxes || fault == faultOldDisk && len(m.snapshots) == 0 {
		return
	}
	r.writeTrace("%s: %s, machine %s, lane %s", FormatTime(r.now), fault, m.name, o.laneID)
	r.counters[string(fault)]++
	switch fault {
	case faultPause, faultSecondGateway:
		if fault == faultPause && m.resumeTime <= r.now {
			m.resumeTime = r.now + r.PickDuration(maxStepInterval)
		}
		if other.gateway == nil {
			r.startMachine(other)
		}
	case faultLaneOutage:
		if o.reconnectTime+maxStepInterval <= r.now {
			o.reconnectTime = r.now + r.PickDuration(OneDay)
		}
	case faultLostOutbox:
		o.loseDisk(r.now)
	case actionDisconnect:
		m.reconnectTime = r.now + r.PickDuration(maxOutage)
		other.reconnectTime = PickOne(r.Random, other.reconnectTime, m.reconnectTime, m.reconnectTime)
	case actionTakeSnapshot:
		if m.gateway != nil {
			m.snapshots = append(m.snapshots, machineImage{m.disk.CopyFiles(), maps.Clone(m.received)})
		}
	default:
		r.stopMachine(m)
		r.failMachineDisk(m, fault)
		r.ensureActiveMachine()
	}
}

func (r *failoverRunner) failMachineDisk(m *machine, fault action) {
	switch fault {
	case faultEmptyDisk:
		m.machineImage = machineImage{received: map[*Transaction]bool{}}
	case faultOldDisk:
		last := len(m.snapshots) - 1
		index := r.Random.IntN(last + 1)
		m.machineImage = m.snapshots[index] // The machine changes it, so it is used once.
		m.snapshots[index] = m.snapshots[last]
		m.snapshots = m.snapshots[:last]
	case faultLogDamage:
		r.damageFile(m.files, "log1-", r.Random)
	}
}
