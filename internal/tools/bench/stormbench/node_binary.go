package stormbench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/measure"
)

// This file prepares the aggregators of LocalOptions.NodeBinary. Their storage and sums may have other formats than
// this build's, so only that executable writes them, and this one reads neither.

// replicaGroup is a set of aggregators that hold the same shards, and so share their files.
type replicaGroup struct {
	nodes []*localcluster.Aggregator
	// dataDirectory holds the output of prepare, and sumsDirectory the sums after a first start.
	dataDirectory, sumsDirectory string
}

// linkNodeBinaryHistory is linkHistory for LocalOptions.NodeBinary.
func (l *Local) linkNodeBinaryHistory(ctx context.Context) error {
	executable, err := os.ReadFile(l.report.NodeBinary)
	if err != nil {
		return err
	}
	directory := filepath.Join(cmp.Or(l.report.CacheDirectory, l.directory),
		fmt.Sprintf("%s-build-%016x", getHistoryName(l.Model), xxh3.Hash(executable)))
	groups := l.listReplicaGroups(directory)
	for _, group := range groups {
		err := createOnce(group.dataDirectory, func(path string) error { return l.runPrepare(ctx, group.nodes[0], path) })
		if err != nil {
			return err
		}
	}
	if err := l.openHistoryDigests(filepath.Join(directory, historyDigestsName)); err != nil {
		return err
	}
	if err := l.buildMissingSums(ctx, groups); err != nil {
		return err
	}
	for _, group := range groups {
		if err := group.resetNodes(); err != nil {
			return err
		}
		for _, node := range group.nodes {
			if err := linkFiles(group.sumsDirectory, filepath.Join(node.DataDirectory, sums.DirectoryName)); err != nil {
				return err
			}
		}
		cellBytes, cellError := measure.SumFileSizes(group.dataDirectory)
		sumBytes, sumError := measure.SumFileSizes(group.sumsDirectory)
		if err := errors.Join(cellError, sumError); err != nil {
			return err
		}
		l.HistoryBytes, l.SumBytes = l.HistoryBytes+cellBytes, l.SumBytes+sumBytes
	}
	return nil
}

func (l *Local) listReplicaGroups(directory string) map[string]*replicaGroup {
	groups, catalog := map[string]*replicaGroup{}, l.Model.Catalog
	for _, node := range l.cluster.Aggregators {
		var shards []int
		for shard := range catalog.Placement.Shards {
			if holdsShard(catalog, node.ID, chain.ShardCode(shard)) {
				shards = append(shards, shard)
			}
		}
		if shards == nil {
			continue
		}
		path := filepath.Join(directory, fmt.Sprintf("shards-%016x", xxh3.HashString(fmt.Sprint(shards))))
		if groups[path] == nil {
			groups[path] = &replicaGroup{dataDirectory: path, sumsDirectory: path + "-sums-" + l.Model.Mix}
		}
		groups[path].nodes = append(groups[path].nodes, node)
	}
	return groups
}

// resetNodes kills the group's nodes, and leaves them only the history.
func (g *replicaGroup) resetNodes() error {
	for _, node := range g.nodes {
		if err := errors.Join(node.Wipe(), linkFiles(g.dataDirectory, node.DataDirectory)); err != nil {
			return err
		}
	}
	return nil
}

// createOnce calls create with a temporary path and renames that to path, unless path exists.
func createOnce(path string, create func(temporaryPath string) error) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryPath := path + ".partial"
	defer os.RemoveAll(temporaryPath)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.RemoveAll(temporaryPath)); err != nil {
		return err
	}
	if err := create(temporaryPath); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func (l *Local) runPrepare(ctx context.Context, node *localcluster.Aggregator, dataDirectory string) error {
	h := l.Model.History
	output, err := exec.CommandContext(ctx, l.report.NodeBinary, "bench", "storm-hour", "prepare",
		"--bundle", node.BundleDirectory, "--data-dir", dataDirectory, "--cells", h.Cells,
		fmt.Sprint("--stores=", h.Stores), fmt.Sprint("--days=", h.Days), fmt.Sprint("--seed=", h.Seed),
		fmt.Sprint("--baskets-per-store=", h.BasketsPerStore), fmt.Sprint("--cell-multiplier=", h.CellMultiplier),
		fmt.Sprint("--tidy=", h.IsUniform),
	).CombinedOutput()
	if err != nil {
		return fmt.Errorf("prepare %s with node_binary=%s: %w: %s", node.ID, l.report.NodeBinary, err, output)
	}
	return nil
}

// openHistoryDigests takes the digests from this build's model. If the other build has generated other cells, its nodes
// therefore refuse the stores' first deltas.
func (l *Local) openHistoryDigests(path string) error {
	err := createOnce(path, func(temporaryPath string) error {
		digests := make([]uint64, l.Model.Stores)
		_ = forEachStore(l.Model, func(store chain.StoreCode) error { // It returns no error.
			digests[store] = l.Model.ComputeHistoryDigest(store)
			return nil
		})
		encoded, err := json.Marshal(digests)
		return errors.Join(err, os.WriteFile(temporaryPath, encoded, 0o600))
	})
	if err != nil {
		return err
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, &l.historyDigests)
}

// buildMissingSums runs the aggregators until they have built their sums, unless every group has those of an earlier
// run.
func (l *Local) buildMissingSums(ctx context.Context, groups map[string]*replicaGroup) error {
	hasBuilt := false
	for _, group := range groups {
		err := createOnce(group.sumsDirectory, func(temporaryPath string) error {
			if !hasBuilt {
				hasBuilt = true
				if err := l.runFirstStart(ctx, groups); err != nil {
					return fmt.Errorf("build the sums with node_binary=%s: %w", l.report.NodeBinary, err)
				}
			}
			return linkFiles(filepath.Join(group.nodes[0].DataDirectory, sums.DirectoryName), temporaryPath)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Local) runFirstStart(ctx context.Context, groups map[string]*replicaGroup) error {
	for _, group := range groups {
		if err := group.resetNodes(); err != nil {
			return err
		}
	}
	if _, err := measureStep(ctx, rebuildTimeout, l.cluster.StartAggregators); err != nil {
		return err
	}
	err := l.waitForCompleteSums(ctx)
	for _, node := range l.cluster.Aggregators {
		node.Kill()
	}
	return err
}

// waitForCompleteSums is stricter than waitForSums, since every later run would repeat what the cache lacks. A node
// that has just started counts no pending file yet, and a busy one may not answer.
func (l *Local) waitForCompleteSums(ctx context.Context) error {
	const requiredPollCount = 10
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	for pollCount := 0; pollCount < requiredPollCount; pollCount++ {
		if err := storehost.SleepUntil(ctx, time.Now().Add(sumsPollInterval)); err != nil {
			return err
		}
		if slices.ContainsFunc(l.readUsage(ctx), reading.mayBeBuilding) {
			pollCount = -1
		}
	}
	return nil
}
