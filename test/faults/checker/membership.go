package checker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	roundsPerChange   = 2
	maxInterruptDelay = 700 * time.Millisecond
)

// changeMembership runs one procedure of docs/operators/aggregators.md, interrupts and resumes it, and injects faults
// meanwhile.
func (r *localRun) changeMembership(ctx context.Context) error {
	kind, arguments, joining, err := r.editChainFile()
	if err != nil {
		return err
	}
	r.recordFault(kind, arguments)
	interruptDelays := make([]time.Duration, 1+r.random.IntN(2))
	for index := range interruptDelays {
		interruptDelays[index] = r.pickDuration(maxInterruptDelay)
	}
	commandContext, cancel := context.WithTimeout(ctx, 2*progressTimeout)
	defer cancel()
	commandResult := make(chan error, 1)
	go func() { commandResult <- r.runClusterCommand(commandContext, arguments, interruptDelays) }()
	if joining != nil {
		err := localcluster.WaitUntil(commandContext, func() error {
			_, err := bundle.Load(joining.BundleDirectory)
			return err
		})
		if err != nil {
			return errors.Join(err, <-commandResult)
		}
		if err := r.startAggregator(ctx, joining); err != nil {
			return err
		}
	}
	for range roundsPerChange {
		if err := r.runRound(ctx); err != nil {
			return err
		}
	}
	if err := <-commandResult; err != nil {
		return err
	}
	if r.departing != nil {
		// A removed node that still runs must refuse or answer correctly.
		r.requireProgress(ctx, r.departing.ID)
		r.removeMember(r.departing)
	}
	r.departing, r.isDiskLost = nil, false
	return nil
}

// editChainFile prepares the next change of the cycle: add, replace, remove, replace a lost node.
func (r *localRun) editChainFile() (kind string, arguments []string, joining *localcluster.Aggregator, err error) {
	kind = []string{"add-aggregator", "replace-aggregator", "remove-aggregator", "replace-aggregator"}[r.changeCount%4]
	arguments, r.isDiskLost = []string{"cluster", kind}, r.changeCount%4 == 3
	r.changeCount++
	if kind != "add-aggregator" {
		r.departing = r.pickMember()
		arguments = append(arguments, r.departing.ID)
		isDeparting := func(entry chainfile.FileAggregator) bool { return entry.ID == r.departing.ID }
		r.cluster.Chain.Aggregators = slices.DeleteFunc(r.cluster.Chain.Aggregators, isDeparting)
	}
	if kind != "remove-aggregator" {
		entry := chainfile.FileAggregator{ID: fmt.Sprintf("new-%d", r.changeCount), Zone: r.pickJoiningZone()}
		joining, err = r.cluster.AddAggregator(entry)
		if err != nil {
			return "", nil, nil, err
		}
		arguments = append(arguments, joining.ID)
	}
	if r.isDiskLost {
		r.removeMember(r.departing)
		kind, arguments, r.departing = kind+"-lost", append(arguments, "--lost"), nil
	}
	return kind, arguments, joining, writeChainFile(r.cluster.ChainPath, r.cluster.Chain)
}

func writeChainFile(path string, file *chainfile.File) error {
	content, err := yaml.Marshal(file)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// runClusterCommand kills the command after each of interruptDelays, and then repeats it until it succeeds.
func (r *localRun) runClusterCommand(ctx context.Context, arguments []string, interruptDelays []time.Duration) error {
	arguments = append(arguments, "--chain", r.cluster.ChainPath, "--output-dir", r.cluster.BundleDirectory)
	for _, delay := range interruptDelays {
		attemptContext, cancel := context.WithTimeout(ctx, delay)
		if r.runCommand(attemptContext, arguments...) != nil && attemptContext.Err() != nil {
			r.recordFault("cluster_command_kill", arguments[1])
		}
		cancel()
	}
	return localcluster.WaitUntil(ctx, func() error { return r.runCommand(ctx, arguments...) })
}

func (r *localRun) removeMember(departing *localcluster.Aggregator) {
	departing.Kill()
	r.cancelReaders[departing.ID]()
	r.members = slices.DeleteFunc(r.members, func(member *localcluster.Aggregator) bool {
		return member == departing
	})
	r.aggregators = slices.DeleteFunc(r.aggregators, func(member *endpoint) bool { return member.id == departing.ID })
}
