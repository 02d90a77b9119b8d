package simulation

import (
	"testing"
	"time"
)

// restartOnFullDisk sets fullUntil after the start, which frees the disk.
func (a *aggregator) restartOnFullDisk(fullUntil time.Duration) {
	a.process = nil
	a.startProcess()
	a.disk.fullUntil = fullUntil
}

// newFullDiskWorld returns a world in which only c has saved version 2, since the disks of a and b are full.
func newFullDiskWorld(t *testing.T) *world {
	w := newScriptedWorld(getCatalogs()[3])
	w.getAggregator("a").disk.fullUntil, w.getAggregator("b").disk.fullUntil = time.Hour, time.Hour
	w.runScript("connect g0 c; release g0; wait 8s")
	w.requireDescription(t, "g0: version 2, acked 1", "c: holds 2, answers 1")
	return w
}

func TestReadsContinueAfterARestartOnFullDisks(t *testing.T) {
	for name, delay := range map[string]string{"one after the other": "5s", "together": "0s"} {
		t.Run(name, func(t *testing.T) {
			w := newFullDiskWorld(t)
			for _, id := range []string{"a", "b"} {
				w.getAggregator(id).restartOnFullDisk(time.Hour)
				w.runScript("wait " + delay)
			}
			w.runScript("wait 30s")
			w.requireDescription(t, "a: holds 1, answers 1", "b: holds 1, answers 1", "c: holds 2, answers 1")
		})
	}
}

// The disks and messages equal those after an ack of version 2 by a and c, and a return of a to an old disk.
func TestFullDisksAnswerNothingBesideARestartedHolderOfALaterVersion(t *testing.T) {
	w := newFullDiskWorld(t)
	w.runScript("kill c; start c; wait 5s")
	w.getAggregator("a").restartOnFullDisk(time.Hour)
	w.runScript("wait 30s")
	w.requireDescription(t, "a: holds 1, not ready, answers nothing")
}

// injectFullDisks fills the disks of two aggregators, and restarts one of them, perhaps on an old disk.
func (w *world) injectFullDisks() bool {
	first, second, until := w.drawAggregator(), w.drawAggregator(), w.now+w.drawDuration(4*time.Second)
	first.disk.fullUntil = until
	second.takeBackup()
	w.schedule(w.drawDuration(time.Second), func() {
		if w.isHealed {
			return
		}
		if w.random.IntN(2) == 0 && w.allowDataLoss(second) {
			second.replaceDisk(second.backup)
		}
		w.recordEvent("restart on a full disk", second.id, until)
		second.restartOnFullDisk(until)
	})
	w.schedule(w.drawDuration(time.Second), func() { second.disk.fullUntil = until })
	return !w.isHealed
}

func TestPromisesHoldWhenReplicasRestartOnFullDisks(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		return runWorkload(seed, func(w *world) { w.scheduleRepeatedly(4*time.Second, w.injectFullDisks) }).scheduler
	}, "ack", "answer", "restart on a full disk")
}
