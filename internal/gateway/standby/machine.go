// Package standby runs one of a store's two gateway machines. The active one mirrors its data directory to the other,
// so a takeover is a restart. Package pairing has the rules; this one has their disk, network and timeouts. No timeout
// decides what is confirmed. See docs/integrators/lanes.md and journal/decisions/gateway-mirror.md.
package standby

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/pairing"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/vfs/mirror"
)

// Config holds the parameters of NewMachine.
type Config struct {
	Directory vfs.Directory
	// IsLocalFile selects the files of Directory that are not mirrored.
	IsLocalFile func(name string) bool
	Transport   *Transport
	// TakeoverTimeout is how long the peer must be silent before a standby claims the store.
	TakeoverTimeout time.Duration
	// ReplaceTimeout is how long the aggregators must get no version before a machine without a current copy takes over.
	ReplaceTimeout time.Duration
	// ManualTime is zero for the system clock.
	ManualTime time.Time
	// ReadEpoch returns the last epoch of the gateway's files in directory, and whether it has run on them.
	ReadEpoch func(directory vfs.Directory) (epoch uint64, hasRun bool, err error)
	// StartService opens the gateway on guard.GetDirectory.
	StartService func(ctx context.Context, guard *Guard, manualTime time.Time) (*Service, error)
	// OnInstalled follows the installation of the peer's copy, and precedes its ack.
	OnInstalled func() error
	// IsDiskHung must not block.
	IsDiskHung func() bool
	Logger     *slog.Logger
}

// Service is an open gateway, which confirms only what its Guard allows.
type Service struct {
	Handler http.Handler
	// ReadHealth may wait for a long release.
	ReadHealth func() Health
	// OnChange follows each change of the guard's task or of the standby's copy, and must not block.
	OnChange func()
	Stop     func() error
}

// Health describes a Service.
type Health struct {
	// Epoch is the last one in which the gateway's directory was the store's writer.
	Epoch    uint64 `json:"epoch"`
	IsFenced bool   `json:"fenced"`
	// IsFailing is set while the gateway's disk fails.
	IsFailing bool `json:"failing"`
	// Time is zero unless the gateway has a manual clock.
	Time time.Time `json:"time,omitzero"`
	// SyncError is empty while the aggregators are connected.
	SyncError string `json:"-"`
}

// Role says whether a gateway confirms requests.
type Role string

// The roles.
const (
	Active  Role = "active"
	Standby Role = "standby"
)

// State is the reply of GET /v1/role. It has no Position, whose count would time baskets.
type State struct {
	Role Role `json:"role"`
	Health
	ProcessID string `json:"process_id,omitempty"`
	// IsMirrored means that the gateway is active, and that its standby has a current copy.
	IsMirrored bool `json:"mirrored"`
	// Reason says why a standby confirms nothing.
	Reason string `json:"reason,omitempty"`
}

// Machine is one side of a pair. It is safe for concurrent use.
type Machine struct {
	config    Config
	processID string
	// shared is the mirrored part of the directory. Only a Receiver changes it other than through source.
	shared vfs.Directory
	source *mirror.Source
	// offers has the peer's authenticated offers, and wake a signal after each change of view.
	offers chan incomingOffer
	wake   chan struct{}

	// memberMutex makes a step of member and the write of its record one step. It is held during disk writes, and never
	// during a call of the gateway. It guards the fields below, and is taken before viewMutex.
	memberMutex sync.Mutex
	member      pairing.Member
	stream      *mirror.Stream
	// foreignHead is the newest central version at the last refused grant, which has been the newest since foreignSince.
	foreignHead  crdt.Head
	foreignSince time.Time

	viewMutex sync.Mutex
	view      view
}

// view is what requests read. It never waits for a disk.
type view struct {
	member pairing.Member
	// guard is nil unless a service is starting or running, and service unless one is running.
	guard   *Guard
	service *Service
	// isSteppingDown tells a copy of the view that guard has a stepDownCause, which only a mutex's holder may read.
	isSteppingDown bool
	health         Health
	// peerError is the last failure of an offer or a stream, and stepDownCause that of the last service.
	peerError, stepDownCause error
	// changed is closed and replaced after each change.
	changed chan struct{}
}

func (v *view) canConfirm() bool {
	return v.service != nil && !v.isSteppingDown && v.member.GetConfirmation() != pairing.Never
}

// NewMachine recovers the directory, and returns a standby that does nothing until Run.
func NewMachine(config Config) (*Machine, error) {
	m := &Machine{
		config: config, processID: rand.Text(), shared: filteredDirectory{config.Directory, config.IsLocalFile},
		offers: make(chan incomingOffer), wake: make(chan struct{}, 1),
	}
	m.source = mirror.NewSource(m.shared)
	m.view = view{health: Health{Time: config.ManualTime}, changed: make(chan struct{})}
	err := m.reloadDirectory()
	if err == nil {
		m.view.health.Epoch, _, err = config.ReadEpoch(m.source)
	}
	return m, err
}

