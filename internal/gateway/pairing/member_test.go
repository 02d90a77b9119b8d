package pairing

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"
)

var hasLargeBounds = flag.Bool("large", false, "search with one more epoch, for minutes")

// A directory's history has a lower-case letter for each write, and the digit of its epoch for each exclusion.
type directory struct {
	history string
	record  Record
}

type machine struct {
	Member
	disk directory
	// epoch is the last one that the process has claimed.
	epoch uint64
	// claimReply and ack are messages on their way from the aggregators, or zero.
	claimReply claimReply
	ackEpoch   uint64
	// isAccepted is the peer's acceptance of an offer, on its way.
	isAccepted bool
	// isOld means that the disk lacks confirmed writes since a rollback.
	isOld bool
}

type claimReply struct {
	epoch            uint64
	hasNewestVersion bool
}

type version struct {
	epoch   uint64
	history string
}

// world has two machines and the aggregators as one register. Any message may be lost or late.
type world struct {
	machines [2]machine
	// sender is 1 plus the index of the machine whose stream the other still applies, or 0.
	sender      int
	isInstalled bool
	promised    uint64
	// minority has reached too few replicas. A later claim may or may not find it.
	newest, minority version
	// confirmed has the writes that tills know to be saved, and seen the longest cells that have left the store.
	confirmed, seen string
	writeCount      int
	snapshot        directory
	snapshotIndex   int // 1 plus the machine's index, 0 before the snapshot, and -1 after the rollback.
	// isExcused means that an old disk has decided without its peer, or was the only copy.
	isExcused bool
}

type search struct {
	maxWriteCount           int
	maxEpoch, maxGeneration uint64
	// With hasOldDisk, one machine can return to one snapshot, and cells follow the ack of their announcement.
	hasOldDisk bool
	bug        string

	// visited has hashes, since the worlds would take gigabytes. steps has the step to each, in the order of queue.
	visited      map[uint64]struct{}
	steps        []step
	queue        []world
	current      world
	currentIndex int
	violation    string
	hasTakeover  bool
}

type step struct {
	parentIndex, machineIndex int
	name                      string
}

var hashSeed = maphash.MakeSeed()

func listWrites(history string) string {
	return strings.Map(func(r rune) rune {
		if r < 'a' {
			return -1
		}
		return r
	}, history)
}

// addStep visits the result of change, which gets a copy of the current world and its machines, own first.
func (s *search) addStep(index int, name string, isEnabled bool, change func(w *world, own, peer *machine)) {
	if !isEnabled || s.violation != "" {
		return
	}
	next := s.current
	change(&next, &next.machines[index], &next.machines[1-index])
	if next.minority.epoch < next.newest.epoch {
		next.minority = version{}
	}
	// Confirming as early as possible hides no violation, and saves the worlds that differ only in that.
	for index := range next.machines {
		if s.isDurable(&next, index) && !next.machines[index].isOld {
			s.confirmWrites(&next, &next.machines[index])
		}
	}
	hash := maphash.Comparable(hashSeed, next)
	if _, isKnown := s.visited[hash]; !isKnown || s.violation != "" {
		s.visited[hash] = struct{}{}
		s.steps, s.queue = append(s.steps, step{s.currentIndex, index, name}), append(s.queue, next)
	}
}

// describeViolation lists the steps to the last world.
func (s *search) describeViolation() (path string) {
	for index := len(s.steps) - 1; index > 0; index = s.steps[index].parentIndex {
		path = fmt.Sprintf("%c %s, %s", "AB"[s.steps[index].machineIndex], s.steps[index].name, path)
	}
	return path + "and " + s.violation
}

func (s *search) getConfirmation(m *machine) Confirmation {
	if s.bug == "confirms before its ack" && m.Phase == Excluding {
		return AfterSync
	}
	return m.GetConfirmation()
}

