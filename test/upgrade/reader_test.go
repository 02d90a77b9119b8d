package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

const monitorInterval = 50 * time.Millisecond

// reader is one aggregator's JSON API, or the released Go client of all aggregators.
type reader struct {
	name     string
	runQuery func(client.Query, *answer) error
}

func buildAllTimeQuery(dimension string) client.Query {
	return client.Query{From: (firstDay - 1).String(), To: (firstDay + 60).String(), GroupBy: []string{dimension}}
}

func buildDayQuery(storeID string, day cell.Day) client.Query {
	return client.Query{
		From: day.String(), To: day.String(), GroupBy: []string{client.DimensionStore},
		Filter: client.Filter{Store: []string{storeID}},
	}
}

func (f *fixture) openReaders() {
	for _, aggregator := range f.Aggregators {
		endpoint := client.NewEndpoint(aggregator.HTTPAddress, f.AnalystToken)
		f.t.Cleanup(endpoint.Close)
		f.readers = append(f.readers, reader{aggregator.ID, func(query client.Query, result *answer) error {
			return endpoint.Call(f.ctx, http.MethodPost, "/v1/query", query, result)
		}})
	}
	if f.previous.isSupported() {
		f.readers = append(f.readers, f.startOldClient())
	}
}

// startOldClient starts one process for the whole test, so that its cached state spans the upgrade.
func (f *fixture) startOldClient() reader {
	arguments := append([]string{f.AnalystToken}, f.ListHTTPAddresses()...)
	command := exec.CommandContext(f.ctx, f.previous.clientBinary, arguments...)
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	requireNoError(f.t, errors.Join(inputError, outputError, command.Start()))
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	var mutex sync.Mutex
	encoder, decoder := json.NewEncoder(input), json.NewDecoder(output)
	return reader{"the old Go client", func(query client.Query, result *answer) error {
		mutex.Lock()
		defer mutex.Unlock()
		err := errors.Join(encoder.Encode(query), decoder.Decode(result))
		if result.Failure != "" {
			return errors.New(result.Failure)
		}
		return err
	}}
}

// startMonitor passes each reader's answers to the history until stopMonitor. A node may refuse while it restarts.
func (f *fixture) startMonitor() {
	ctx, cancel := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	f.stopMonitor = func() { cancel(); group.Wait() }
	f.t.Cleanup(f.stopMonitor)
	for index, r := range f.readers {
		random := rand.New(rand.NewPCG(1, uint64(index)))
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(monitorInterval) {
				storeID, day := f.stores[random.IntN(len(f.stores))].ID, firstDay+cell.Day(random.IntN(monitoredDayCount))
				_, _ = f.history.runQuery(r, buildDayQuery(storeID, day))
				query := buildAllTimeQuery(client.DimensionStore)
				query.AllowPartial = random.IntN(2) == 0
				_, _ = f.history.runQuery(r, query)
			}
		})
	}
}
