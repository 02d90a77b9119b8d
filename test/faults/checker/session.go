package checker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// progressTimeout bounds every wait for something that a healthy cluster does in about a second.
const progressTimeout = 40 * time.Second

// session is the load on one cluster and its recorded history. Its own faults are the scenarios and wrong clocks.
type session struct {
	seed         uint64
	stepInterval time.Duration
	hasPages     bool
	report       *Report
	// catalogs is History.Catalogs. newestCatalog, which tills and readers use, is the last that every node has.
	catalogs      []*catalog
	newestCatalog atomic.Pointer[catalog]
	client        *http.Client
	analystToken  string
	operatorToken string
	faultLog      *log.Logger
	network       *network
	answerLog     *answerLog
	revisionLog   revisionLog
	tills         []*till // Of the first catalog's stores.
	addedTills    []*till // Only the goroutine that injects faults reads it.

	startedAt     time.Time
	isLoadStopped atomic.Bool
	// isChainSilent moves the aggregators' clocks silentDayCount days past the stores'.
	isChainSilent atomic.Bool
	// Each scenario holds scenarioMutex for reading, and a central restore for writing. Together they would lose both
	// copies of acked sales.
	scenarioMutex sync.RWMutex
	tillGroup     errgroup.Group
	readerGroup   sync.WaitGroup
	cancelReaders map[string]context.CancelFunc
	aggregators   []*endpoint // The current members.
}

func newSession(
	seed uint64, stepInterval time.Duration, bundleDirectory string, gatewayAddresses map[string]string,
	faultLog io.Writer,
) (*session, error) {
	chain, catalogErr := readCatalog(bundleDirectory)
	roots, rootsErr := bundle.ReadRoots(filepath.Join(bundleDirectory, bundle.AuthorityFile))
	analystToken, tokenErr := bundle.ReadToken(filepath.Join(bundleDirectory, bundle.AnalystTokenFile))
	operatorToken, operatorErr := bundle.ReadToken(filepath.Join(bundleDirectory, "operator.token"))
	if err := errors.Join(catalogErr, rootsErr, tokenErr, operatorErr); err != nil {
		return nil, err
	}
	report := NewReport()
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 2 * readersPerAggregator,
	}
	s := &session{
		seed: seed, stepInterval: stepInterval, report: report, catalogs: []*catalog{chain},
		analystToken: analystToken, operatorToken: operatorToken,
		faultLog:      log.New(faultLog, "", log.Lmicroseconds|log.LUTC),
		client:        &http.Client{Transport: transport},
		network:       newNetwork(bundleDirectory, newCapture(report)),
		answerLog:     &answerLog{report: report, newestVersions: map[link]uint64{}, newestRevisions: map[string]uint64{}},
		cancelReaders: map[string]context.CancelFunc{},
	}
	s.newestCatalog.Store(chain)
	for index, store := range chain.Stores {
		source, err := s.newTill(store, index, gatewayAddresses[store.ID])
		if err != nil {
			return nil, err
		}
		s.tills = append(s.tills, source)
	}
	return s, nil
}

func (s *session) newTill(store *catalogStore, storeIndex int, gatewayAddress string) (*till, error) {
	storeBundle, err := s.network.loadBundle(pki.Node{ID: store.ID})
	if err != nil {
		return nil, err
	}
	if gatewayAddress == "" {
		return nil, fmt.Errorf("store %s has no gateway address", store.ID)
	}
	gateway := newEndpoint(s.client, store.ID, gatewayAddress, storeBundle.AdminToken+storeBundle.LocalSuffix)
	source := &till{
		workload: workload{
			catalog: s.newestCatalog.Load(), store: store, random: rand.New(rand.NewPCG(s.seed, uint64(storeIndex))),
			firstStep: max(0, int(store.Opened)-firstDay) * hoursPerDay, idPrefix: "receipt",
		},
		gateway:     &gatewayClient{endpoint: gateway, clock: initialClock},
		storeRecord: storeRecord{LastUnforcedVersion: noVersion},
		session:     s, batchStarted: make(chan struct{}), ledger: newLedger(),
	}
	source.corrector = newCorrector(source.workload, s.seed, storeIndex)
	source.completedStepCount.Store(int64(source.firstStep))
	return source, nil
}

func (s *session) listAllTills() []*till { return slices.Concat(s.tills, s.addedTills) }

// getLeadingHour returns the day and hour of the till that has run the most steps.
func (s *session) getLeadingHour() (day, hour int) {
	step := 0
	for _, source := range s.tills {
		step = max(step, source.getStep())
	}
	return getStepHour(step)
}

func (s *session) recordFault(kind string, target any) {
	s.report.addFault(kind)
	s.faultLog.Println(kind, target)
}

