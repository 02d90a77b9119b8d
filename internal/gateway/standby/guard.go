package standby

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/gateway/pairing"
	"github.com/storesum/storesum/internal/vfs"
)

var (
	errDamaged = errors.New("its data directory is damaged, so the other machine's copy comes first")
	errFailing = errors.New("its disk fails, so the other machine comes first")
	errFenced  = errors.New("the other gateway has taken over the store")
	errStopped = errors.New("it has stopped its gateway")
)

// Guard decides what may leave one Service. Once that steps down, nothing does: its directory may be replaced. Guard
// implements gateway.Standby and uplink.Pair.
type Guard struct {
	machine   *Machine
	waitCount atomic.Uint64
	// stepDownCause is set once, under both mutexes of the machine. hasDamage needs memberMutex.
	stepDownCause error
	hasDamage     bool
	// mayBeExcluded lasts from the end of a stream until the next ack, and needs memberMutex. A fence in that time can be
	// the exclusion by a peer that has since lost its directory, and so has taken a copy of this one.
	mayBeExcluded bool
}

// GetDirectory returns the mirrored directory.
func (g *Guard) GetDirectory() vfs.Directory { return g.machine.source }

// GetLocalDirectory implements gateway.Standby.
func (g *Guard) GetLocalDirectory() vfs.Directory { return g.machine.config.Directory }

// GetWaitCount implements gateway.Standby.
func (g *Guard) GetWaitCount() uint64 { return g.waitCount.Load() }

// CheckCopy implements gateway.Standby.
func (g *Guard) CheckCopy() error {
	switch v := g.machine.getView(); {
	case v.member.Phase == pairing.Paired:
		return nil
	case v.peerError != nil:
		return fmt.Errorf("the standby has no current copy: %w", v.peerError)
	}
	return errors.New("the standby has no current copy yet")
}

// stepDown needs memberMutex. The machine's loop then stops the service.
func (g *Guard) stepDown(cause error) {
	if g.stepDownCause == nil {
		g.machine.closeStream()
		g.machine.updateView(func(*view) { g.stepDownCause = cause })
	}
}

// HandleDamage implements gateway.Standby. A peer of the same generation then has the later position. One of an earlier
// generation may lack more than the damage has taken.
func (g *Guard) HandleDamage() {
	_ = g.machine.updateMember(func(member *pairing.Member) { // After a failure the position in memory is still lower.
		g.hasDamage = true
		g.machine.closeStream()
		if !member.Record.IsAlone {
			member.Record.Commit = 0
			g.stepDown(errDamaged)
		}
	})
}

// GetSyncTask implements uplink.Pair.
func (g *Guard) GetSyncTask() pairing.SyncTask {
	m := g.machine
	m.viewMutex.Lock()
	defer m.viewMutex.Unlock()
	if g.stepDownCause != nil {
		return pairing.Wait
	}
	return m.view.member.GetSyncTask()
}

// AcceptGrant implements uplink.Pair. A machine that is not paired adopts no central state while the writer of that may
// be alive, or may return with its directory: an adoption costs the correction window its control totals.
func (g *Guard) AcceptGrant(grant pairing.Grant) (isAccepted bool, err error) {
	m := g.machine
	err = m.updateMember(func(member *pairing.Member) {
		switch task := member.GetSyncTask(); {
		case g.stepDownCause != nil || task == pairing.Wait:
		case member.Phase == pairing.Paired || member.Record.IsAlone && (!grant.NeedsRestore || g.hasDamage):
			isAccepted = true
		case task == pairing.Exclude && grant.Epoch == member.Record.Term: // Saving the epoch has failed.
			isAccepted = true
		case task != pairing.Sync && (!grant.NeedsRestore && !grant.HasLostVersions || m.isWriterGone(grant)):
			member.Phase = pairing.Claiming
			isAccepted = member.HandleClaim(grant.Epoch, true)
		default:
			member.Record.IsAlone = false
			g.stepDown(fmt.Errorf("its copy may lack what the other gateway has confirmed; it takes over when that one "+
				"returns, or has sent the aggregators nothing for %v (--replace-timeout)", m.config.ReplaceTimeout))
		}
	})
	return isAccepted && err == nil, err
}

// isWriterGone reports whether grant.Newest has been the newest version for ReplaceTimeout. A gateway that is connected
// writes one every hour. It needs memberMutex.
func (m *Machine) isWriterGone(grant pairing.Grant) bool {
	if m.foreignSince.IsZero() || m.foreignHead != grant.Newest {
		m.foreignHead, m.foreignSince = grant.Newest, time.Now()
	}
	return time.Since(m.foreignSince) >= m.config.ReplaceTimeout
}

// HandleAck implements uplink.Pair.
func (g *Guard) HandleAck(epoch uint64) error {
	return g.machine.updateMember(func(member *pairing.Member) {
		if g.stepDownCause == nil {
			member.HandleExclusionAck(epoch)
			g.machine.foreignSince, g.mayBeExcluded = time.Time{}, false
		}
	})
}

// ConfirmWrites implements uplink.Pair.
func (g *Guard) ConfirmWrites() bool { return g.tryConfirmation(context.Background()) }

// tryConfirmation takes one round trip while paired, so a machine that its peer has excluded answers no read either.
func (g *Guard) tryConfirmation(ctx context.Context) bool {
	m := g.machine
	m.memberMutex.Lock()
	confirmation, stream := m.member.GetConfirmation(), m.stream
	if g.stepDownCause != nil || confirmation != pairing.AfterFlush || stream == nil {
		defer m.memberMutex.Unlock()
		return g.stepDownCause == nil && confirmation == pairing.AfterSync
	}
	m.member.CountCommit()
	err := writeRecord(m.source, savedRecord{Record: m.member.Record}, false)
	if err != nil {
		m.closeStream()
	}
	m.memberMutex.Unlock()
	return err == nil && stream.FlushContext(ctx) == nil
}

// WaitUntilActive returns nil once the gateway may take a request. When ctx ends, it returns a refusal with the reason.
func (g *Guard) WaitUntilActive(ctx context.Context) error {
	return g.waitUntil(ctx, func() bool { return g.GetSyncTask() == pairing.Sync })
}

// WaitUntilConfirmed is WaitUntilActive that also waits until the writes so far may leave the machine.
func (g *Guard) WaitUntilConfirmed(ctx context.Context) error {
	return g.waitUntil(ctx, func() bool { return g.tryConfirmation(ctx) })
}

func (g *Guard) waitUntil(ctx context.Context, isDone func() bool) error {
	for {
		v := g.machine.getView()
		if isDone() {
			return nil
		}
		if v.guard == g {
			select {
			case <-v.changed:
				continue
			case <-ctx.Done():
			}
		}
		state := g.machine.GetState()
		if state.Role == Active {
			state = State{Role: Standby, Reason: "the other machine has not confirmed its copy in time; repeat the request"}
		}
		return state.CheckActive()
	}
}
