package checker

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

//go:embed chain.yaml
var chainFile []byte

// DefaultStepInterval is the real time of one simulated trading hour in a local run.
const DefaultStepInterval = 100 * time.Millisecond

const (
	faultLogName        = "faults.log"
	defaultReplicaCount = 3
)

// crashPattern matches the Go runtime's report of a crash, which a later restart would otherwise hide.
var crashPattern = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// LocalOptions configures one run on a new local cluster.
type LocalOptions struct {
	// Seed fixes the workload and the sequence of faults, but not the timing of the processes.
	Seed uint64
	// Binary is the path of the storesum executable.
	Binary string
	// Directory receives the cluster's files, the injected faults in faults.log, and the history of a failed run.
	Directory string
	// FaultCount is the least number of faults to inject. The run ends earlier at a violation.
	FaultCount int
	// HasSites puts the aggregators in three distant zones, and HasSlowNodes adds a phase; see sites.go.
	HasSites, HasSlowNodes bool
	// HasRepair adds a spare, and replaces the phase of membership commands with automatic repair; see repair.go.
	HasRepair bool
	// HasPair adds a store with two relays and a standby gateway; see pair.go.
	HasPair bool
	// HasDoubts adds that store with the inputs of doubt_inputs.go, and the checks of doubts.go.
	HasDoubts bool
	// HasPages adds the dashboard's pages and moves of a store, and slows the simulated time; see pages.go.
	HasPages bool
	// ReplicaCount is the replication factor, by default 3. AggregatorCount is at least that, and excludes the spare.
	ReplicaCount, AggregatorCount int
}

// localRun is a session on processes that the checker starts and injects faults into.
type localRun struct {
	*session
	options      LocalOptions
	cluster      *localcluster.Cluster
	random       *rand.Rand
	reservations []io.Closer
	gateways     []*localcluster.Gateway // Aligned with tills.
	copies       [copyCount]directoryCopy
	// oldSums has an earlier content of each file of sums, by file name.
	oldSums sync.Map
	// members are the running aggregators. departing, if set, is the one that a membership change removes.
	members   []*localcluster.Aggregator
	departing *localcluster.Aggregator
	zones     map[string]string // By aggregator id.
	// isDiskLost is set while an aggregator that lost its disk is being replaced.
	isDiskLost  bool
	roundCount  int
	changeCount int
	editCount   int
}

// RunLocal starts a cluster, injects faults under load and checks the history. An error is a failure of the set-up.
func RunLocal(ctx context.Context, options LocalOptions) (*Report, error) {
	_, report, err := recordLocalHistory(ctx, options)
	return report, err
}

func recordLocalHistory(ctx context.Context, options LocalOptions) (*History, *Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clusterOptions := localcluster.Options{
		Binary: options.Binary, Directory: options.Directory, ManualClock: initialClock,
	}
	if err := yaml.Unmarshal(chainFile, &clusterOptions.Chain); err != nil {
		return nil, nil, err
	}
	options.ReplicaCount = cmp.Or(options.ReplicaCount, defaultReplicaCount)
	clusterOptions.Chain.ReplicationFactor = options.ReplicaCount
	aggregatorCount := max(options.AggregatorCount, options.ReplicaCount)
	clusterOptions.Chain.Aggregators = listAggregators(aggregatorCount, options.HasSites)
	if options.HasPages {
		enablePages(clusterOptions.Chain)
	}
	if options.HasRepair {
		enableRepair(clusterOptions.Chain)
	}
	options.HasPair = options.HasPair || options.HasDoubts
	if options.HasPair {
		addPairedStore(clusterOptions.Chain, options.HasDoubts)
	}
	cluster, err := localcluster.New(ctx, clusterOptions)
	if err != nil {
		return nil, nil, err
	}
	defer cluster.Close()
	logFile, err := os.Create(filepath.Join(options.Directory, faultLogName))
	if err != nil {
		return nil, nil, err
	}
	defer logFile.Close()
	run := &localRun{
		options: options, cluster: cluster, random: rand.New(rand.NewPCG(options.Seed, 1<<32)),
		gateways: slices.Clone(cluster.Gateways), zones: map[string]string{},
	}
	defer func() {
		for _, reservation := range run.reservations {
			reservation.Close()
		}
	}()
	if err := run.startCluster(ctx, logFile); err != nil {
		return nil, nil, err
	}
	if err := run.injectFaults(ctx); err != nil {
		run.faultLog.Println("the faults end early:", err)
		run.report.addViolation(checkProgress, "%v", err)
	}
	history := run.finishRun(ctx, cancel)
	return history, run.report, errors.Join(run.checkLogs(), history.saveIfFailed(options.Directory, run.report))
}

