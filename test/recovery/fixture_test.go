package recovery

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

var (
	fixtureDirectory = flag.String("fixture-directory", "testdata", "the directory of the fixtures")
	writesFixtures   = flag.Bool("write-fixtures", false, "write one fixture for each seed; see testdata/README.md")
)

// fixture is both tiers and the tills' journal at one moment. Its file is gzipped JSON.
type fixture struct {
	Time    time.Duration
	Files   map[string][]byte
	Central []byte // A wire.Delta from the empty state.
	Journal []*Transaction
}

// writeFixture runs a history with partial replays until shortly after a disk fault, and saves the result.
func writeFixture(seed uint64) {
	g := newGenerator(2*seed + 1)
	// A clearing is permanent. So is the earlier release's cancellation by a later day's void, which the oracle rejects.
	g.faultRate, g.clearRate, g.HasLaterDayVoids = PickOne(g.Random, 0.001, 0.04), 0, false
	g.generateUntil(2*OneDay + g.PickDuration(8*OneDay))
	fault := PickOne(g.Random, faultEmptyDisk, faultOldDisk, faultLogDamage, faultRebuild, faultCheckpointDamage)
	g.addStep(step{action: fault})
	g.hasFault, g.replayRate = true, PickOne(g.Random, 0, 0.4)
	r := newRunner(g.generateUntil(g.now+g.PickDuration(2*OneDay)), nil)
	if *traces {
		r.trace = os.Stdout
	}
	r.startGateway(nil, false)
	r.runSteps()
	if r.counters[string(fault)] == 0 {
		return
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	centralState := RequireValue(proto.Marshal(r.central.State.ReadDelta(0, &wire.Manifest{})))
	RequireNoError(json.NewEncoder(writer).Encode(fixture{r.now, r.disk.CopyFiles(), centralState, r.journal}))
	RequireNoError(writer.Close())
	path := filepath.Join(*fixtureDirectory, fmt.Sprintf("%s-%d.json.gz", fault, seed))
	RequireNoError(os.WriteFile(path, compressed.Bytes(), 0o644))
}

// openFixture starts this release on the fixture at path. The runner has a whole replay and two more days to run.
func openFixture(t *testing.T, path string) *runner {
	var saved fixture
	reader := RequireValue(gzip.NewReader(bytes.NewReader(RequireValue(os.ReadFile(path)))))
	RequireNoError(json.NewDecoder(reader).Decode(&saved))
	delta := &wire.Delta{}
	RequireNoError(proto.Unmarshal(saved.Central, delta))

	g := newGenerator(2 * uint64(len(saved.Journal)))
	g.now, g.KeyPrefix, g.faultRate, g.laneOutageRate = saved.Time+10*time.Minute, "new-", 0, 0
	r := newRunner(g.generateUntil(saved.Time+2*OneDay), nil)
	if *traces {
		r.trace = t.Output()
	}
	r.now, r.journal, r.journalLengths = saved.Time, saved.Journal, []int{len(saved.Journal)}
	r.central.State, r.central.PromisedEpoch = RequireValue(r.central.State.Join(delta)), delta.Summary.Epoch
	r.latest, r.startCount, r.lastAcceptTime = ReadVersion(r.central.State), 1000, r.now
	r.writeTrace("%s: %s", FormatTime(r.now), r.latest.FormatCoverage())
	// The directory may have an unsent settle and an unresolved conflict.
	r.affectedDays, r.isPrivacyExempt, r.hasConflict = NewDaySet(0, GetDay(r.now)), true, true
	r.awaitsAdoption, r.replayTime, r.replaySeed = true, r.now, uint64(len(saved.Journal))
	r.hasUnmarkedRecords = true
	r.startGateway(saved.Files, false)
	return r
}

func continueFixture(t *testing.T, path string) {
	r := openFixture(t, path)
	r.runSteps()
	r.finishHistory()
}

// The control totals of all 11 days of this fixture agree, and retention has deleted the first 7 days.
func TestUpgradeAddsNoMismatchToDeletedDays(t *testing.T) {
	r := openFixture(t, filepath.Join("testdata", "log_damage-184.json.gz"))
	for _, gap := range r.gateway.GetSummary().Gaps {
		if gap.Reason == wire.Gap_CONTROL_TOTAL_MISMATCH {
			t.Errorf("the upgraded summary has the gap %v, expected no mismatch", gap)
		}
	}
}

func TestQuarantinedDirectoriesEndExactAfterAWholeReplay(t *testing.T) {
	if *writesFixtures {
		for _, seed := range ListSeeds(*seedCount) {
			if err := CatchFailure(func() { writeFixture(seed) }); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
		return
	}
	paths, err := filepath.Glob(filepath.Join(*fixtureDirectory, "*.json.gz"))
	if len(paths) == 0 {
		t.Fatalf("%s has no fixture: %v", *fixtureDirectory, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			if err := CatchFailure(func() { continueFixture(t, path) }); err != nil {
				t.Error(err)
			}
		})
	}
}
