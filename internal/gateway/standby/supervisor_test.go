package standby

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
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

func TestStandbyTakesOverFromAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHung atomic.Bool
		monitor := &vfs.Monitor{}
		directory := monitor.WrapDirectory(hungDirectory{isHung: &isHung, done: t.Context().Done()})
		start := func(context.Context, time.Time) (*Service, error) {
			readState := func() State { return State{Epoch: 2, IsFailing: directory.Sync() != nil} }
			return &Service{ReadState: readState, Stop: directory.Sync}, nil
		}
		startHealthy := func(context.Context, time.Time) (*Service, error) {
			return &Service{ReadState: func() State { return State{} }, Stop: func() error { return nil }}, nil
		}
		members := []*Member{NewMember(2, time.Time{}, start), NewMember(1, time.Time{}, startHealthy)}
		members[0].IsDiskHung = func() bool { return monitor.GetLongestWait() > time.Minute }
		for index, member := range members {
			fetchPeer := func(ctx context.Context) (*State, error) { return new(members[1-index].GetState()), ctx.Err() }
			go func() { _ = Supervisor{member, fetchPeer, time.Minute, slog.New(slog.DiscardHandler)}.Run(t.Context()) }()
		}
		for _, expected := range []Role{Standby, Active} {
			time.Sleep(5 * time.Minute)
			if role := members[1].GetState().Role; role != expected {
				t.Fatalf("isHung=%t: the peer's role is %s, expected %s", isHung.Load(), role, expected)
			}
			isHung.Store(true)
		}
	})
}

// hungDirectory blocks in Sync, while isHung is set, until done is closed.
type hungDirectory struct {
	vfs.Directory
	isHung *atomic.Bool
	done   <-chan struct{}
}

func (d hungDirectory) Sync() error {
	if d.isHung.Load() {
		<-d.done
	}
	return nil
}

// The first gateway fails a batch while it stops, and its next process knows nothing of that.
func TestFailedDaysOutlastTheProcessThatFailed(t *testing.T) {
	var isStopped atomic.Bool
	var receivedDays map[cell.Day]int
	expected, readState := map[cell.Day]int{20_000: 2, 20_001: 1}, func() State { return State{} }
	failing := NewMember(2, time.Time{}, func(context.Context, time.Time) (*Service, error) {
		listDays := func(map[cell.Day]int) map[cell.Day]int {
			return map[bool]map[cell.Day]int{true: expected}[isStopped.Load()]
		}
		stop := func() error { isStopped.Store(true); return nil }
		return &Service{ReadState: readState, ShareFailedDays: listDays, Stop: stop}, nil
	})
	successor := NewMember(1, time.Time{}, func(context.Context, time.Time) (*Service, error) {
		receiveDays := func(known map[cell.Day]int) map[cell.Day]int { receivedDays = known; return nil }
		return &Service{ReadState: readState, ShareFailedDays: receiveDays}, nil
	})
	err := errors.Join(failing.SetRole(t.Context(), Active), failing.SetRole(t.Context(), Standby))
	for _, polled := range []*State{new(failing.GetState()), nil, {FailedDays: map[cell.Day]int{20_000: 1}}} {
		successor.observePeer(polled)
	}
	err = errors.Join(err, successor.SetRole(t.Context(), Active))
	if err != nil || !maps.Equal(receivedDays, expected) {
		t.Errorf("the successor has %v with error %v, expected %v", receivedDays, err, expected)
	}
}

func TestStateWithManyFailedDaysFitsInAReply(t *testing.T) {
	now, days := time.Now(), map[cell.Day]int{}
	for day := range cell.Day(1000) {
		days[20_000+day] = 1
	}
	member := NewMember(math.MaxUint64, now, nil)
	member.observePeer(&State{FailedDays: days})
	state := member.GetState()
	state.ActiveUntil, state.ActiveSince, state.EarlierActiveUntil = now, now, now
	if encoded, err := json.Marshal(state); err != nil || len(encoded) > maxReplyBytes || state.FailedDays[20_999] != 1 {
		t.Errorf("the state has %d bytes with error %v, expected the last day within %d", len(encoded), err, maxReplyBytes)
	}
}
