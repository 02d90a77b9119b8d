package replica

import "time"

// A node that answers probes may still be unable to write, or to send a repair. These timeouts end the waits for such
// a node. They affect only latency and availability.
const (
	// diskTimeout is how long a disk with writes in progress may complete none before gateways are sent elsewhere.
	diskTimeout = 10 * time.Second
	// repairTimeout is how long a gateway's request waits for the repair of a store that is behind.
	repairTimeout = 3 * time.Second
	// diskCheckLifetime is how long a successful Disk.SaveState shows that the next one will succeed.
	diskCheckLifetime = time.Second
	// idleFailureLifetime is how long a failed write counts on a node without shards, which has no later one. A repair
	// prefers other targets meanwhile.
	idleFailureLifetime = time.Minute
)

// diskHealth is what the results of writes say about the disk.
type diskHealth struct {
	// writeDeadline is diskTimeout after the last write ended, or after the first of those in progress started.
	writeDeadline      time.Duration
	hasLastWriteFailed bool
	lastWriteAt        time.Duration
	// isFailureOfSave means that the failed write was a Disk.SaveState.
	isFailureOfSave bool
}

// startWrite reserves the one write of s.
func (n *Node) startWrite(s *store) {
	if n.writeCount == 0 {
		n.writeDeadline = n.GetTime() + diskTimeout
	}
	s.isWriting = true
	n.writeCount++
}

// recordWriteResult counts a delta that the join rejected as a success. The sync that came with it has succeeded, and
// a retry is rejected as stale when that sync saves its first attempt.
func (n *Node) recordWriteResult(err error) {
	n.hasLastWriteFailed, n.lastWriteAt = isDiskFailure(err), n.GetTime()
	n.isFailureOfSave = false
	if n.hasLastWriteFailed {
		n.counters.DiskFailures++
	}
}

// recordSaveResult keeps the failure of a store's write: the replica state is small, and may need no space at all.
func (n *Node) recordSaveResult(err error) {
	isSaveAffected := !n.hasLastWriteFailed || n.isFailureOfSave
	if isSaveAffected || err != nil {
		n.recordWriteResult(err)
		n.isFailureOfSave = isSaveAffected
	}
}

func (n *Node) isDiskStalled() bool { return n.writeCount > 0 && n.GetTime() >= n.writeDeadline }

// IsDiskFailing reports whether the last write failed, or none has ended for diskTimeout.
func (n *Node) IsDiskFailing() bool {
	isExpired := len(n.heldShards) == 0 && n.GetTime() >= n.lastWriteAt+idleFailureLifetime
	return n.hasLastWriteFailed && !isExpired || n.isDiskStalled()
}

// updateRepairDeadline starts repairTimeout when s falls behind. Each new local state restarts it.
func (n *Node) updateRepairDeadline(s *store) {
	if !s.isBehind() {
		s.repairDeadline = 0
	} else if s.repairDeadline == 0 {
		s.repairDeadline = n.GetTime() + repairTimeout
	}
}

func (n *Node) isRepairOverdue(s *store) bool {
	return s.repairDeadline != 0 && n.GetTime() >= s.repairDeadline
}
