package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/gateway/relay/lease"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

var seedCount = flag.Uint64("seed-count", 10, "number of random histories")

// machine runs a relay on a simulated disk and network, in the virtual time of a synctest bubble.
type machine struct {
	t      *testing.T
	config Config
	disk   *memfs.Directory
	relay  atomic.Pointer[Relay]
	stop   func()
	// isUnreachable makes the peer's requests to this machine time out.
	isUnreachable atomic.Bool
	// isRefusing is a firewall that refuses them.
	isRefusing atomic.Bool
	// isVersion1 removes the version from its replies.
	isVersion1 atomic.Bool
	sales      []sale
	// A change of creationTime makes the next disk a file-level copy.
	creationTime int64
}

type sale struct {
	line      string
	time      time.Time
	copyCount int
}

// Call serves a push of the peer.
func (m *machine) Call(ctx context.Context, _, _ string, request, response any) error {
	time.Sleep(time.Millisecond)
	defer time.Sleep(time.Millisecond)
	for m.isUnreachable.Load() && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	relay := m.relay.Load()
	if ctx.Err() != nil {
		return ctx.Err()
	} else if relay == nil || m.isRefusing.Load() {
		return syscall.ECONNREFUSED
	}
	reply, err := relay.ReceivePush(request.([]byte))
	body, _ := json.Marshal(reply)
	if m.isVersion1.Load() {
		body = bytes.Replace(body, []byte(`"version":2,`), nil, 1)
	}
	return errors.Join(err, json.Unmarshal(body, response))
}

func (m *machine) startRelay(files map[string][]byte) {
	m.disk = memfs.New(files)
	m.disk.SetCreationTime(m.creationTime + 1)
	m.config.Outbox.Directory = m.disk
	relay, err := Open(m.config)
	if err != nil {
		m.t.Fatal(err)
	}
	m.runRelay(relay)
}

func (m *machine) runRelay(relay *Relay) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- relay.Run(ctx, func(context.Context) error { m.relay.Store(relay); return nil }) }()
	m.stop = func() {
		cancel()
		if err := <-result; err != nil {
			m.t.Error(err)
		}
	}
	synctest.Wait()
}

// cutPower returns what the disk keeps.
func (m *machine) cutPower() map[string][]byte {
	m.config.BootID += "+"
	return m.killRelay()
}

// killRelay is cutPower without a reboot.
func (m *machine) killRelay() map[string][]byte {
	synctest.Wait()
	files := m.disk.CopyAfterPowerLoss(nil)
	if m.relay.Swap(nil) != nil {
		m.stop()
	}
	m.disk = memfs.New(files)
	return files
}

func (m *machine) saveSale() int {
	line, start := fmt.Sprint(m.config.Lane, len(m.sales)), time.Now()
	reply, err := m.relay.Load().SaveBatch([]byte(line))
	if err != nil || time.Since(start) > replicationTimeout+lease.Duration+timeoutPerLine {
		m.t.Fatalf("SaveBatch returned %v after %s", err, time.Since(start))
	}
	m.sales = append(m.sales, sale{line, time.Now(), reply.CopyCount})
	return reply.CopyCount
}

func (m *machine) hasSale(s sale) bool {
	queue := m.relay.Load().outbox
	for sequence := uint64(0); sequence < queue.GetStatus().NextSequence; {
		_, entries, err := queue.Read(sequence)
		if err != nil {
			m.t.Fatal(err)
		}
		for _, entry := range entries {
			if line, _ := queue.DecryptLine(nil, entry); string(line) == s.line {
				return true
			}
		}
		sequence += uint64(len(entries))
	}
	return false
}

func (m *machine) isCovered(instant time.Time, tillsRetry bool) bool {
	coverage := m.relay.Load().outbox.GetStatus().Coverage
	contains := func(span lane.Span) bool {
		return span.Since <= instant.UnixMilli() && instant.UnixMilli() <= span.Through
	}
	return instant.After(coverage.Since) && !slices.ContainsFunc(coverage.Losses, contains) &&
		(tillsRetry || !slices.ContainsFunc(coverage.Downtimes, contains))
}

func runPair(t *testing.T, trustsPeerSilence bool, test func(t *testing.T, a, b *machine)) {
	synctest.Test(t, func(t *testing.T) {
		pair := []*machine{{t: t}, {t: t}}
		for index, m := range pair {
			m.config = Config{
				Lane: "ab"[index : index+1], Peer: pair[1-index], Outbox: outbox.Config{Key: make([]byte, 32)},
				Logger: slog.New(slog.DiscardHandler), TrustsPeerSilence: trustsPeerSilence,
				RuntimeDirectory: t.TempDir(), BootID: "boot",
			}
			m.startRelay(nil)
			defer m.cutPower()
		}
		requireTwoCopies(t, pair...)
		test(t, pair[0], pair[1])
	})
}

func requireTwoCopies(t *testing.T, pair ...*machine) {
	t.Helper()
	time.Sleep(time.Second)
	for _, m := range pair {
		if status := m.relay.Load().GetStatus(); status.CopyCount != 2 {
			t.Fatalf("the status is %+v, expected two copies", status)
		}
	}
}

