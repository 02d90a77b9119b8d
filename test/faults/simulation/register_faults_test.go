package simulation

import "time"

const maxOutage = 4 * time.Second

func (w *registerWorld) drawOutage() time.Duration {
	return w.drawDuration(maxOutage >> w.random.IntN(8))
}

func (w *registerWorld) injectFault() bool {
	if w.isHealed {
		return false
	}
	n := w.drawNode()
	switch w.random.IntN(10) {
	case 0:
		w.crashNode(n)
	case 1, 2:
		w.revertDisk(n)
	case 3, 4:
		w.cutLinks(n)
	case 5:
		n.pausedUntil = w.now + w.drawDuration(maxOutage)
	case 6:
		n.fullUntil = w.now + w.drawDuration(maxOutage)
	case 7:
		w.backup = n.catalog
	case 8:
		w.recordEvent("stale directory")
		w.holders[w.random.IntN(operatorCount)] = n.images[w.random.IntN(len(n.images))].catalog
	case 9:
		for _, other := range w.nodes {
			w.crashNode(other)
		}
	}
	return true
}

// injectFaultAfterSave aims at the middle of a round, which random times would seldom hit.
func (w *registerWorld) injectFaultAfterSave(n *registerNode) {
	if w.isHealed || w.random.Float64() >= w.saveFaultRate {
		return
	}
	w.cutLinks(n)
	for range w.random.IntN(3) {
		w.schedule(w.drawLatency(), func() { w.revertDisk(w.drawNode()) })
	}
	base := n.images[len(n.images)-1].catalog
	w.schedule(w.drawOutage(), func() { w.startEdit(0, base) })
}

func (w *registerWorld) crashNode(n *registerNode) {
	if n.hasCleanStops && w.random.IntN(4) > 0 {
		n.stopProcess()
	}
	w.recordEvent("crash", n.id)
	n.process = nil
	w.schedule(w.drawOutage(), n.startProcess)
}

// cutLinks cuts most links from and to n, each direction by itself.
func (w *registerWorld) cutLinks(n *registerNode) {
	until := w.now + w.drawDuration(maxOutage)
	for _, other := range w.nodes {
		for _, link := range [][2]string{{n.id, other.id}, {other.id, n.id}} {
			if w.random.IntN(5) > 0 {
				w.cutUntil[link] = until
			}
		}
	}
}

// revertDisk restarts n on an empty disk or on an earlier copy, if that leaves a majority of the members intact.
func (w *registerWorld) revertDisk(n *registerNode) {
	lostCount := 1
	for _, other := range w.nodes {
		if other != n && other.hasLostData {
			lostCount++
		}
	}
	if w.isHealed || w.isIntact && 2*lostCount >= len(n.catalog.memberIDs) {
		return
	}
	w.recordEvent("old disk", n.id)
	w.crashNode(n)
	age := 1 + w.random.IntN(1<<w.random.IntN(8))
	n.registerDisk, n.hasLostData = n.images[max(0, len(n.images)-age)], true
}

// loseAllDisks restarts every node on a restored backup, or on an empty disk with a bundle of any age.
func (w *registerWorld) loseAllDisks() {
	w.isIntact = false
	w.lossCount++
	restored, isRestore := w.buildSignedChild(w.backup, w.holders[0]), w.random.IntN(2) == 0
	w.recordEvent(map[bool]string{false: "total loss", true: "restore"}[isRestore])
	bundleAge := w.random.IntN(3)
	for _, n := range w.nodes {
		w.crashNode(n)
		n.registerDisk = registerDisk{catalog: n.images[w.random.IntN(1+(len(n.images)-1)*bundleAge/2)].catalog}
		if isRestore {
			n.catalog = restored
		}
	}
}
