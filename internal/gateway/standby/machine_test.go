package standby_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/test/store/storetest"
)

var seedCount = flag.Int("seeds", 12, "the number of random histories")

func runPaired(t *testing.T, test func(s *store, active, passive *machine)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(newPairedStore(t)) })
}

func TestTakeoverHasEveryConfirmedSale(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		s.requireRefusal(passive, "the other gateway is active")
		active.kill()
		s.requireOneHistory(s.waitUntilActive())
		if _, reply := passive.call(http.MethodGet, "/v1/status", ""); !strings.Contains(reply, `"copies":1`) ||
			!strings.Contains(reply, "the standby has no current copy") {
			s.Errorf("the status is %s, expected one copy and its cause", reply)
		}
		if bytes.Contains(s.traffic.Bytes(), []byte("receipt-")) || s.traffic.Len() < 10_000 {
			s.Errorf("the %d bytes between the machines have a receipt id in plain text, or no copy", s.traffic.Len())
		}
	})
}

func TestOfflinePairContinuesAfterARestartOfBoth(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		for _, m := range s.machines {
			m.isOffline.Store(true)
			m.start(m.kill().CopyAfterPowerLoss(nil))
		}
		s.requireSales(s.waitUntilMirrored())
		active.isOffline.Store(false)
		passive.isOffline.Store(false)
		s.requireOneHistory(s.waitUntilMirrored())
	})
}

func TestOfflineMachineWaitsWithoutItsPeerAndSaysWhy(t *testing.T) {
	for _, isActiveLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isActiveLost=", isActiveLost), func(t *testing.T) {
			runPaired(t, func(s *store, survivor, lost *machine) {
				if isActiveLost {
					survivor, lost = lost, survivor
				}
				survivor.isOffline.Store(true)
				lost.kill()
				time.Sleep(recoveryTimeout)
				s.requireRefusal(survivor, "or the aggregators (the WAN is down)")
				for _, request := range []string{"GET /v1/catalog", "POST /v1/transactions?lane=a"} {
					method, target, _ := strings.Cut(request, " ")
					if status, reply := survivor.call(method, target, ""); status != http.StatusOK {
						s.Errorf("%s gets %d %s from a gateway that waits", request, status, reply)
					}
				}
				s.advanceClock(30 * time.Hour) // A downtime closes no day.
				survivor.isOffline.Store(false)
				s.requireOneHistory(s.waitUntilActive())
				if s.central.State.Summary.OverdueDays == nil {
					s.Error("the wait has not extended the late window")
				}
			})
		})
	}
}

func TestFullOrSlowStandbyDiskCostsOnlyTheSecondCopy(t *testing.T) {
	for name, setFault := range map[string]func(m *machine, isOn bool){
		"no space left": func(m *machine, isOn bool) {
			m.process.Load().disk.SetFreeSpace(map[bool]int{false: 1 << 30}[isOn])
		},
		"check its disk": func(m *machine, isOn bool) {
			m.syncDelay.Store(map[bool]int64{true: int64(time.Second)}[isOn])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPaired(t, func(s *store, active, passive *machine) {
				setFault(passive, true)
				hasWarned := false
				for range 100 {
					s.requireSales(active)
					_, status := active.call(http.MethodGet, "/v1/status", "")
					hasWarned = hasWarned || strings.Contains(status, name)
					time.Sleep(time.Second)
				}
				if !hasWarned || s.central.PromisedEpoch > 5 {
					s.Errorf("hasWarned is %t, and the epoch %d", hasWarned, s.central.PromisedEpoch)
				}
				setFault(passive, false)
				s.waitUntilMirrored().kill()
				s.requireOneHistory(s.waitUntilActive())
			})
		})
	}
}

func TestFullDiskHandsOverToTheStandby(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		active.process.Load().disk.SetFreeSpace(0)
		s.advanceClock(2 * time.Hour) // The release needs space, unlike a sale.
		time.Sleep(takeoverTimeout)
		s.requireOneHistory(passive)
	})
}

func TestStandbyTakesOverFromAHungDisk(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		active.isDiskHung.Store(true)
		active.isOffline.Store(true) // The uplink waits for the disk too.
		time.Sleep(recoveryTimeout)
		s.requireRefusal(active, "standby")
		s.requireOneHistory(passive)
	})
}

func TestMachineRefusesItselfAsPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.hasLoopbackPeer = true
		s.machines[0].start(nil)
		time.Sleep(takeoverTimeout)
		err := s.machines[0].process.Load().exitError.Load()
		if err == nil || !strings.Contains(fmt.Sprint(*err), "--peer is this gateway's own address") {
			t.Error("Run has not returned the error about --peer")
		}
	})
}

func TestDamagedDirectoryTakesItsPeersCopy(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		passiveFiles, files := passive.kill().CopyAfterPowerLoss(nil), active.kill().CopyFiles()
		for name, content := range files {
			if offset := bytes.Index(content, []byte("receipt-40")); offset >= 0 && strings.HasPrefix(name, "log") {
				content[offset] ^= 1
			}
		}
		active.start(files)
		passive.start(passiveFiles)
		if s.waitUntilMirrored() != passive {
			s.Fatal("the machine with the damaged log is active")
		}
		s.requireOneHistory(passive)
	})
}