// isDurable reports whether a reply or a push may leave the machine.
func (s *search) isDurable(w *world, index int) bool {
	rule := s.getConfirmation(&w.machines[index])
	isFlushed := w.sender == index+1 && w.isInstalled && w.machines[0].disk == w.machines[1].disk
	return rule == AfterSync || rule == AfterFlush && (isFlushed || s.bug == "skips the flush")
}

func (s *search) confirmWrites(w *world, own *machine) {
	writes := listWrites(own.disk.history)
	w.isExcused = w.isExcused || own.isOld && own.Record.IsAlone
	if !strings.HasPrefix(writes, w.confirmed) && !w.isExcused {
		s.violation = "a confirmed write is lost"
	}
	w.confirmed = writes
	if !s.hasOldDisk { // Even a refused push is seen.
		s.showCells(w, writes)
	}
}

func (s *search) showCells(w *world, writes string) {
	if !strings.HasPrefix(writes, w.seen) && !strings.HasPrefix(w.seen, writes) {
		s.violation = "an hour is folded twice"
	} else if len(writes) > len(w.seen) {
		w.seen = writes
	}
}

func (m *machine) saveRecord() { m.disk.record = m.Record }

// endStream is the end of a stream or an exclusion at one machine. Its peer notices later.
func (w *world) endStream(index int) {
	own := &w.machines[index]
	if own.Phase == Following {
		w.sender, w.isInstalled, w.machines[1-index].isAccepted = 0, false, false
	} else if w.sender == index+1 && own.Phase >= Copying && own.Phase <= Paired {
		w.sender, w.isInstalled = 0, false // A batch in flight is a delivery that came first.
	}
	own.Reset(own.disk.record)
	own.claimReply = claimReply{}
}

func (w *world) restartMachine(index int) {
	w.endStream(index)
	own := &w.machines[index]
	*own = machine{Member: own.Member, disk: own.disk, isOld: own.isOld}
}

func (w *world) getRank(index int) Rank {
	m := &w.machines[index]
	return Rank{m.disk.record.Position, m.GetConfirmation() != Never, fmt.Sprint(index)}
}

func (s *search) addWriteSteps(index int) {
	own, peer := &s.current.machines[index], &s.current.machines[1-index]
	rule, isStreaming := s.getConfirmation(own), s.current.sender == index+1 && s.current.isInstalled
	s.addStep(index, "writes", rule != Never && s.current.writeCount < s.maxWriteCount, func(w *world, own, _ *machine) {
		own.disk.history += string(rune('a' + w.writeCount))
		w.writeCount++
		if rule == AfterFlush && s.bug != "counts no commits" {
			own.CountCommit()
			own.saveRecord()
		}
	})
	s.addStep(index, "mirrors", isStreaming && peer.disk != own.disk, func(_ *world, own, peer *machine) {
		peer.disk = own.disk
	})
	isDurable := s.isDurable(&s.current, index)
	s.addStep(index, "confirms", isDurable && own.isOld, func(w *world, own, _ *machine) { s.confirmWrites(w, own) })
	s.addPushSteps(index, isDurable, func(w *world, own *machine) { s.showCells(w, listWrites(own.disk.history)) })
}

// addPushSteps adds the outcomes of pushing the machine's history that change the aggregators.
func (s *search) addPushSteps(index int, isEnabled bool, handleAck func(w *world, own *machine)) {
	own := &s.current.machines[index]
	pushed := version{own.epoch, own.disk.history}
	isEnabled = isEnabled && pushed.epoch >= s.current.promised
	s.addStep(index, "pushes to a minority", isEnabled && !s.hasOldDisk, func(w *world, _, _ *machine) {
		w.minority = pushed
	})
	s.addStep(index, "pushes", isEnabled, func(w *world, own, _ *machine) {
		w.newest, w.minority = pushed, version{}
		handleAck(w, own)
	})
}

