package simulation

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// allowDataLoss enforces the fault model: at most a minority of the replicas has lost data and not yet recovered.
func (w *world) allowDataLoss(a *aggregator) bool {
	lostCount := 1
	for _, other := range w.aggregators {
		if other != a && other.hasLostData {
			lostCount++
		}
	}
	a.hasLostData = a.hasLostData || lostCount <= w.maxLostCount
	return a.hasLostData
}

func (w *world) crashAggregator(name string, a *aggregator) {
	w.recordEvent(name, a.id)
	a.process = nil
	w.schedule(w.drawDuration(100*time.Millisecond<<w.random.IntN(7)), a.startProcess)
}

func (w *world) loseDisk(a *aggregator, isEmpty bool) {
	if !w.allowDataLoss(a) {
		return
	}
	name, image := "aggregator old disk", a.backup
	if isEmpty {
		name, image = "aggregator empty disk", aggregatorImage{catalog: image.catalog}
	}
	a.replaceDisk(image)
	w.crashAggregator(name, a)
}

func (w *world) injectFault() bool {
	if w.isHealed {
		return false
	}
	a, g := w.drawAggregator(), w.gateways[w.random.IntN(len(w.gateways))]
	until := w.now + w.drawDuration(4*time.Second)
	switch w.random.IntN(16) {
	case 0, 1:
		w.cutLinks(a, g, until)
	case 2:
		w.cutLinks(a, g, until+4*time.Second) // Long enough for an exclusion.
	case 3:
		w.recordEvent("backup", a.id, g.id)
		a.takeBackup()
		g.backup = g.disk.copyDisk()
	case 4:
		w.changePlacement()
	case 5, 6, 7, 8:
		w.injectGatewayFault(g, until)
	default:
		w.injectAggregatorFault(a, until)
	}
	return true
}

// takeBackup skips a corrupted disk, whose restore would be a second loss of data.
func (a *aggregator) takeBackup() {
	if !a.disk.isCorrupted {
		a.backup = a.copyDisk()
	}
}

func (w *world) injectAggregatorFault(a *aggregator, until time.Duration) {
	switch w.random.IntN(8) {
	case 0:
		w.crashAggregator("aggregator killed", a)
	case 1:
		a.disk.writesBeforePowerLoss = 1 + w.random.IntN(30)
	case 2, 3:
		w.loseDisk(a, w.random.IntN(2) == 0)
	case 4:
		w.recordEvent("aggregator pause", a.id, until)
		a.pausedUntil = until
	case 5:
		w.recordEvent("aggregator full disk", a.id, until)
		a.disk.fullUntil = until
	case 6:
		if a.process != nil && w.allowDataLoss(a) {
			w.corruptSegment(a)
		}
	case 7:
		if w.random.IntN(2) == 0 {
			for _, other := range w.aggregators {
				other.disk.cutPower()
				w.crashAggregator("aggregator power loss", other)
			}
		}
	}
}

func (w *world) corruptSegment(a *aggregator) {
	w.recordEvent("aggregator damage", a.id)
	if err := a.disk.corruptSegment(); err != nil {
		w.reportFailure("cannot corrupt a segment of %s: %v", a.id, err)
	}
	a.process.scheduleScrub()
}

func (w *world) injectGatewayFault(g *gateway, until time.Duration) {
	real, isReal := g.disk.(*gatewaySource)
	kind := w.random.IntN(6)
	switch {
	case kind == 0:
		w.restartGateway("gateway old disk", g, g.backup.copyDisk())
	case kind == 1:
		w.restartGateway("gateway empty disk", g, w.newEmptySource(g.store))
	case kind == 2 && len(w.gateways) == storeCount:
		w.recordEvent("second gateway", g.store)
		w.addGateway(g.store, g.disk.copyDisk())
	case kind == 3 && isReal:
		real.disk.writesBeforePowerLoss = 1 + w.random.IntN(30)
	case kind == 4 && isReal:
		w.recordEvent("gateway full disk", g.id, until)
		real.disk.fullUntil = until
	default:
		w.restartGateway("gateway killed", g, g.disk)
	}
}

// runExclusion suspends one aggregator, and runs until the injectFaultAfterExclusion that follows has ended. It
// precedes the random faults, which rarely leave the other replicas undisturbed for the 3 s of an exclusion.
func (w *world) runExclusion() {
	w.runUntil(time.Second)
	a := w.drawAggregator()
	a.pausedUntil = w.now + 5*time.Second
	w.recordEvent("aggregator pause", a.id, a.pausedUntil)
	w.runUntil(a.pausedUntil)
	w.runUntil(w.exclusionFaultUntil)
}

// The next three functions aim at moments that faults at random times rarely hit.

// injectFaultAfterWrite aims at a state that is on few replicas.
func (w *world) injectFaultAfterWrite(p *process, store chain.StoreCode) {
	if w.isHealed || w.isScripted || w.random.IntN(150) > 0 {
		return
	}
	if w.random.IntN(2) == 0 {
		// The state reaches one replica, which is then cut off, and the gateway loses it.
		g := w.gateways[store]
		for _, other := range w.aggregators {
			if other != p.aggregator {
				other.disk.cutPower()
				w.crashAggregator("aggregator power loss", other)
			}
		}
		p.takeBackup()
		w.schedule(w.drawDuration(2*time.Second), func() { w.cutLinks(p.aggregator, g, w.now+w.drawDuration(5*time.Second)) })
		w.restartGateway("gateway old disk", g, g.backup.copyDisk())
	} else if w.allowDataLoss(p.aggregator) {
		// The replica reports the state, loses it, and is back while the report is in flight.
		p.node.Flush()
		w.recordEvent("aggregator empty disk", p.id)
		p.replaceDisk(aggregatorImage{catalog: p.catalog})
		w.schedule(w.drawDuration(time.Millisecond), p.startProcess)
	}
}