// PrepareSingle precedes each use of directory by a gateway without a peer.
func PrepareSingle(directory vfs.Directory, isLocalFile func(name string) bool) error {
	if err := mirror.Recover(filteredDirectory{directory, isLocalFile}); err != nil {
		return err
	}
	record, err := readRecord(directory)
	if errors.Is(err, fs.ErrNotExist) || record.HasRunSingle {
		return nil
	} else if err != nil {
		return err
	}
	record.HasRunSingle = true
	return writeRecord(directory, record, true)
}

// reloadDirectory follows the start of the process and the end of each incoming stream.
func (m *Machine) reloadDirectory() error {
	if err := mirror.Recover(m.shared); err != nil {
		return err
	}
	record, err := m.loadRecord()
	if err != nil {
		return err
	}
	m.memberMutex.Lock()
	defer m.memberMutex.Unlock()
	m.member.Reset(record)
	m.updateView(func(v *view) { v.member = m.member })
	return nil
}

// updateMember calls step, and syncs the record if that has changed it. After a failed write the disk may have either
// record, so the machine keeps the later position, is alone only if both say so, and leaves its phase.
func (m *Machine) updateMember(step func(member *pairing.Member)) (err error) {
	m.memberMutex.Lock()
	defer m.memberMutex.Unlock()
	previous := m.member
	step(&m.member)
	if m.member.Record != previous.Record {
		err = writeRecord(m.source, savedRecord{Record: m.member.Record}, true)
	}
	if err != nil {
		m.closeStream()
		m.member.Reset(pairing.Record{Position: m.member.Record.Position})
		err = fmt.Errorf("write the file %s: %w", recordName, err)
	}
	if m.member != previous {
		m.updateView(func(v *view) { v.member = m.member })
	}
	return err
}

// closeStream needs memberMutex.
func (m *Machine) closeStream() {
	if m.stream != nil {
		m.stream.Close()
		m.stream = nil
	}
}

func (m *Machine) getView() view {
	m.viewMutex.Lock()
	defer m.viewMutex.Unlock()
	return m.view
}

// updateView calls change, and tells everything that waits.
func (m *Machine) updateView(change func(*view)) {
	m.viewMutex.Lock()
	defer m.viewMutex.Unlock()
	v, previous, previousService := &m.view, m.view.member, m.view.service
	change(v)
	v.isSteppingDown = v.guard != nil && v.guard.stepDownCause != nil
	if v.guard != nil && v.canConfirm() == (v.guard.waitCount.Load()%2 == 1) {
		v.guard.waitCount.Add(1)
	}
	if v.service != nil && (v.member != previous || v.service != previousService) {
		v.service.OnChange()
	}
	close(v.changed)
	v.changed = make(chan struct{})
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// GetHandler returns the handler of the running service, or nil.
func (m *Machine) GetHandler() http.Handler {
	if service := m.getView().service; service != nil {
		return service.Handler
	}
	return nil
}

// GetState returns the state. Its Health can be one poll old.
func (m *Machine) GetState() State {
	v := m.getView()
	state := State{Role: Active, Health: v.health, ProcessID: m.processID}
	state.IsFailing = v.health.IsFailing || m.config.IsDiskHung()
	state.IsMirrored = v.canConfirm() && v.member.Phase == pairing.Paired
	if !v.canConfirm() {
		state.Role, state.Reason = Standby, m.describeWait(v)
	}
	return state
}

func (m *Machine) describeWait(v view) string {
	switch phase := v.member.Phase; {
	case phase == pairing.Following:
		return "the other gateway is active; send the request there"
	case phase == pairing.Copying || phase == pairing.Installing:
		return "it is copying its data directory to the other machine"
	case v.service != nil:
		return fmt.Sprintf("it needs the other machine (%v) or the aggregators (%s) to confirm anything",
			v.peerError, cmp.Or(v.health.SyncError, "a claim is in progress"))
	case v.stepDownCause != nil:
		return v.stepDownCause.Error()
	case v.peerError != nil:
		return fmt.Sprintf("it takes over once the other gateway has been silent for %v (%v)",
			m.config.TakeoverTimeout, v.peerError)
	}
	return "it awaits a copy of the other gateway's data directory"
}

// CheckActive returns a refusal that says why the gateway confirms nothing, or nil.
func (s State) CheckActive() error {
	if s.Role == Active {
		return nil
	}
	return refusal.New(refusal.Unavailable, "this gateway is a standby: %s", s.Reason)
}

// SetManualClock advances the time at which the next service starts.
func (m *Machine) SetManualClock(now time.Time) error {
	m.viewMutex.Lock()
	defer m.viewMutex.Unlock()
	if m.view.health.Time.IsZero() {
		return refusal.New(refusal.Conflict, "the gateway was started without --manual-clock")
	}
	if m.view.guard != nil {
		return refusal.New(refusal.Unavailable, "the gateway is taking over with an earlier time; repeat the request")
	}
	m.view.advanceManualClock(now)
	return nil
}

func (v *view) advanceManualClock(now time.Time) {
	if !v.health.Time.IsZero() && now.After(v.health.Time) {
		v.health.Time = now
	}
}
