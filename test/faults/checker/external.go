package checker

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// ExternalOptions describes a new cluster that someone else starts and injects faults into.
type ExternalOptions struct {
	Seed uint64
	// BundleDirectory is the output directory of storesum init. It gives the tokens and the aggregators' addresses.
	BundleDirectory string
	// GatewayAddresses maps each store id to its gateway's HTTP address.
	GatewayAddresses map[string]string
	// ProxyAddresses maps each aggregator id to the address on which the checker listens for the gateways.
	ProxyAddresses map[string]string
	// OutputDirectory receives faults.log, and the history of a failed run.
	OutputDirectory string
	// Duration is the length of the load. The faults must end before it does.
	Duration time.Duration
	// StepInterval is the real time of one simulated trading hour.
	StepInterval time.Duration
}

// RunExternal puts load on a running cluster and checks the history. Its only faults are wrong clocks.
func RunExternal(ctx context.Context, options ExternalOptions) (*Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logFile, err := os.Create(filepath.Join(options.OutputDirectory, faultLogName))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	s, err := newSession(options.Seed, options.StepInterval, options.BundleDirectory, options.GatewayAddresses, logFile)
	if err != nil {
		return nil, err
	}
	for _, source := range s.tills {
		source.gateway.isForwarded = true
	}
	for _, aggregator := range s.catalogs[0].Aggregators {
		address := options.ProxyAddresses[aggregator.ID]
		if address == "" {
			return nil, fmt.Errorf("aggregator %s has no proxy address", aggregator.ID)
		}
		if err := s.network.startProxy(ctx, aggregator.ID, address, aggregator.SyncAddress); err != nil {
			return nil, err
		}
		s.addAggregator(ctx, aggregator.ID, aggregator.HTTPAddress)
	}
	s.startTills(ctx, clockScenarios)
	sleepFor(ctx, options.Duration)
	s.requireProgress(ctx, "")
	return s.report, s.finishRun(ctx, cancel).saveIfFailed(options.OutputDirectory, s.report)
}