// A disk is lost only while the other has been intact since both were current. Any other faults may overlap.
func TestEachConfirmedSaleSurvivesOrIsNotCovered(t *testing.T) {
	lostCount := 0
	for seed := range *seedCount {
		runPair(t, false, func(t *testing.T, a, b *machine) {
			random, pair := rand.New(rand.NewPCG(seed, 0)), []*machine{a, b}
			for range 4 {
				downAt := injectFaults(random, pair)
				requireTwoCopies(t, a, b)
				for _, m := range pair {
					for _, s := range m.sales {
						if a.hasSale(s) && b.hasSale(s) {
							continue
						}
						lostCount++
						if s.copyCount == 2 || m.isCovered(s.time, true) {
							t.Fatalf("seed %d: %+v is lost, and the status is %+v", seed, s, m.relay.Load().outbox.GetStatus())
						}
					}
				}
				for _, instant := range downAt {
					if a.isCovered(instant, false) && b.isCovered(instant, false) {
						t.Fatalf("seed %d: both lanes cover %s, when neither relay ran", seed, instant)
					}
				}
			}
		})
	}
	if lostCount == 0 {
		t.Error("no history lost a sale with one copy")
	}
}

// injectFaults heals the pair afterward, and returns times at which both relays were down.
func injectFaults(random *rand.Rand, pair []*machine) (downAt []time.Time) {
	victim := pair[random.IntN(2)]
	oldDisks := []map[string][]byte{nil, victim.disk.CopyFiles()}
	victim.saveSale() // A snapshot that the peer has never seen overtaken looks like a crash.
	victim.saveSale()
	for range 30 {
		m := pair[random.IntN(2)]
		switch action := random.IntN(6); {
		case action == 0:
			m.isUnreachable.Store(!m.isUnreachable.Load())
		case m.relay.Load() == nil && m == victim && action < 4:
			m.startRelay(oldDisks[random.IntN(2)])
		case m.relay.Load() == nil:
			m.startRelay(m.killRelay())
		case action == 1 && len(m.sales)%2 == 0:
			m.killRelay()
		case action == 1:
			m.cutPower()
		default:
			m.saveSale()
		}
		time.Sleep(time.Duration(random.ExpFloat64()*150)*time.Millisecond + time.Millisecond)
		if pair[0].relay.Load() == nil && pair[1].relay.Load() == nil {
			downAt = append(downAt, time.Now())
		}
	}
	for _, m := range pair {
		m.isUnreachable.Store(false)
		if m.relay.Load() == nil {
			m.startRelay(m.cutPower())
		}
	}
	return downAt
}

func TestWipedRelayRegainsItsCoverageOnlyOnEvidence(t *testing.T) {
	for _, test := range []struct{ isSilent, trustsPeerSilence, isCovered bool }{
		{false, false, true}, {true, false, false}, {true, true, true},
	} {
		runPair(t, test.trustsPeerSilence, func(t *testing.T, a, b *machine) {
			copyCounts := []int{a.saveSale()}
			time.Sleep(2 * time.Minute)
			a.isUnreachable.Store(test.isSilent)
			a.killRelay()
			if test.isSilent {
				a.cutPower()
			}
			copyCounts = append(copyCounts, b.saveSale())
			time.Sleep(time.Minute)
			a.startRelay(nil)
			a.isUnreachable.Store(false)
			requireTwoCopies(t, a, b)
			copyCounts = append(copyCounts, a.saveSale())
			if !slices.Equal(copyCounts, []int{2, 1, 2}) || !a.hasSale(a.sales[0]) || !a.hasSale(b.sales[0]) {
				t.Errorf("%+v: the copy counts are %v, or the wiped relay lacks a sale", test, copyCounts)
			}
			if !a.isCovered(a.sales[0].time, false) || a.isCovered(b.sales[0].time, false) != test.isCovered {
				t.Errorf("%+v: the status is %+v", test, a.relay.Load().outbox.GetStatus())
			}
		})
	}
}

func TestRollingRestartIsNoDowntime(t *testing.T) {
	runPair(t, false, func(t *testing.T, a, b *machine) {
		for _, m := range []*machine{a, b, a} {
			files := m.cutPower()
			time.Sleep(time.Second)
			m.startRelay(files)
			requireTwoCopies(t, a, b)
			if coverage := m.relay.Load().outbox.GetStatus().Coverage; coverage.Downtimes != nil || coverage.Losses != nil {
				t.Fatalf("the coverage is %+v after a restart", coverage)
			}
		}
	})
}

// A machine that boots refuses the connection attempt that began while it was silent.
func TestRefusedConnectionAfterSilenceIsWitnessedOnlyIfSilenceIsTrusted(t *testing.T) {
	for _, trustsPeerSilence := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := &replicator{config: Config{TrustsPeerSilence: trustsPeerSilence}}
			sentAt := time.Now()
			r.witness.Reset(sentAt)
			time.Sleep(2 * lease.Duration)
			r.observeFailure(sentAt, syscall.ECONNREFUSED)
			if actual := r.witness.HasEverything(time.Now()); actual != trustsPeerSilence {
				t.Errorf("HasEverything is %t; expected TrustsPeerSilence, which is %t", actual, trustsPeerSilence)
			}
		})
	}
}
