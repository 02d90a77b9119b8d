package standby

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPartitionRunsBothServicesAndItsEndStopsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount atomic.Int32
		var isPartitioned atomic.Bool
		start := func(context.Context, time.Time) (*Service, error) {
			runningCount.Add(1)
			stop := func() error { runningCount.Add(-1); return nil }
			return &Service{ReadState: func() State { return State{} }, Stop: stop}, nil
		}
		members := []*Member{NewMember(1, time.Time{}, start), NewMember(1, time.Time{}, start)}
		for index, member := range members {
			fetchPeer := func(context.Context) (*State, error) {
				if isPartitioned.Load() {
					return nil, errors.New("partitioned")
				}
				return new(members[1-index].GetState()), nil
			}
			go func() { _ = Supervisor{member, fetchPeer, time.Minute, slog.New(slog.DiscardHandler)}.Run(t.Context()) }()
		}
		for _, step := range []struct {
			isPartitioned bool
			duration      time.Duration
			expectedCount int32
		}{
			{false, 3 * time.Second, 1}, {true, 55 * time.Second, 1},
			{true, 10 * time.Second, 2}, {false, 3 * time.Second, 1},
		} {
			isPartitioned.Store(step.isPartitioned)
			time.Sleep(step.duration)
			if count := runningCount.Load(); count != step.expectedCount {
				t.Errorf("%d services run after %+v", count, step)
			}
		}
	})
}

func TestSupervisorRefusesItselfAsPeer(t *testing.T) {
	member := NewMember(0, time.Time{}, nil)
	fetchPeer := func(context.Context) (*State, error) { return new(member.GetState()), nil }
	if err := (Supervisor{member, fetchPeer, time.Minute, slog.New(slog.DiscardHandler)}).Run(t.Context()); err == nil {
		t.Error("Run returned nil, expected an error about --peer")
	}
}
