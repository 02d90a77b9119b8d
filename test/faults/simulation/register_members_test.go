package simulation

import (
	"testing"
	"time"
)

// Of the outgoing members, b has only accepted the change, and c has missed it. The new ones then commit an edit.
func TestOutgoingMembersConfirmNoCatalogAfterAnEditOfTheNewOnes(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newHealthyRegisterWorld(seed, 3)
		a, b, c, d := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
		c.pausedUntil = w.now + time.Hour
		change := w.buildUnsignedChild(a.catalog)
		change.memberIDs = []string{a.id, c.id, d.id}
		a.runStep(func() { a.commitCatalog(a.catalog, change, func() {}) })
		for w.failure == nil && b.proposed != change {
			w.runUntil(w.events[0].time)
		}
		w.isHealed = false // No fault is scheduled, but links can be cut.
		w.isolateNodes([]*registerNode{b, c})
		w.runUntilTrue("installation", func() bool { return d.catalog == change })
		w.runUntilTrue("edit", func() bool {
			d.runStep(func() { d.commitCatalog(d.catalog, w.buildSignedChild(d.catalog), func() { w.recordEvent("edit") }) })
			return w.counts["edit"] > 0
		})
		return w.scheduler
	}, "edit")
}