// startTills runs one step for each stepInterval. A till that was delayed catches up.
func (s *session) startTills(ctx context.Context, scenarios []scenario) {
	s.startedAt = time.Now()
	for index, source := range s.tills {
		// The stores start half a cycle apart, so that a short run has every kind.
		s.startTill(ctx, source, scenarios, int(s.seed%64)+index*(len(scenarios)/2))
	}
}

func (s *session) startTill(ctx context.Context, source *till, scenarios []scenario, scenarioIndex int) {
	s.tillGroup.Go(func() error {
		err := s.runTill(ctx, source, scenarios, scenarioIndex)
		if err != nil {
			s.report.addViolation(checkProgress, "the till of store %s failed at %s: %v",
				source.store.ID, formatTimestamp(time.Now()), err)
		}
		return err
	})
}

func (s *session) runTill(ctx context.Context, source *till, scenarios []scenario, scenarioIndex int) error {
	if source.pair != nil {
		scenarios = listPairScenarios(source.store)
	}
	for ; !s.isLoadStopped.Load(); scenarioIndex++ {
		if err := source.runSteps(ctx, 1+source.random.IntN(3*hoursPerDay), source.gateway); err != nil {
			return err
		}
		if !source.store.isUnreliable() {
			if source.random.IntN(3) == 0 {
				s.report.addEvents("till_outages", 1) // They are too frequent to count as faults.
				if err := runTillOutage(ctx, source); err != nil {
					return err
				}
			}
			continue
		}
		if !s.scenarioMutex.TryRLock() {
			scenarioIndex--
			continue
		}
		next := scenarios[scenarioIndex%len(scenarios)]
		s.recordFault(next.kind, fmt.Sprint(source.store.ID, " after ", source.gateway.clock))
		err := source.resolveOldGaps(ctx)
		source.scenarioFirstDay, _ = source.store.getDayHour(source.gateway.clock)
		source.scenarioStartedAt = time.Now()
		if err == nil {
			err = next.run(ctx, source)
		}
		s.scenarioMutex.RUnlock()
		if err != nil {
			return fmt.Errorf("%s: %w", next.kind, err)
		}
	}
	return nil
}

// addAggregator starts readers on a node, and includes it in the progress and agreement checks.
func (s *session) addAggregator(ctx context.Context, id, httpAddress string) {
	aggregator := newEndpoint(s.client, id, httpAddress, s.analystToken)
	s.aggregators = append(s.aggregators, aggregator)
	ctx, s.cancelReaders[id] = context.WithCancel(ctx)
	stream := uint64(len(s.cancelReaders) << 16)
	for index := range uint64(readersPerAggregator) {
		s.readerGroup.Go(func() { s.runReader(ctx, aggregator, rand.New(rand.NewPCG(s.seed, stream+index))) })
	}
	operator := newEndpoint(s.client, id, httpAddress, s.operatorToken)
	s.readerGroup.Go(func() { s.runCatalogReader(ctx, operator) })
	s.readerGroup.Go(func() { s.runSourceCounter(ctx, operator) })
	s.readerGroup.Go(func() { s.runClock(ctx, operator, rand.New(rand.NewPCG(s.seed, stream+readersPerAggregator))) })
}

func (s *session) runReader(ctx context.Context, aggregator *endpoint, random *rand.Rand) {
	maxInterval := maxReadInterval
	if s.hasPages {
		maxInterval = maxPageReadInterval
	}
	for sleepFor(ctx, time.Duration(random.Int64N(int64(maxInterval)))) {
		day, _ := getStepHour(s.tills[random.IntN(len(s.tills))].getStep())
		previous, chain := s.answerLog.lastBatch.Load(), s.newestCatalog.Load()
		switch choice := random.IntN(16); {
		case s.hasPages && choice >= 14:
			s.answerLog.sendBatch(ctx, aggregator, generatePage(random, chain, day))
		case s.hasPages && choice == 13 && previous != nil:
			s.answerLog.sendBatch(ctx, aggregator, queryBatch{Queries: previous.Queries})
		case choice == 0:
			s.answerLog.sendBatch(ctx, aggregator, generateQueryBatch(random, chain, day))
		case choice < 5 && previous != nil:
			s.answerLog.sendBatch(ctx, aggregator, *previous)
		default:
			_, _ = s.answerLog.sendQuery(ctx, aggregator, generateQuery(random, chain, day)) // It records failures.
		}
	}
}

