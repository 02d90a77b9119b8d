package cases

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// fileDamage changes a file in place. usedSize excludes the zeros that preallocation leaves at its end.
type fileDamage func(file *os.File, usedSize int64) error

var fileDamages = map[string]fileDamage{
	"flipped bit": func(file *os.File, usedSize int64) error {
		var content [1]byte
		if _, err := file.ReadAt(content[:], usedSize/2); err != nil {
			return err
		}
		_, err := file.WriteAt([]byte{content[0] ^ 0x04}, usedSize/2)
		return err
	},
	"torn tail": func(file *os.File, usedSize int64) error {
		_, err := file.WriteAt(bytes.Repeat([]byte{0xa5}, 24), max(usedSize-16, 0))
		return err
	},
	"truncated": func(file *os.File, usedSize int64) error { return file.Truncate(usedSize / 2) },
	"deleted":   func(file *os.File, _ int64) error { return os.Remove(file.Name()) },
}

func (f *fixture) damageFile(path string, damage fileDamage) {
	f.t.Helper()
	content, err := os.ReadFile(path)
	f.requireNoError(err)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	f.requireNoError(err)
	defer file.Close()
	f.requireNoError(damage(file, int64(len(bytes.TrimRight(content, "\x00")))))
}

// listFiles returns the relative path of each file under directory.
func (f *fixture) listFiles(directory string) (names []string) {
	f.t.Helper()
	f.requireNoError(fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

// startDamageFixture returns a chain whose first aggregator has segments, a checkpoint and a WAL tail, and a function
// that requires that aggregator's answers to be unchanged. The gateways are stopped, so only peers can repair it.
func startDamageFixture(t *testing.T) (f *fixture, faultyNode *localcluster.Aggregator, requireSameAnswers func()) {
	f = startFixture(t, fixtureOptions{})
	faultyNode = f.Aggregators[0]
	for _, s := range f.stores {
		s.sellDays(3)
	}
	f.requireOracleTotals()
	f.compactDisks(faultyNode)
	f.requireNoError(faultyNode.Restart(f.ctx))
	for range 3 {
		f.sellAndSync(1)
	}
	f.requireOracleTotals()
	for _, s := range f.stores {
		s.Kill()
	}
	// These queries read the hourly cells and each kind of sum.
	runQueries := func() (answers []*answer) {
		for _, groupBy := range [][]string{{"store", "hour", "category"}, {"store", "category"}, {"store", "hour"},
			{"hour", "category"}, {"category"}} {
			answers = append(answers, f.waitForAnswer(faultyNode,
				client.Query{From: formatDate(0), To: formatDate(3), GroupBy: groupBy}))
		}
		return answers
	}
	expected := runQueries()
	return f, faultyNode, func() {
		t.Helper()
		if actual := runQueries(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the answers of %s changed", faultyNode.ID)
		}
		f.requireReplica(faultyNode)
	}
}

func TestEachAggregatorFileIsRepairedAtStart(t *testing.T) {
	t.Parallel()
	for name, damage := range fileDamages {
		t.Run(name, func(t *testing.T) {
			if name != "flipped bit" {
				skipIfShort(t)
			}
			f, faultyNode, requireSameAnswers := startDamageFixture(t)
			backup := f.backUpDisk(faultyNode.Node)
			for _, fileName := range f.listFiles(backup) {
				t.Log("damaging", fileName)
				f.replaceDisk(faultyNode.Node, backup)
				f.damageFile(filepath.Join(faultyNode.DataDirectory, fileName), damage)
				f.requireNoError(faultyNode.Restart(f.ctx))
				requireSameAnswers()
			}
			// Without one intact copy of its catalog, a node refuses to start and names the file to replace.
			t.Log("damaging every file but the catalog's backup")
			f.replaceDisk(faultyNode.Node, backup)
			for _, fileName := range f.listFiles(backup) {
				if fileName != "catalog.backup.json" {
					f.damageFile(filepath.Join(faultyNode.DataDirectory, fileName), damage)
				}
			}
			f.requireNoError(faultyNode.Restart(f.ctx))
			requireSameAnswers()
		})
	}
}

// isSegmentRewritten reports whether a finished checkpoint has written the day of the deleted segment at path again.
// A deleted file stays intact in its mapping, so a merge that precedes the scrubber repairs it without a report.
func (f *fixture) isSegmentRewritten(path string) bool {
	successors, err := filepath.Glob(path[:strings.LastIndex(path, "-")] + "-*.seg")
	f.requireNoError(err)
	checkpoint, err := os.Stat(filepath.Join(filepath.Dir(path), "..", "checkpoint"))
	f.requireNoError(err)
	return slices.ContainsFunc(successors, func(successor string) bool {
		info, err := os.Stat(successor)
		return err == nil && !checkpoint.ModTime().Before(info.ModTime())
	})
}

// A scan or, 10 seconds after the start, the scrubber finds the damage. The last step shows that the repair is on disk.
func TestSegmentsDamagedWhileRunningAreRepaired(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, damage := range fileDamages {
		t.Run(name, func(t *testing.T) {
			f, faultyNode, requireSameAnswers := startDamageFixture(t)
			segments := f.listSegments(faultyNode)
			for _, path := range segments {
				f.damageFile(path, damage)
			}
			f.waitUntil(func() error {
				requireSameAnswers()
				log, err := os.ReadFile(faultyNode.LogPath)
				f.requireNoError(err)
				for _, path := range segments {
					shard, rest, _ := strings.Cut(filepath.Base(path), "-")
					report := regexp.MustCompile("dropped a damaged day.*shard " + shard + ", day " + rest[:len(time.DateOnly)])
					if !report.Match(log) && (name != "deleted" || !f.isSegmentRewritten(path)) {
						return fmt.Errorf("%s has neither reported nor rewritten %s", faultyNode.ID, path)
					}
				}
				return nil
			})
			f.requireNoError(faultyNode.WaitUntilReady(f.ctx))
			requireSameAnswers()

			for _, aggregator := range f.Aggregators {
				aggregator.Kill()
			}
			for _, aggregator := range f.Aggregators[1:] {
				f.requireNoError(aggregator.Wipe())
				// A majority on empty disks would wait for the gateways. The file "replica" is the node's own protocol state.
				path := filepath.Join(aggregator.DataDirectory, "storage")
				f.requireNoError(os.CopyFS(path, os.DirFS(filepath.Join(faultyNode.DataDirectory, "storage"))))
				f.requireNoError(os.RemoveAll(filepath.Join(path, "replica")))
			}
			f.requireNoError(f.StartAggregators(f.ctx))
			requireSameAnswers()
		})
	}
}

// selectEnds returns the first and the last of each series in the sorted names, such as log1-OFFSET.
func selectEnds(names []string) (ends []string) {
	getSeries := func(index int) string { return strings.Split(names[index], "-")[0] }
	for index, name := range names {
		if index == 0 || index == len(names)-1 || getSeries(index-1) != getSeries(index) ||
			getSeries(index+1) != getSeries(index) {
			ends = append(ends, name)
		}
	}
	return ends
}

// This is the procedure in docs/operators/recover-store.md. A gateway has no peers, so it must list each day that needs
// the till's journal.
func TestEachGatewayFileIsRebuiltOrReplayed(t *testing.T) {
	t.Parallel()
	for name, damage := range fileDamages {
		t.Run(name, func(t *testing.T) {
			if name != "truncated" {
				skipIfShort(t)
			}
			f := startFixture(t, fixtureOptions{storeCount: 1, correctionWindowDays: 60})
			s := f.stores[0]
			// The first day file appears after about a month of these sales.
			for !slices.ContainsFunc(f.listFiles(s.DataDirectory),
				func(name string) bool { return strings.HasPrefix(name, "cells-") }) {
				var batch []simulate.Transaction
				for range 24 {
					batch, s.now = append(batch, s.generateHour()...), s.now.Add(time.Hour)
				}
				s.sendTransactions(batch)
				s.advanceClock(0)
			}
			for _, fileName := range selectEnds(f.listFiles(s.DataDirectory)) {
				t.Log("damaging", fileName)
				f.sellAndSync(1)
				s.sendTransactions(s.generateHour())
				s.Kill()
				path := filepath.Join(s.DataDirectory, fileName)
				if info, err := os.Stat(path); err == nil && info.Size() > 0 {
					f.damageFile(path, damage)
				}
				if err := s.Restart(f.ctx); err != nil {
					if !strings.Contains(err.Error(), "--rebuild") {
						t.Fatalf("the gateway did not start, and does not name --rebuild: %v", err)
					}
					s.ExtraArguments = []string{"--rebuild"}
					f.requireNoError(s.Restart(f.ctx))
					s.ExtraArguments = nil
				}
				s.advanceClock(time.Hour)
				s.waitUntilAcked()
				if len(f.listGaps()) > 0 {
					s.replayJournal(formatDate(0))
				}
				f.requireOracleTotalsWithoutGaps()
			}
		})
	}
}
