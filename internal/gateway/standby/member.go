package standby

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

// maxFailedDayCount keeps a State within maxReplyBytes.
const maxFailedDayCount = 200

// Service is an active gateway.
type Service struct {
	Handler http.Handler
	// ReadState sets Epoch, IsFenced, IsFailing and Time. It may wait for a long release.
	ReadState func() State
	// ShareFailedDays takes State.FailedDays, and returns the service's own. It may be nil, and must work after Stop.
	ShareFailedDays func(map[cell.Day]int) map[cell.Day]int
	Stop            func() error
}

// Member is one process's gateway in either role. Only one goroutine may call SetRole.
type Member struct {
	// StandbyHandler serves the requests while no service runs. It must be set before the first.
	StandbyHandler http.Handler
	// IsDiskHung may be nil, and must not block. It counts in either role, since a service cannot stop on a hung disk.
	IsDiskHung func() bool
	start      func(ctx context.Context, manualTime time.Time) (*Service, error)

	mutex        sync.Mutex
	service      *Service
	state        State
	peer         State
	isRefreshing bool
	// isActivated is set from before a service starts until it stops.
	isActivated bool
}

// NewMember returns a standby. epoch is that of its disk, and manualTime is zero for the system clock.
func NewMember(epoch uint64, manualTime time.Time, start func(context.Context, time.Time) (*Service, error)) *Member {
	return &Member{start: start, state: State{Role: Standby, Epoch: epoch, ProcessID: rand.Text(), Time: manualTime}}
}

func (m *Member) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	handler := m.StandbyHandler
	if m.service != nil {
		handler = m.service.Handler
	}
	m.mutex.Unlock()
	handler.ServeHTTP(writer, request)
}

// GetState returns the state as of about the previous call. It never waits for the service, since the peer would take a
// long release for silence.
func (m *Member) GetState() State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.service != nil && !m.isRefreshing {
		m.isRefreshing = true
		go m.refreshState(m.service)
	}
	state := m.state
	state.IsFailing = state.IsFailing || m.IsDiskHung != nil && m.IsDiskHung()
	return state
}

func (m *Member) refreshState(service *Service) {
	current := service.ReadState()
	m.shareFailedDays(service) // A peer that sees IsFailing gets the days of the failures so far.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRefreshing = false
	if m.service == service {
		m.state.Epoch, m.state.IsFenced, m.state.IsFailing = current.Epoch, current.IsFenced, current.IsFailing
		m.state.ActiveUntil = current.Time
		m.advanceManualClock(current.Time)
	}
}

func (m *Member) shareFailedDays(service *Service) {
	if service.ShareFailedDays == nil {
		return
	}
	m.mutex.Lock()
	known := m.state.FailedDays
	m.mutex.Unlock()
	own := service.ShareFailedDays(known)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.joinFailedDays(own)
}

// joinFailedDays keeps the greater value of each day, so neither a restart nor a late poll loses one. It needs m.mutex.
func (m *Member) joinFailedDays(added map[cell.Day]int) {
	joined := map[cell.Day]int{}
	maps.Copy(joined, m.state.FailedDays)
	for day, value := range added {
		joined[day] = max(joined[day], value)
	}
	for _, day := range slices.Sorted(maps.Keys(joined))[:max(len(joined)-maxFailedDayCount, 0)] {
		delete(joined, day)
	}
	m.state.FailedDays = joined
}

// SetActiveUntil sets State.ActiveUntil of a new member from its disk.
func (m *Member) SetActiveUntil(instant time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.ActiveUntil = instant
}

// GetPeerState returns the peer's State at the last poll, or the zero value if that failed.
func (m *Member) GetPeerState() State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peer
}

// observePeer takes the result of a poll, which is nil if it failed.
func (m *Member) observePeer(peer *State) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.peer = State{}
	if peer != nil {
		m.peer = *peer
		m.joinFailedDays(peer.FailedDays)
	}
}

// SetRole starts or stops the service.
func (m *Member) SetRole(ctx context.Context, role Role) (err error) {
	if m.GetState().Role == role {
		return nil
	}
	m.mutex.Lock()
	manualTime := m.state.Time
	if role == Active && !m.state.ActiveUntil.IsZero() {
		m.state.ActiveSince, m.state.EarlierActiveUntil = cmp.Or(manualTime, time.Now().Round(0)), m.state.ActiveUntil
	}
	m.isActivated = role == Active
	m.mutex.Unlock()
	previous, next := m.service, (*Service)(nil)
	if role == Active {
		next, err = m.start(ctx, manualTime)
		if err != nil {
			return err
		}
	}
	m.mutex.Lock()
	m.service, m.state.Role, m.state.IsFenced, m.state.IsFailing = next, role, false, false
	m.mutex.Unlock()
	if previous != nil {
		defer m.shareFailedDays(previous)
		return previous.Stop()
	}
	m.refreshState(next)
	return nil
}

// SetManualClock advances the time at which the next service starts.
func (m *Member) SetManualClock(now time.Time) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.state.Time.IsZero() {
		return refusal.New(refusal.Conflict, "the gateway was started without --manual-clock")
	}
	if m.isActivated {
		return refusal.New(refusal.Unavailable, "the gateway is taking over with an earlier time; repeat the request")
	}
	m.advanceManualClock(now)
	return nil
}

// advanceManualClock needs m.mutex.
func (m *Member) advanceManualClock(now time.Time) {
	if !m.state.Time.IsZero() && now.After(m.state.Time) {
		m.state.Time = now
	}
}
