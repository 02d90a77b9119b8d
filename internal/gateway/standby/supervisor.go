package standby

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

const (
	pollsPerTimeout = 8
	maxPollInterval = time.Second
)

// Supervisor runs the election for one gateway.
type Supervisor struct {
	Member    *Member
	FetchPeer func(context.Context) (*State, error)
	Timeout   time.Duration
	Logger    *slog.Logger
}

// Run polls the peer and sets the member's role, until ctx ends or that fails.
func (s Supervisor) Run(ctx context.Context) error {
	election, lastPollTime, wasReachable := Election{Timeout: s.Timeout}, time.Now(), true
	for {
		pollContext, cancel := context.WithTimeout(ctx, s.Timeout/2)
		peer, err := s.FetchPeer(pollContext)
		cancel()
		if ctx.Err() != nil {
			return nil
		}
		own := s.Member.GetState()
		if err == nil && peer.ProcessID == own.ProcessID {
			return errors.New("--peer is this gateway's own address; expected that of the store's other gateway")
		}
		if err != nil && wasReachable {
			s.Logger.Warn("the other gateway does not answer", "error", err)
		}
		if err == nil {
			_ = s.Member.SetManualClock(peer.Time) // Only a standby with a manual clock needs it.
		}
		s.Member.observePeer(peer)
		if role := election.DecideRole(own, peer, time.Since(lastPollTime)); role != own.Role {
			s.Logger.Info("changing role", "role", role, "fenced", own.IsFenced, "peer_answers", err == nil)
			if err := s.Member.SetRole(ctx, role); err != nil {
				return err
			}
		}
		lastPollTime, wasReachable = time.Now(), err == nil
		select {
		case <-ctx.Done():
		case <-time.After(min(s.Timeout/pollsPerTimeout, maxPollInterval)):
		}
	}
}
