// Command clickhouse runs the same cells and queries on storesum and on two ClickHouse configurations, in turn, with
// equal cores per copy, and prints a Markdown table. Start it with run.sh. bench/README.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/storesum/storesum/internal/tools/bench/stormbench"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

const (
	productName = "storesum"
	// correctedShare is the fraction of the history's cells that are corrected before the queries.
	correctedShare = 0.001
	// maxStores and maxDays keep Q2 and Q6 over the whole history, and the store codes and connections within their
	// limits.
	maxStores, maxDays = 4000, 30
)

// comparison holds the settings and the results.
type comparison struct {
	directory            string
	firstCore, coreCount int
	cores                []int
	model                *workload.Model
	results
}

// phase is one start of a system on a fresh copy of the history.
type phase struct {
	name       string
	options    stormbench.Options
	hasQueries bool
}

func main() {
	options, _, err := stormbench.GetPreset("reference")
	if err != nil {
		log.Fatal(err)
	}
	c := &comparison{}
	flag.StringVar(&c.directory, "directory", "", "absolute path of the directory that run.sh has set up")
	flag.IntVar(&c.firstCore, "first-core", 0, "first CPU number given to the system under test")
	flag.IntVar(&c.coreCount, "cores", 4, "number of cores for each copy of the data")
	flag.IntVar(&options.Stores, "stores", options.Stores, "number of stores")
	flag.IntVar(&options.Days, "days", maxDays, "days of dense history")
	runCount := flag.Int("runs", 3, "number of alternating runs; 0 only loads ClickHouse")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = c.runComparison(ctx, options, *runCount)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func (c *comparison) runComparison(ctx context.Context, options stormbench.Options, runCount int) (err error) {
	if options.Stores < 4 || options.Stores > maxStores || options.Days > maxDays || !filepath.IsAbs(c.directory) {
		return fmt.Errorf("expected stores=%d from 4 to %d, days=%d at most %d, and an absolute directory=%q",
			options.Stores, maxStores, options.Days, maxDays, c.directory)
	}
	options.Cells, options.ReturnsPerRelease, options.OfflineStores = workload.DenseCells, 0, options.Stores/4
	options.IsUniform = true
	options.Rate, options.Window, options.Binary = 0, time.Second, filepath.Join(c.directory, "bin", productName)
	c.model, err = workload.NewStandaloneModel(options.Shape)
	if err != nil {
		return err
	}
	history, err := c.openHistory(ctx, c.model)
	if err != nil || runCount == 0 {
		return err
	}
	c.cores, err = stormbench.ReserveCores(c.firstCore, c.coreCount)
	if err != nil {
		return err
	}
	storm, burst := phase{"Storm", options, true}, phase{"Burst", options, false}
	storm.options.Scenario = stormbench.ScenarioReconnect
	cellCount := c.model.CountCells(c.model.GetFirstDay(), workload.StormDay-1)
	storm.options.Corrections = int(correctedShare * float64(cellCount) / float64(options.Stores))
	burst.options.OfflineStores = 0
	for run := range runCount {
		for _, p := range []phase{storm, burst} {
			log.Printf("run %d of %d, %s: %s", run+1, runCount, p.name, productName)
			if err := c.runProduct(ctx, p); err != nil {
				return err
			}
			for index := range configurations {
				log.Printf("run %d of %d, %s: ClickHouse %s", run+1, runCount, p.name, configurations[index].name)
				if err := c.runClickHouse(ctx, history, &configurations[index], p); err != nil {
					return err
				}
			}
		}
	}
	c.printResults(os.Stdout)
	return nil
}

// runProduct runs one phase on three aggregators, each with as many cores as ClickHouse has for its one copy.
func (c *comparison) runProduct(ctx context.Context, p phase) (err error) {
	local, err := stormbench.StartLocal(ctx, p.options, stormbench.LocalOptions{
		Aggregators: 3, Fault: stormbench.FaultNone, CoresPerAggregator: c.coreCount, FirstCore: c.firstCore,
		CacheDirectory: c.directory,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	report, err := local.RunWindow(ctx)
	if err != nil {
		return err
	}
	if p.hasQueries {
		c.recordDiskUse(productName, local.HistoryBytes)
		err := c.measureQueries(productName, func(query *workload.Query) (time.Duration, check.Fingerprint, error) {
			answer, err := local.RunQuery(ctx, query)
			if err != nil {
				return 0, check.Fingerprint{}, err
			}
			return answer.Received.Sub(answer.Sent), answer.Rows, nil
		})
		if err != nil {
			return err
		}
		err = c.measurePages(productName, func(page *workload.Query) (time.Duration, []int64, error) {
			answer, err := local.RunQuery(ctx, page)
			if err != nil {
				return 0, nil, err
			}
			return answer.Received.Sub(answer.Sent), answer.ListTotalSales(), nil
		})
		if err != nil {
			return err
		}
	}
	c.recordIngest(productName, p,
		ingestFigures{report.DrainMs, report.VisibilityP99Ms, report.LiveAckP99Ms, report.StormCPUSeconds})
	if err := local.Finish(ctx, report); err != nil {
		return err
	}
	return report.CheckAnswers()
}
