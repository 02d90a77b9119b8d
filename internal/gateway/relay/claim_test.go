package relay

// A randomized test of what real relays claim to a gateway, in the virtual time of a synctest bubble.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
)

// claimGateway has real cursors, and the true time.
type claimGateway struct {
	t                  *testing.T
	isDown, tillsRetry atomic.Bool
	// clockError, unless 0, is that of the unverified time in its replies.
	clockError atomic.Int64

	mutex         sync.Mutex
	cursors       map[string]lane.Cursor
	confirmations map[string]lane.Confirmation
}

func (g *claimGateway) Call(_ context.Context, _, path string, request, response any) error {
	if g.isDown.Load() {
		return syscall.ECONNREFUSED
	}
	target, _ := url.Parse(path)
	header, err := lane.ParseHeader(target.Query())
	if err != nil {
		g.t.Error(err)
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	cursor := g.cursors[header.Lane]
	if cursor.Accepts(header) {
		lines := strings.Fields(string(request.([]byte)))
		for index, line := range lines {
			confirmation := header.Confirmations[index]
			confirmation.Origin = ""
			// A copy can reach the gateway before its origin has learned the time.
			if first := g.confirmations[line]; first.Time == 0 {
				g.confirmations[line] = confirmation
			} else if confirmation.Time != 0 && first != confirmation {
				g.t.Errorf("line %.8s has the confirmations %+v and %+v", line, first, confirmation)
			}
		}
		cursor = cursor.Advance(header, len(lines), time.Now()).LimitClaim(time.Now())
		g.cursors[header.Lane] = cursor
	} else if !header.IsHandshake() {
		return errors.New("the cursor differs")
	}
	reply := cursor.BuildReply(header)
	reply.Time, reply.Clock, reply.CorrectionWindowDays = time.Now(), lane.SystemClock, 30
	if clockError := time.Duration(g.clockError.Load()); clockError != 0 {
		reply.Time, reply.Clock = reply.Time.Add(clockError), lane.UnverifiedClock
	}
	reply.TillsRetry = g.tillsRetry.Load()
	body, _ := json.Marshal(reply)
	return json.Unmarshal(body, response)
}

// claimStore is one or two relays with wall clocks that can step, and one till.
type claimStore struct {
	*testing.T
	gateway  *claimGateway
	machines []*machine
	offsets  [2]atomic.Int64
	// sales has each line that the till has made, whether or not a relay confirmed it.
	sales []sale
}

func runClaimStore(t *testing.T, relayCount int, tillsRetry bool, test func(*claimStore)) {
	synctest.Test(t, func(t *testing.T) {
		s := &claimStore{T: t, gateway: &claimGateway{
			t: t, cursors: map[string]lane.Cursor{}, confirmations: map[string]lane.Confirmation{},
		}}
		s.gateway.tillsRetry.Store(tillsRetry)
		for range relayCount {
			s.machines = append(s.machines, &machine{t: t})
		}
		for index, m := range s.machines {
			m.config = Config{
				Lane: "ab"[index : index+1], Gateways: []outbox.Gateway{s.gateway}, Logger: slog.New(slog.DiscardHandler),
				RuntimeDirectory: t.TempDir(), BootID: "boot",
				Outbox: outbox.Config{Key: make([]byte, 32), MaxBytes: 64 << 10, GetTime: func() time.Time {
					return time.Now().Add(time.Duration(s.offsets[index].Load()))
				}},
			}
			if relayCount == 2 {
				m.config.Peer = s.machines[1-index]
			}
			m.startRelay(nil)
			defer m.cutPower()
		}
		time.Sleep(time.Second)
		test(s)
	})
}

// makeSale offers a line of about byteCount bytes to the available relays, from the one at first on.
func (s *claimStore) makeSale(first, byteCount int) {
	time.Sleep(time.Second)
	made := sale{line: fmt.Sprintf("%d-%0*d", len(s.sales), byteCount, 0)}
	for offset := range s.machines {
		index := (first + offset) % len(s.machines)
		made.time = time.Now()
		if relay := s.machines[index].relay.Load(); relay != nil {
			if reply, err := relay.SaveBatch([]byte(made.line)); err == nil {
				made.copyCount = reply.CopyCount
				break
			}
		}
	}
	s.sales = append(s.sales, made)
	time.Sleep(time.Second)
}

// pauseRelays makes a sale while the relays at indexes make no progress.
func (s *claimStore) pauseRelays(indexes ...int) {
	synctest.Wait()
	var resumes []func()
	for _, index := range indexes {
		resumes = append(resumes, s.machines[index].pauseRelay())
	}
	time.Sleep(minPause)
	s.makeSale(0, 1)
	for _, resume := range resumes {
		resume()
	}
}

// pauseRelay ends the relay's goroutines, and returns a function that runs them again on the same state.
func (m *machine) pauseRelay() (resume func()) {
	relay := m.relay.Swap(nil)
	m.stop()
	return func() { m.runRelay(relay) }
}

func (s *claimStore) isCovered(start, end time.Time) bool {
	s.gateway.mutex.Lock()
	defer s.gateway.mutex.Unlock()
	return !slices.ContainsFunc(s.machines, func(m *machine) bool {
		return !s.gateway.cursors[m.config.Lane].Covers(start, end)
	})
}

// checkClaims returns the number of sales that the gateway lacks.
func (s *claimStore) checkClaims(label string) (missingCount int) {
	synctest.Wait()
	for _, made := range s.sales {
		s.gateway.mutex.Lock()
		confirmation, isDelivered := s.gateway.confirmations[made.line]
		s.gateway.mutex.Unlock()
		if !isDelivered {
			missingCount++
		}
		isRetried := made.copyCount == 0 && s.gateway.tillsRetry.Load()
		if !isDelivered && !isRetried && s.isCovered(made.time.Add(-time.Millisecond), made.time.Add(time.Millisecond)) {
			s.Fatalf("%s: every lane covers line %.8s of %s with %d copies, which the gateway lacks: %+v",
				label, made.line, made.time, made.copyCount, s.gateway.cursors)
		}
		windowStart := time.Unix(confirmation.Time, 0).Add(-time.Duration(confirmation.WindowDays) * 24 * time.Hour)
		isWindowShort := confirmation.WindowDays != 0 && made.time.Sub(windowStart) < 30*24*time.Hour-2*time.Minute
		if confirmation.Time != 0 && (confirmation.Time < made.time.Unix()-1 || isWindowShort) {
			s.Fatalf("%s: line %.8s of %s has the confirmation %+v", label, made.line, made.time, confirmation)
		}
	}
	return missingCount
}

// loseOnlyCopy isolates the relay at index, lets it confirm a sale, and restarts it on an older disk.
func (s *claimStore) loseOnlyCopy(random *rand.Rand, index int) {
	victim, wasDown := s.machines[index], s.gateway.isDown.Swap(true)
	for _, m := range s.machines {
		m.isRefusing.Store(true)
	}
	files := victim.disk.CopyFiles()
	s.makeSale(index, 1)
	victim.killRelay()
	switch random.IntN(3) {
	case 0: // A snapshot, within the boot.
	case 1:
		files = nil
		victim.cutPower()
	case 2: // A backup, after a reboot.
		victim.cutPower()
		victim.creationTime++
	}
	time.Sleep(3 * time.Second)
	s.stepClock(random, index)
	victim.startRelay(files)
	for _, m := range s.machines {
		m.isRefusing.Store(false)
	}
	time.Sleep(time.Second)
	s.gateway.isDown.Store(wasDown)
}

func (s *claimStore) stepClock(random *rand.Rand, index int) {
	s.offsets[index].Store(int64([]time.Duration{0, 0, -48 * time.Hour, -time.Minute, 48 * time.Hour}[random.IntN(5)]))
}

func (s *claimStore) injectFault(random *rand.Rand) {
	index := random.IntN(len(s.machines))
	switch random.IntN(7) {
	case 0:
		s.gateway.isDown.Store(!s.gateway.isDown.Load())
	case 1:
		s.stepClock(random, index)
	case 2:
		s.pauseRelays(random.Perm(len(s.machines))[:index+1]...)
	case 3:
		s.loseOnlyCopy(random, index)
	case 4: // The outboxes fill while the gateway is down.
		for range 5 {
			s.makeSale(index, 20_000)
		}
	default:
		stopped := s.machines[:index+1]
		for _, m := range stopped {
			m.cutPower()
		}
		s.makeSale(0, 1)
		s.stepClock(random, index)
		for _, m := range stopped {
			m.startRelay(m.killRelay())
		}
	}
}

func TestNoClaimCoversARefusedOrLostLine(t *testing.T) {
	missingCount := 0
	for seed := range 12 * *seedCount {
		runClaimStore(t, 1+int(seed%2), seed%4 >= 2, func(s *claimStore) {
			random := rand.New(rand.NewPCG(seed, 0))
			for step := range 1 + random.IntN(6) {
				if seed >= 8**seedCount {
					s.gateway.clockError.Store(int64([]time.Duration{0, -30 * time.Hour, 72 * time.Hour}[random.IntN(3)]))
				}
				s.injectFault(random)
				s.makeSale(random.IntN(2), 1)
				s.checkClaims(fmt.Sprintf("seed %d, step %d", seed, step))
			}
			s.gateway.isDown.Store(false)
			s.gateway.clockError.Store(0)
			if seed%3 == 0 {
				time.Sleep(15 * time.Second)
				s.rebootOnSnapshot(random.IntN(len(s.machines)), func(setPeerCut func(bool)) {
					s.gateway.isDown.Store(random.IntN(2) == 0)
					setPeerCut(random.IntN(2) == 0)
					time.Sleep(time.Second)
				})
			}
			time.Sleep(15 * time.Second)
			start := time.Now()
			time.Sleep(15 * time.Second)
			missingCount += s.checkClaims(fmt.Sprintf("seed %d", seed))
			// The deletion of a line that a fast clock has dated ahead uncovers up to a day.
			hasDeleted := slices.ContainsFunc(s.machines, func(m *machine) bool {
				return m.relay.Load().outbox.GetStatus().FirstSequence > 0
			})
			if !hasDeleted && !s.isCovered(start, start.Add(time.Second)) {
				s.Fatalf("seed %d: the lanes do not cover %s, after the faults: %+v", seed, start, s.gateway.cursors)
			}
		})
	}
	if missingCount == 0 {
		t.Error("no history refused or lost a line")
	}
}

func TestFaultsOfOneRelayOrOfItsClockFlagNothing(t *testing.T) {
	runClaimStore(t, 2, false, func(s *claimStore) {
		start := time.Now()
		for index, m := range s.machines {
			s.pauseRelays(index)
			for _, offset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
				s.offsets[index].Store(int64(offset))
				s.makeSale(index, 1)
				m.startRelay(m.killRelay())
				time.Sleep(15 * time.Second)
			}
		}
		end := time.Now()
		time.Sleep(15 * time.Second)
		if s.checkClaims("") > 0 || !s.isCovered(start, end) {
			s.Errorf("the cursors are %+v, expected to cover %s to %s", s.gateway.cursors, start, end)
		}
	})
}

func TestRestartsInTurnDuringAPartitionFlagNothing(t *testing.T) {
	runClaimStore(t, 2, false, func(s *claimStore) {
		start := time.Now()
		for _, m := range s.machines {
			m.isRefusing.Store(true)
		}
		for _, m := range s.machines {
			m.startRelay(m.killRelay())
			time.Sleep(3 * time.Minute)
		}
		for _, m := range s.machines {
			m.isRefusing.Store(false)
		}
		end := time.Now()
		time.Sleep(30 * time.Second)
		if !s.isCovered(start, end) {
			s.Errorf("the cursors are %+v, expected to cover %s to %s", s.gateway.cursors, start, end)
		}
	})
}