// addLocalSuffix keeps the till a local caller on each of the store's disks.
func addLocalSuffix(gateway *localcluster.Gateway) error {
	localToken := []byte(gateway.AdminToken + ".local-" + strings.Repeat("A", 26))
	return os.WriteFile(filepath.Join(gateway.BundleDirectory, bundle.AdminTokenFile), localToken, 0o600)
}

func (r *localRun) startCluster(ctx context.Context, faultLog io.Writer) (err error) {
	gatewayAddresses := map[string]string{}
	for _, gateway := range r.cluster.Gateways {
		gatewayAddresses[gateway.ID] = gateway.HTTPAddress
		if err := addLocalSuffix(gateway); err != nil {
			return err
		}
	}
	r.session, err = newSession(
		r.options.Seed, DefaultStepInterval, r.cluster.BundleDirectory, gatewayAddresses, faultLog)
	if err != nil {
		return err
	}
	if r.options.HasPages {
		r.hasPages, r.stepInterval = true, pageStepInterval
	}
	if err := r.copyOutputDirectory(); err != nil {
		return err
	}
	for _, aggregator := range r.cluster.Aggregators {
		if err := r.startAggregator(ctx, aggregator); err != nil {
			return err
		}
	}
	startContext, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	if r.options.HasPair {
		if err := r.startPair(startContext); err != nil {
			return err
		}
	}
	if err := r.cluster.StartGateways(startContext); err != nil {
		return err
	}
	r.startTills(ctx, append(r.listForkScenarios(), clockScenarios...))
	return nil
}

// startAggregator starts a node behind a proxy that has its sync address from the chain file.
func (r *localRun) startAggregator(ctx context.Context, aggregator *localcluster.Aggregator) error {
	listenAddress, reservation, err := localcluster.ReserveAddress()
	if err != nil {
		return err
	}
	r.reservations = append(r.reservations, reservation)
	aggregator.ExtraArguments = []string{
		"--sync-listen", listenAddress, "--manual-clock", initialClock.Format(time.RFC3339),
	}
	r.addPeerLinks(aggregator.ID)
	if err := r.network.startProxy(ctx, aggregator.ID, aggregator.SyncAddress, listenAddress); err != nil {
		return err
	}
	r.members = append(r.members, aggregator)
	r.addAggregator(ctx, aggregator.ID, aggregator.HTTPAddress)
	return aggregator.Start()
}

// injectFaults cycles through the phases, and requires progress after each.
func (r *localRun) injectFaults(ctx context.Context) error {
	changeMembers := r.changeMembership
	if r.options.HasRepair {
		changeMembers = r.runRepair
	}
	phases := []func(context.Context) error{
		r.runStaleMajorityFault, r.editCatalog, r.runRounds, r.editFromCopies, r.editCatalog, r.runDoubleFault,
		r.editFromCopies, changeMembers, r.runCentralRestore, r.editFromCopies,
		r.editCatalog, r.runRounds, r.runMinorityFault,
	}
	if r.options.HasRepair {
		phases = slices.Insert(phases, 1, r.runRepair)
	}
	if r.options.HasPages {
		phases = slices.Insert(phases, 3, r.editCatalog, r.editCatalog, r.editCatalog)
	}
	if r.options.HasSlowNodes {
		phases = slices.Insert(phases, 2, r.runSlowNodeFaults)
	}
	for index := 0; ; index++ {
		if !r.requireProgress(ctx, "") || !r.report.HasPassed() || r.report.CountFaults() >= r.options.FaultCount {
			return nil
		}
		if err := phases[index%len(phases)](ctx); err != nil {
			return err
		}
		if r.options.HasRepair {
			if _, err := r.waitForRepairs(ctx); err != nil {
				return err
			}
		}
	}
}

func (r *localRun) checkLogs() error {
	for _, node := range r.listNodes() {
		for _, path := range []string{node.LogPath, node.LogPath + secondLogSuffix} {
			content, err := os.ReadFile(path)
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
			r.report.checkIdentifiers(path, content)
			if line := crashPattern.Find(content); line != nil {
				r.report.addViolation(checkCrash, "%s contains %q", path, line)
			}
		}
	}
	return nil
}
