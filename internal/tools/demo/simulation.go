package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/operator/inspect"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// SimulationOptions configures RunSimulation. Exactly one of OutputDirectory and Gateways is set.
type SimulationOptions struct {
	Chain    simulate.Options
	FirstDay cell.Day
	DayCount int
	// OutputDirectory receives chain.yaml and one JSON Lines file per store.
	OutputDirectory string
	// Gateways lists the stores whose transactions are posted.
	Gateways []inspect.Store
}

// RunSimulation writes or posts a simulated chain's transactions, and prints each store's expected totals
// to output as one JSON object per line.
func RunSimulation(ctx context.Context, options SimulationOptions, output io.Writer) error {
	s := simulation{options, simulate.NewChain(options.Chain), json.NewEncoder(output)}
	if options.OutputDirectory != "" {
		return s.writeFiles(ctx)
	}
	for _, gateway := range options.Gateways {
		index := slices.IndexFunc(s.chain.Stores, func(store simulate.Store) bool { return store.ID == gateway.ID })
		if index < 0 {
			return fmt.Errorf("--gateway names store %q; expected %s to %s",
				gateway.ID, s.chain.Stores[0].ID, s.chain.Stores[len(s.chain.Stores)-1].ID)
		}
		err := s.generateStore(ctx, index, func(transactions []simulate.Transaction) error {
			return SendTransactions(ctx, gateway.Gateway, transactions)
		})
		if err != nil {
			return fmt.Errorf("store %s: %w", gateway.ID, err)
		}
	}
	return nil
}

type simulation struct {
	SimulationOptions
	chain  *simulate.Chain
	output *json.Encoder
}

func (s *simulation) writeFiles(ctx context.Context) error {
	file := s.chain.BuildFile()
	for index := range 3 {
		file.Aggregators = append(file.Aggregators, chainfile.FileAggregator{
			ID:          fmt.Sprintf("agg-%d", index),
			SyncAddress: fmt.Sprintf("127.0.0.1:%d", 7400+index),
			HTTPAddress: fmt.Sprintf("127.0.0.1:%d", 7500+index),
		})
	}
	content, err := yaml.Marshal(file)
	if err != nil {
		return err
	}
	if _, err := createDirectory(s.OutputDirectory); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(s.OutputDirectory, "chain.yaml"), content, 0o644); err != nil {
		return err
	}
	for index, store := range s.chain.Stores {
		file, err := os.Create(filepath.Join(s.OutputDirectory, store.ID+".jsonl"))
		if err != nil {
			return err
		}
		err = s.generateStore(ctx, index, func(transactions []simulate.Transaction) error {
			return simulate.WriteJSONLines(file, transactions)
		})
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// generateStore passes one day's uploads at a time to consume, and prints the store's totals.
func (s *simulation) generateStore(
	ctx context.Context, storeIndex int, consume func([]simulate.Transaction) error,
) error {
	store := s.chain.Stores[storeIndex]
	start := store.GetDayStart(s.FirstDay)
	feed, expected := s.chain.NewFeed(storeIndex, start), oracle.NewStore(store.Location)
	for dayIndex := range s.DayCount {
		transactions := feed.ReadUntil(start.AddDate(0, 0, dayIndex+1))
		expected.Record(transactions)
		if err := errors.Join(ctx.Err(), consume(transactions)); err != nil {
			return err
		}
	}
	return s.output.Encode(struct {
		Store string `json:"store"`
		oracle.Totals
	}{store.ID, expected.SumTotals()})
}
