package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// plantedCutBug replaces the expression correct with faulty in a file of package cut, and must fail the test testName.
// All of them share one build, in which an environment variable selects one.
type plantedCutBug struct{ name, testName, file, correct, faulty string }

const (
	faultSeedTest = "TestPromisesHoldWithCuts"
	busySeedTest  = "TestPromisesHoldWithCompetingSealers"
	// bugSwitchSource is an additional file of that build.
	bugSwitchSource = `package cut

import "os"

var plantedBug = os.Getenv("STORESUM_PLANTED_BUG")

func choose[T any](name string, faulty, correct T) T {
	if plantedBug == name {
		return faulty
	}
	return correct
}
`
)

var plantedCutBugs = []plantedCutBug{
	{
		"a sealer passes no barrier", busySeedTest, "shard_replica.go", "n.Replica.StartBarrier",
		"func(_ uint64, _ []chain.ShardCode, done func([]chain.StoreCode, error)) { done(nil, nil) }",
	},
	{
		"a barrier covers the ids heard during it", busySeedTest, "shard_replica.go", "s.recordBarrier",
		`func(ids []ID, stores []StoreState, unavailable []chain.StoreCode) {
			s.recordBarrier(append(r.view.listAwaitedIDs(), ids...), stores, unavailable)
		}`,
	},
	{"a start adds no marker", faultSeedTest, "floor.go", "ID{Incarnation: incarnation}", "ID{}"},
	{"one floor confirms a cut", faultSeedTest, "view.go", "v.isQuorum(t.holders)", "true"},
	{"a read counts an earlier probe", busySeedTest, "round.go", "probeID >= r.minProbeID", "true"},
	{
		"a store that a barrier has missed is unavailable in only one cut", faultSeedTest, "shard_replica.go",
		"r.sealer.sealCut",
		"func(states []StoreState) *Cut { c := r.sealer.sealCut(states); r.sealer.isComplete = true; return c }",
	},
	{"an ack waits for no cut", busySeedTest, "ack.go", "c.hasState(store, pushed)", "true"},
	{"conflict_saved waits for no cut", faultSeedTest, "ack.go", "c.Covers(request)", "true"},
	{
		"a cut needs a majority of the members", "TestShardWithAQuorumWorksBesideHalfOfTheMembers", "shard_replica.go",
		"p.isStaged", `func(ids []string, now time.Duration) bool {
			return p.isStaged(ids, now) && 2*len(ids) > len(r.node.catalog.ListRegisterMembers())
		}`,
	},
	{"a shard without a quorum is answered", busySeedTest, "round.go", "view.isQuorum(covered)", "covered != 0"},
	{
		"an unready store counts toward a quorum", "TestStoreWithoutAReadyQuorumIsUnavailable", "round.go",
		"counted &^ holders", "counted",
	},
	{"a floor takes any cut", busySeedTest, "floor.go", "stamp.Covers(f.stamp.ID)", "stamp.isCut()"},
	{"a frame is applied to another base", busySeedTest, "frame_chain.go", "frame.Base == c.applied.ID", "true"},
	{
		"a sealer outlasts damage", faultSeedTest, "shard_replica.go", "state.Incarnation != r.state.Incarnation",
		"r.sealer == nil",
	},
	{
		"a status of another placement counts", "TestReaderOfAnOldPlacementAnswersNoOldCut", "node.go",
		"status.CatalogDigest == n.catalogDigest", "true",
	},
	{"a move needs only the old floors", faultSeedTest, "view.go", "placed.GetFinalReplicas()", "placed.Replicas"},
}

// buildPlantedCutBugs returns the path of the test binary.
func buildPlantedCutBugs(t *testing.T) string {
	t.Helper()
	directory, sources := t.TempDir(), map[string]string{"planted.go": bugSwitchSource}
	packageDirectory, err := filepath.Abs("../../../internal/aggregator/cut")
	if err != nil {
		t.Fatal(err)
	}
	for _, bug := range plantedCutBugs {
		if sources[bug.file] == "" {
			source, _ := os.ReadFile(filepath.Join(packageDirectory, bug.file)) // An unreadable file has no match.
			sources[bug.file] = string(source)
		}
		if count := strings.Count(sources[bug.file], bug.correct); count != 1 {
			t.Fatalf("%s has %q %d times, expected once", bug.file, bug.correct, count)
		}
		choice := fmt.Sprintf("choose(%q, %s, %s)", bug.name, bug.faulty, bug.correct)
		sources[bug.file] = strings.Replace(sources[bug.file], bug.correct, choice, 1)
	}
	replacements := map[string]string{}
	for name := range sources {
		replacements[filepath.Join(packageDirectory, name)] = filepath.Join(directory, name)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
	sources["overlay.json"] = string(overlay)
	for name, source := range sources {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	binaryPath := filepath.Join(directory, "simulation.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-o", binaryPath,
		"-overlay", filepath.Join(directory, "overlay.json"), ".").CombinedOutput()
	if err != nil {
		t.Fatalf("the build with the planted bugs fails: %v\n%s", err, output)
	}
	return binaryPath
}

func TestPlantedCutBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped with -short")
	}
	binaryPath := buildPlantedCutBugs(t)
	for _, bug := range plantedCutBugs {
		t.Run(bug.name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), binaryPath, "-test.run", "^"+bug.testName+"$", "-stop-at-failure",
				"-first-seed", fmt.Sprint(*firstSeed), "-seed-count", "1000")
			command.Env = append(os.Environ(), "STORESUM_PLANTED_BUG="+bug.name)
			output, _ := command.CombinedOutput()
			failure := failurePattern.Find(output)
			if failure == nil {
				t.Fatalf("no seed of %s has failed:\n%.300s", bug.testName, output)
			}
			t.Logf("%s", failure)
		})
	}
}