// runClock keeps an aggregator's manual clock at the latest store's time, or for a fifth of the run up to 60 days off.
func (s *session) runClock(ctx context.Context, aggregator *endpoint, random *rand.Rand) {
	offsetDays := 0
	for tick := 0; sleepFor(ctx, s.stepInterval); tick++ {
		if tick%10 == 0 {
			offsetDays = 0
			if random.IntN(5) == 0 {
				offsetDays = []int{-60, -1, 1, 60}[random.IntN(4)]
				s.report.addEvents("wrong_aggregator_clocks", 1)
			}
		}
		if s.isChainSilent.Load() {
			offsetDays = silentDayCount
		}
		day, hour := s.getLeadingHour()
		var latest time.Time
		for _, store := range s.newestCatalog.Load().Stores {
			if instant := store.getTime(day+offsetDays, hour, 30); instant.After(latest) {
				latest = instant
			}
		}
		err := aggregator.sendRequest(ctx, http.MethodPost, "/v1/clock", encodeClock(latest), new([]byte))
		if err != nil && !errors.Is(err, errUnknownOutcome) {
			s.report.addViolation(checkProtocol, "%v", err)
		}
	}
}

// waitUntil returns the last error of condition, unless it returns nil within progressTimeout.
func waitUntil(ctx context.Context, condition func() error) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	return localcluster.WaitUntil(ctx, condition)
}

// requireCondition reports a violation of check, and returns false, if waitUntil fails.
func (s *session) requireCondition(ctx context.Context, check string, condition func() error) bool {
	start := time.Now()
	err := waitUntil(ctx, condition)
	if err != nil {
		s.report.addViolation(check, "waiting since %s: %v", formatTimestamp(start), err)
	}
	return err == nil
}

// requireProgress waits until each aggregator other than excludedID answers with a new version of every store.
func (s *session) requireProgress(ctx context.Context, excludedID string) bool {
	versions := map[string]uint64{}
	for _, source := range s.listAllTills() {
		versions[source.store.ID] = source.lastVersion.Load()
		if source.pair != nil { // A gateway that steps down can have a higher version than its peer ever reaches.
			versions[source.store.ID] = s.network.capture.getAckedVersion(source.store.ID)
		}
	}
	s.report.addEvents("progress_checks", 1)
	return s.requireCondition(ctx, checkProgress, func() error {
		for _, aggregator := range s.aggregators {
			for storeID, version := range versions {
				newest := s.answerLog.getNewestVersion(aggregator.id, storeID)
				if aggregator.id != excludedID && newest <= version {
					return fmt.Errorf("%s last answered with version %d of store %s, expected one above %d",
						aggregator.id, newest, storeID, version)
				}
			}
		}
		return nil
	})
}

// finishRun settles the stores, checks agreement, cancels ctx, and checks the whole history. No fault may be active.
// Each request and each wait has progressTimeout. Their sum has no limit: the slowest till first runs the steps by
// which it lags, and on a loaded machine their count grows with the length of the run.
func (s *session) finishRun(ctx context.Context, cancel context.CancelFunc) *History {
	s.isLoadStopped.Store(true)
	if s.tillGroup.Wait() == nil { // A till reports its own failure.
		s.settleStores(ctx)
	}
	cancel()
	s.readerGroup.Wait()
	s.network.goroutines.Wait()
	s.client.CloseIdleConnections()

	history := &History{
		Format: historyFormat, Catalogs: s.catalogs, Answers: s.answerLog.answers, Revisions: &s.revisionLog,
	}
	for _, source := range s.listAllTills() {
		source.Pushes = s.network.capture.pushes[source.store.ID]
		finalTime := findLastAnswerStart(history.Answers, source.store.ID).Add(-time.Nanosecond)
		source.Acks = s.network.capture.listAcks(source.store.ID, finalTime)
		history.Stores = append(history.Stores, source.storeRecord)
	}
	history.Check(s.report)
	return history
}

func (s *session) settleStores(ctx context.Context) {
	lastDay := firstDay
	for _, source := range s.listAllTills() {
		day, _ := getStepHour(source.getStep())
		lastDay = max(lastDay, day)
	}
	var group errgroup.Group
	for _, source := range s.listAllTills() {
		group.Go(func() error { return source.settleThrough(ctx, lastDay) })
	}
	if err := group.Wait(); err != nil {
		s.report.addViolation(checkProgress, "a settle failed: %v", err)
		return
	}
	s.requireCondition(ctx, checkAgreement, func() error { return s.compareTotals(ctx, lastDay) })
	s.isChainSilent.Store(true)
	s.requireCondition(ctx, checkCoverage, func() error { return s.requireAllBehind(ctx, lastDay+silentDayCount) })
	s.checkMetrics(ctx)
}

func (s *session) checkMetrics(ctx context.Context) {
	endpoints := slices.Clone(s.aggregators)
	for _, source := range s.listAllTills() {
		endpoints = append(endpoints, source.gateway.endpoint)
	}
	for _, node := range endpoints {
		var metrics []byte
		if _, err := node.retryRequest(ctx, http.MethodGet, "/metrics", nil, &metrics); err != nil {
			s.report.addViolation(checkProgress, "%v", err)
		}
		s.report.checkIdentifiers("/metrics of "+node.id, metrics)
	}
}
