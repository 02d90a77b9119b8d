package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// TestScenarios runs the scripts in testdata; -rewrite updates their results. They concern store 0, whose gateway is
// g0 and whose replicas are a, b and c. Aggregator d is a spare, and a second gateway is g3. The checks of the random
// simulation apply throughout. The scripts for invariant Q1 have five replicas, a to e.
//
// Each line of a "run" block is one step, and the block's result is the state after them.
//
//	wait DURATION          let simulated time pass
//	release GATEWAY        create a version
//	connect GATEWAY NODE   send to that aggregator only
//	clone g0               start g3 on a copy of the disk
//	kill, start ID...      stop or start processes
//	backup, restore ID...  copy a disk, or stop the process and put the copy back
//	wipe ID...             stop the process and empty its disk
//	pause NODE             suspend a process for a minute
//	cut ID ID...           lose the messages between the first and each other one
//	heal                   end all cuts
//	move NODE              start to replace a replica with d
//	declare-lost NODE      mark an aggregator as gone for good
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		catalog := getCatalogs()[3]
		if strings.HasPrefix(path, "testdata/q1-") {
			catalog = getCatalogs()[5]
		}
		w := newWorld(rand.New(rand.NewPCG(0, 1)), catalog, true)
		w.gateways[0].connectTo(w.aggregators[0])
		w.runUntil(time.Second)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			for line := range strings.Lines(data.Input) {
				words := strings.Fields(line)
				w.runCommand(words[0], words[1:])
			}
			result := w.describeStore()
			if w.failure != nil {
				data.Fatalf(t, "%v", w.failure)
			}
			return result
		})
	})
}

func (g *gateway) connectTo(target *aggregator) {
	g.closeConnection()
	g.onlyTarget = target
}

func (w *world) getGateway(id string) *gateway {
	return w.gateways[slices.IndexFunc(w.gateways, func(g *gateway) bool { return g.id == id })]
}

func (w *world) runCommand(command string, arguments []string) {
	switch command {
	case "wait":
		duration, err := time.ParseDuration(arguments[0])
		if err != nil {
			w.reportFailure("%v", err)
		}
		w.runUntil(w.now + duration)
	case "connect":
		w.getGateway(arguments[0]).connectTo(w.getAggregator(arguments[1]))
	case "cut":
		for _, id := range arguments[1:] {
			w.cutLink(arguments[0], id, time.Hour)
		}
	case "heal":
		clear(w.cutUntil)
	default:
		for _, id := range arguments {
			if strings.HasPrefix(id, "g") {
				w.runGatewayCommand(command, w.getGateway(id))
			} else {
				w.runAggregatorCommand(command, w.getAggregator(id))
			}
		}
	}
}

func (w *world) runGatewayCommand(command string, g *gateway) {
	switch command {
	case "release":
		g.disk.releaseVersion()
		g.sendNextRequest()
	case "clone":
		w.addGateway(g.store, g.disk.copyDisk()).connectTo(g.onlyTarget)
	case "kill":
		g.stopProcess()
	case "start":
		g.startProcess()
	case "backup":
		g.backup = g.disk.copyDisk()
	case "restore":
		g.stopProcess()
		g.disk = g.backup.copyDisk()
	default:
		w.reportFailure("unknown gateway command %q", command)
	}
}

func (w *world) runAggregatorCommand(command string, a *aggregator) {
	switch command {
	case "kill":
		a.process = nil
	case "start":
		a.startProcess()
	case "pause":
		a.pausedUntil = w.now + time.Minute
	case "backup":
		a.takeBackup()
	case "restore":
		a.hasLostData = true
		a.replaceDisk(a.backup)
	case "wipe":
		a.hasLostData = true
		a.replaceDisk(aggregatorImage{catalog: a.catalog})
	case "move":
		w.startMove(0, slices.Index(w.catalog.Placement.Shards[0].Replicas, a.id))
	case "declare-lost":
		w.setShard(0, w.catalog.Placement.Shards[0])
		w.catalog.GetAggregator(a.id).Lost = true
	default:
		w.reportFailure("unknown aggregator command %q", command)
	}
}

// describeStore lists the gateways and the replicas of store 0, and then queries each replica.
func (w *world) describeStore() string {
	const store chain.StoreCode = 0
	var lines []string
	for _, g := range w.gateways {
		if g.store != store || g.protocol == nil {
			continue
		}
		line := fmt.Sprintf("%s: version %d, acked %d", g.id, g.source.GetSummary().Version, g.source.GetAckedVersion())
		if g.protocol.IsFenced() {
			line += ", fenced"
		}
		lines = append(lines, line)
	}
	for _, id := range slices.Sorted(slices.Values(w.catalog.Placement.Shards[0].ListMembers())) {
		p := w.getAggregator(id).process
		if p == nil || w.now < p.pausedUntil {
			continue
		}
		lines = append(lines, p.describeReplica(store))
		index, isDone := len(lines)-1, false
		w.startQuery(p, store, func(summary *wire.Summary, err error) {
			isDone = true
			if err != nil {
				lines[index] += ", answers nothing"
			} else {
				lines[index] += fmt.Sprint(", answers ", summary.GetVersion())
			}
		})
		for !isDone && w.failure == nil {
			w.runUntil(w.events[0].time)
		}
	}
	return strings.Join(lines, "\n")
}

func (p *process) describeReplica(store chain.StoreCode) string {
	status := p.node.ListShards()[0]
	line := fmt.Sprintf("%s: holds %d", p.id, p.durable[store].GetVersion())
	if status.UnreadyCount > 0 {
		line += ", not ready"
	}
	if len(status.Excluded) > 0 {
		line += fmt.Sprint(", excludes ", status.Excluded)
	}
	if days, isListed := (*p.node.GetConflicts())[store]; isListed {
		line += fmt.Sprintf(", gap %s to %s", days.First, days.Last)
	}
	return line
}
