package demo

import (
	"context"
	"errors"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// startPair gives the store two relays and a standby gateway.
func (s *Store) startPair(ctx context.Context, cluster *localcluster.Cluster) (err error) {
	s.pair, err = cluster.AddPair(s.Gateway, false)
	if err != nil {
		return err
	}
	for _, machine := range s.pair.Machines {
		// The loopback network has no partition, and a busy host must not look like a failure.
		machine.Relay.ExtraArguments = []string{"--trust-peer-silence"}
		machine.Gateway.ExtraArguments = append(machine.Gateway.ExtraArguments, "--takeover-timeout", "3s")
	}
	return s.pair.Start(ctx)
}

func (s *Store) setClock(ctx context.Context, instant time.Time) error {
	if s.pair == nil {
		_, err := s.Gateway.SetClock(ctx, instant)
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	active, err := s.pair.SetClock(ctx, instant)
	if err == nil {
		s.Gateway = active.Gateway
	}
	return err
}

// replayFailover destroys the active machine of the store that has two, and replaces it with an empty one.
func (s *session) replayFailover(ctx context.Context) error {
	store := s.Stores[len(s.Stores)-1]
	if store.pair == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	if err := store.pair.WaitUntilReplicated(ctx); err != nil {
		return err
	}
	lost, err := store.pair.FindActive(ctx)
	if err != nil {
		return err
	}
	s.printProgress("Failover: store %s loses the disk of its active gateway and of one relay", store.ID)
	if err := errors.Join(lost.Relay.Wipe(), lost.Gateway.Wipe()); err != nil {
		return err
	}
	if _, err := store.pair.FindActive(ctx); err != nil {
		return err
	}
	s.printProgress("  Its standby has taken over; an empty machine now regains the second copy")
	if err := lost.Start(ctx); err != nil {
		return err
	}
	return store.setClock(ctx, s.Now)
}