// injectFaultAfterExclusion lets the excluded replicas back, and cuts one survivor off before or after the exclusion
// ends. It then suspends them again and restores a survivor's old disk, while no gateway can resend what is missing.
func (w *world) injectFaultAfterExclusion(a *aggregator, inSync []string) {
	// An old disk's set can have one member left after a move. Its node writes that back before it erases it.
	if w.isHealed || w.isScripted || w.now < w.exclusionFaultUntil || len(inSync) < 2 {
		return
	}
	drawSurvivor := func() *aggregator { return w.getAggregator(inSync[w.random.IntN(len(inSync))]) }
	separated, restored, cutDelay := drawSurvivor(), drawSurvivor(), time.Duration(0)
	if w.random.IntN(3) > 0 { // The backup of a then has an in-sync set that no longer holds.
		for separated == a {
			separated = drawSurvivor()
		}
		restored, cutDelay = a, w.drawDuration(2*time.Second)
	}
	restoreDelay := cutDelay + time.Second + w.drawDuration(3*time.Second)
	restoreTime := w.now + restoreDelay
	w.exclusionFaultUntil = restoreTime + 6*time.Second
	w.recordEvent("survivor separated", separated.id, inSync)
	a.takeBackup()
	clear(w.cutUntil)
	excluded := slices.DeleteFunc(slices.Clone(w.aggregators), func(a *aggregator) bool {
		return slices.Contains(inSync, a.id)
	})
	w.schedule(0, func() {
		for _, other := range excluded {
			other.pausedUntil = 0
			other.startProcess()
		}
	})
	w.schedule(cutDelay, func() {
		for _, other := range w.aggregators {
			w.cutLink(separated.id, other.id, restoreTime)
		}
		w.cutGateways(separated, restoreTime)
	})
	w.schedule(restoreDelay, func() {
		if w.isHealed {
			return
		}
		for _, other := range excluded {
			other.pausedUntil = w.exclusionFaultUntil
		}
		for _, id := range inSync {
			w.cutGateways(w.getAggregator(id), w.exclusionFaultUntil)
		}
		w.loseDisk(restored, false)
	})
}

func (w *world) cutGateways(a *aggregator, until time.Duration) {
	for _, g := range w.gateways {
		w.cutLink(a.id, g.id, until)
	}
}

// injectFork lets the next versions of g reach only the aggregator that has just acked, and then rolls g back.
func (w *world) injectFork(g *gateway) {
	if w.isHealed || w.isScripted || w.random.IntN(100) > 0 {
		return
	}
	a, ackedCopy := g.connection.target, g.disk.copyDisk()
	w.recordEvent("fork", g.id, a.id)
	for _, other := range w.aggregators {
		w.cutLink(a.id, other.id, w.now+3*time.Second)
	}
	w.schedule(500*time.Millisecond, func() {
		if !w.isHealed {
			a.takeBackup()
			w.restartGateway("gateway old disk", g, ackedCopy)
		}
	})
}

func (w *world) cutLink(firstID, secondID string, until time.Duration) {
	w.cutUntil[[2]string{firstID, secondID}], w.cutUntil[[2]string{secondID, firstID}] = until, until
}

// cutLinks cuts each direction between a and each other party with probability one half, or isolates a.
func (w *world) cutLinks(a *aggregator, g *gateway, until time.Duration) {
	isTotal := w.random.IntN(2) == 0
	w.recordEvent("partition", a.id, isTotal, until)
	ids := []string{g.id}
	for _, other := range w.aggregators {
		ids = append(ids, other.id)
	}
	for _, id := range ids {
		for _, link := range [][2]string{{a.id, id}, {id, a.id}} {
			if isTotal && id != g.id || w.random.IntN(2) == 0 {
				w.cutUntil[link] = until
			}
		}
	}
}

func (w *world) restartGateway(name string, g *gateway, disk source) {
	w.recordEvent(name, g.id)
	g.stopProcess()
	g.disk = disk
	w.schedule(w.drawDuration(time.Second), func() {
		if !w.isHealed && g.protocol == nil {
			g.startProcess()
		}
	})
}

// healFaults ends all faults, and leaves one running gateway for each store.
func (w *world) healFaults() {
	w.recordEvent("heal")
	w.isHealed = true
	for _, g := range w.gateways {
		g.sendNextRequest() // Stops a gateway that has lost power.
	}
	for _, a := range w.aggregators {
		if a.disk.hasLostPower() {
			a.process = nil
		}
		a.startProcess()
	}
	for _, second := range w.gateways[storeCount:] {
		second.stopProcess()
		w.gateways[second.store].stopProcess()
	}
	for _, g := range w.gateways[:storeCount] {
		if g.protocol == nil {
			g.startProcess()
		}
	}
}