func TestExcludedStandbyWaitsForTheReplaceTimeout(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		s.isPartitioned.Store(true)
		s.requireSales(active)
		for range 3 { // Each version shows that the active gateway is alive.
			time.Sleep(replaceTimeout / 2)
			s.advanceClock(time.Hour)
			s.requireSales(active)
			s.requireRefusal(passive, "standby")
		}
		time.Sleep(takeoverTimeout)
		active.kill()
		time.Sleep(replaceTimeout - time.Minute)
		s.requireRefusal(passive, "standby")
		if s.adoptionCount > 0 {
			s.Error("the standby has adopted the central state before --replace-timeout")
		}
		s.waitUntilState(replaceTimeout, func(state standby.State) bool { return state.Role == standby.Active })
		s.requireSales(passive)
		if s.adoptionCount == 0 {
			s.Error("the excluded standby continues from its own directory")
		}
	})
}

// The returning process pairs before it learns of its exclusion, whose author no longer has the newest version either.
func TestExcludedProcessRecoversAfterItsPeerHasLostItsDisk(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		s.allowsFencedDays.Store(true)
		s.isPartitioned.Store(true)
		active.isOffline.Store(true)
		time.Sleep(recoveryTimeout)
		s.requireSales(passive)
		passive.kill()
		passive.start(nil)
		s.isPartitioned.Store(false)
		s.waitUntilMirrored()
		active.isOffline.Store(false)
		s.advanceClock(time.Hour)
		time.Sleep(recoveryTimeout)
		state := s.waitUntilMirrored().process.Load().GetState()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		summary := s.central.State.Summary
		if state.IsFenced || summary.GetReleasedThrough() < s.now.Add(-time.Hour).Unix() ||
			!slices.ContainsFunc(summary.Gaps, func(gap *wire.Gap) bool { return gap.Reason == wire.Gap_GATEWAY_REPLACED }) {
			s.Errorf("the state is %+v and the summary %v; expected no fence, a release and the loss's gap", state, summary)
		}
	})
}

func TestMachineWithAnotherKeyGetsNoCopy(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		passive.kill()
		passive.key = strings.Repeat("x", standby.MinKeyBytes)
		passive.start(nil)
		time.Sleep(recoveryTimeout)
		s.requireOneHistory(active)
		if _, status := active.call(http.MethodGet, "/v1/status", ""); !strings.Contains(status, "another --key-file") {
			s.Errorf("the status is %s, expected the cause", status)
		}
		for name, content := range passive.kill().CopyFiles() {
			if bytes.Contains(content, []byte("receipt-")) {
				s.Errorf("the machine has sales in the file %s", name)
			}
		}
	})
}

// The single gateway is offline, so its epoch does not show that it has run.
func TestDirectoryThatHasRunWithoutItsPeerIsTheLaterOne(t *testing.T) {
	runPaired(t, func(s *store, active, passive *machine) {
		activeFiles, disk := active.kill().CopyFiles(), memfs.New(passive.kill().CopyFiles())
		s.requireNoError(standby.PrepareSingle(disk, gateway.IsLocalFile))
		active.start(activeFiles)
		passive.start(disk.CopyFiles())
		if s.waitUntilMirrored() != passive {
			s.Error("the directory of the single gateway has been replaced")
		}
	})
}

func TestRandomFaultsLoseNoConfirmedSale(t *testing.T) {
	for _, seed := range storetest.ListSeeds(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runPaired(t, func(s *store, _, _ *machine) { s.runRandomFaults(rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// runRandomFaults lets tills post to both machines throughout. Only the loss of a disk waits for two copies.
func (s *store) runRandomFaults(random *rand.Rand) {
	ctx, stopTills := context.WithCancel(s.Context())
	var tills sync.WaitGroup
	for _, m := range s.machines {
		tills.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(430 * time.Millisecond) {
				s.postSales(m, 3)
			}
		})
	}
	sleep := func() { // Short times fall within a copy or an exclusion.
		time.Sleep(time.Duration(random.Int64N(int64(3*takeoverTimeout))) >> (3 * random.IntN(3)))
	}
	var snapshots [2]map[string][]byte
	for range 25 {
		m := s.machines[random.IntN(2)]
		kind := random.IntN(9)
		s.Logf("%v: fault %d of machine %d", time.Now().Format("04:05.000"), kind, m.index)
		switch kind {
		case 0:
			s.isPartitioned.Store(!s.isPartitioned.Load())
		case 1:
			m.isOffline.Store(!m.isOffline.Load())
		case 2, 3:
			disk := m.kill()
			sleep()
			m.start(disk.CopyAfterPowerLoss(random))
		case 4:
			snapshots[m.index] = m.kill().CopyFiles()
			m.start(snapshots[m.index])
		case 5, 6:
			s.isPartitioned.Store(false)
			s.waitUntilMirrored()
			m.kill()
			sleep()
			m.start(map[int]map[string][]byte{6: snapshots[m.index]}[kind])
			s.waitUntilMirrored()
		default:
			s.advanceClock(time.Hour)
		}
		sleep()
	}
	stopTills()
	tills.Wait()
	s.isPartitioned.Store(false)
	for _, m := range s.machines {
		m.isOffline.Store(false)
	}
	time.Sleep(recoveryTimeout)
	s.requireOneHistory(s.waitUntilMirrored())
}