func (s *search) addExclusionSteps(index int) {
	own := &s.current.machines[index]
	for _, findsMinority := range []bool{false, true} {
		claimEpoch := func(w *world, own *machine) claimReply {
			if findsMinority {
				w.newest, w.minority = w.minority, version{}
			}
			w.promised++
			isInHistory := strings.HasPrefix(own.disk.history, w.newest.history)
			return claimReply{w.promised, isInHistory || s.bug == "ignores the history"}
		}
		canClaim := s.current.promised < s.maxEpoch && (!findsMinority || s.current.minority.epoch != 0)
		s.addStep(index, "claims to sync", canClaim && own.GetConfirmation() != Never, func(w *world, own, _ *machine) {
			if reply := claimEpoch(w, own); reply.hasNewestVersion {
				own.epoch = reply.epoch
			}
		})
		s.addStep(index, "claims to exclude", canClaim, func(w *world, own, _ *machine) {
			if s.bug == "claims while it acks" && own.Phase == Following && w.isInstalled {
				own.Reset(own.disk.record)
			}
			if own.StartClaim() {
				own.claimReply = claimEpoch(w, own)
			}
		})
	}
	s.addStep(index, "gets its epoch", own.claimReply.epoch != 0, func(w *world, own, _ *machine) {
		reply := own.claimReply
		own.claimReply = claimReply{}
		if own.HandleClaim(reply.epoch, reply.hasNewestVersion) {
			own.epoch, w.isExcused = reply.epoch, w.isExcused || own.isOld
			if s.bug != "excludes without a version" {
				own.disk.history += fmt.Sprint(reply.epoch)
			}
			own.saveRecord()
		}
	})
	s.addPushSteps(index, own.Phase == Excluding, func(_ *world, own *machine) { own.ackEpoch = own.epoch })
	s.addStep(index, "gets its ack", own.ackEpoch != 0, func(_ *world, own, _ *machine) {
		if s.bug == "takes a late ack" && own.Phase == Unpaired {
			own.Phase = Excluding
		}
		if own.Phase != Following {
			own.HandleExclusionAck(own.ackEpoch)
			own.saveRecord()
		}
		own.ackEpoch = 0
	})
	s.addStep(index, "takes over offline", s.bug == "takes over offline" && own.Phase == Unpaired,
		func(_ *world, own, _ *machine) { own.Record.IsAlone, own.disk.record.IsAlone = true, true })
}

func (s *search) addCopySteps(index int) {
	own, isSender := &s.current.machines[index], s.current.sender == index+1
	canOffer := own.Phase == Unpaired || own.Phase == Claiming || own.Phase == Excluding
	canOffer = canOffer && own.Record.Generation < s.maxGeneration
	s.addStep(index, "offers a copy", canOffer, func(w *world, own, peer *machine) {
		trial, peerRank := Member{peer.disk.record, peer.Phase}, w.getRank(1-index)
		if s.bug == "accepts any offer" {
			peerRank = Rank{}
		}
		if trial.AcceptOffer(peerRank, w.getRank(index)) {
			w.endStream(1 - index)
			peer.Member, peer.epoch, peer.isAccepted = trial, 0, false
			peer.saveRecord()
			w.sender, w.isInstalled, own.isAccepted = index+1, false, true
		}
	})
	s.addStep(index, "starts its copy", own.isAccepted, func(_ *world, own, _ *machine) {
		own.isAccepted = false
		own.StartCopy()
	})
	s.addStep(index, "finishes its copy", own.Phase == Copying, func(_ *world, own, _ *machine) {
		wasAlone := own.Record.IsAlone
		own.FinishCopy()
		own.Record.IsAlone = wasAlone && s.bug == "stays alone until installed"
		own.saveRecord()
	})
	isInstalled := isSender && s.current.isInstalled
	s.addStep(index, "installs", own.Phase == Installing && isSender && !isInstalled, func(w *world, own, peer *machine) {
		peer.disk, peer.isOld, w.isInstalled = own.disk, own.isOld, true
		peer.disk.record.IsAlone = false
	})
	s.addStep(index, "is paired", own.Phase == Installing && isInstalled, func(_ *world, own, _ *machine) {
		own.ConfirmInstallation()
		own.Record.IsAlone = false
		own.saveRecord()
	})
}

