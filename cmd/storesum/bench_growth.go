package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/tools/bench/storagebench"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

func init() {
	history := workload.History{CellMultiplier: 1}
	command := &cobra.Command{
		Use:   "growth",
		Short: "Measure one replica's disk, memory and restart time as its history grows, in TMPDIR",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "storesum-growth-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			output := command.OutOrStdout()
			fmt.Fprintln(output, " Day        Cells  Corrections  Bytes/cell  Segments  Heap MB  Resident MB  Open ms")
			printSample := func(s storagebench.GrowthSample) {
				fmt.Fprintf(output, "%4d %12d %12d %11.2f %9d %8.1f %12.1f %8.1f\n",
					s.Day, s.CellCount, s.CorrectionCount, s.DiskBytesPerCell, s.SegmentCount, s.HeapMB, s.ResidentMB, s.OpenMS)
			}
			return storagebench.MeasureGrowth(command.Context(), history, directory, []int{30, 100}, printSample)
		},
	}
	flags := command.Flags()
	flags.IntVar(&history.Stores, "stores", 240, "number of stores")
	flags.IntVar(&history.Days, "days", 400, "simulated days")
	flags.StringVar(&history.Cells, "cells", workload.FoldedCells, "dense or folded")
	flags.IntVar(&history.BasketsPerStore, "baskets-per-store", 16700, "mean baskets per store-day, for folded cells")
	flags.Uint64Var(&history.Seed, "seed", 1, "seed of the cells")
	benchCommand.AddCommand(command)
}