func (s *search) addFaultSteps(index int) {
	own := &s.current.machines[index]
	s.addStep(index, "times out", own.Phase != Unpaired, func(w *world, _, _ *machine) { w.endStream(index) })
	s.addStep(index, "restarts", true, func(w *world, _, _ *machine) { w.restartMachine(index) })
	s.addStep(index, "loses its count", !s.hasOldDisk && own.disk.record.Commit > 0, func(w *world, own, _ *machine) {
		own.disk.record.Commit = 0
		w.restartMachine(index)
	})
	s.addStep(index, "takes a snapshot", s.hasOldDisk && s.current.snapshotIndex == 0, func(w *world, own, _ *machine) {
		w.snapshot, w.snapshotIndex = own.disk, index+1
	})
	s.addStep(index, "rolls back", s.current.snapshotIndex == index+1, func(w *world, own, peer *machine) {
		w.isExcused = own.disk.record.Term > peer.disk.record.Term
		own.disk, own.isOld = w.snapshot, true
		w.snapshot, w.snapshotIndex = directory{}, -1
		w.restartMachine(index)
	})
}

// run searches every reachable world, from a pair in its first epoch.
func (s *search) run() {
	record := Record{Position: Position{Term: 1, Generation: 1}}
	initial := world{sender: 1, isInstalled: true, promised: 1, newest: version{epoch: 1}, machines: [2]machine{
		{Member: Member{record, Paired}, disk: directory{record: record}, epoch: 1},
		{Member: Member{record, Following}, disk: directory{record: record}},
	}}
	s.visited, s.steps, s.queue = map[uint64]struct{}{}, []step{{}}, []world{initial}
	for ; len(s.queue) > 0 && s.violation == ""; s.currentIndex++ {
		s.current, s.queue = s.queue[0], s.queue[1:]
		standby := &s.current.machines[1]
		s.hasTakeover = s.hasTakeover || standby.Phase == Paired && standby.Record.Term > 1 && s.current.seen != ""
		for index := range s.current.machines {
			s.addWriteSteps(index)
			s.addExclusionSteps(index)
			s.addCopySteps(index)
			s.addFaultSteps(index)
		}
	}
}

func newSearch(hasOldDisk bool, bug string) *search {
	s := &search{maxWriteCount: 2, maxEpoch: 3, maxGeneration: 2, hasOldDisk: hasOldDisk, bug: bug}
	if bug == "" && (hasOldDisk || testing.Short()) {
		s.maxEpoch--
	}
	if *hasLargeBounds {
		s.maxEpoch++
	}
	return s
}

func TestNoInterleavingLosesAWriteOrFoldsTwice(t *testing.T) {
	for _, hasOldDisk := range []bool{false, true} {
		t.Run(fmt.Sprint("hasOldDisk=", hasOldDisk), func(t *testing.T) {
			t.Parallel()
			s := newSearch(hasOldDisk, "")
			s.run()
			if s.violation != "" {
				t.Fatal(s.describeViolation())
			}
			if !s.hasTakeover {
				t.Error("in no world has the standby taken over, synced and paired again")
			}
			t.Logf("%d worlds", len(s.steps))
		})
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	oldDiskBugs := []string{"counts no commits"}
	for _, bug := range append([]string{
		"skips the flush", "takes over offline", "ignores the history", "confirms before its ack", "accepts any offer",
		"excludes without a version", "takes a late ack", "stays alone until installed", "claims while it acks",
	}, oldDiskBugs...) {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			s := newSearch(slices.Contains(oldDiskBugs, bug), bug)
			s.run()
			if s.violation == "" {
				t.Errorf("no violation in %d worlds", len(s.steps))
			}
			t.Log(s.describeViolation())
		})
	}
}
