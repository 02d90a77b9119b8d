package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// plantedBug replaces the text correct with faulty in a file of package replica, or in one relative to it.
type plantedBug struct{ name, file, correct, faulty string }

var plantedBugs = []plantedBug{
	{"no read barrier", "barrier.go", "sh.IsQuorum(covered)", "covered|1 != 0"},
	{"ack without a quorum", "push.go", "s.selectAnnouncers(delta.Summary) & s.selectReady()", "1<<63 - 1"},
	{"no recovery at start", "recovery.go", "!isAllowed || !merged.Includes(sources)", "!isAllowed && sources == 0"},
	{"commit without a quorum", "commit.go", " || !s.shard.IsQuorum(announcers)", ""},
	{"a push ignores a later promise", "push.go", "case promised > head.Epoch:", "case false:"},
	{"a move needs only the old majority", "quorum/quorum.go", " && set.HasMajorityOf(t.Next)", ""},
	{"a move needs only the new majority", "quorum/quorum.go", "set.HasMajorityOf(t.Current) && ", ""},
	{
		"a peer's entries survive its restart", "peer.go",
		"*s.entries[m.index] = entry{}", "if s.entries[m.index].isReady { m.unreadyCount-- }",
	},
	{
		"no version jump after a claim that was not unanimous", "../../gateway/uplink/grant.go",
		"!grant.Unanimous && grant.Epoch > 1", "false",
	},
	{"a claim ignores a voter that is ahead", "claim.go", " || voters&s.selectAhead() != 0", ""},
	{"recovery needs only a majority", "recovery.go", "!merged.Includes(sources)", "!sh.IsQuorum(merged & sources)"},
	{"one saved in-sync set is trusted", "exclusion/exclusion.go", "savers.Includes(local.InSync)", "savers != 0"},
	{"votes count an excluded replica", "exclusion/exclusion.go", "return set & e.InSync", "return set"},
	{"an exclusion ends without the others' agreement", "exclusion/exclusion.go", "if e.IsBound() {", "if e.IsActive() {"},
	{"a conflict is confirmed before it is saved", "conflict.go", "s.shard.isWriteQuorum(savers)", "true || savers != 0"},
}

var plantedQuorumBugs = []plantedBug{
	{"votes of any incarnations count together", "quorum/quorum.go", "return member == 0 ||", "return true ||"},
}

var plantedHandoverBugs = []plantedBug{
	{"a catalog alone deletes a shard", "handover.go", "len(entries[code]) > 0", "false"},
	{"one copy is enough to delete a shard", "handover.go", "2*count > len(ids)", "count > 0"},
}

var plantedMajorityLossBugs = []plantedBug{
	{"a minority's state is trusted", "recovery.go", "n.hasLostMajority(s) && ", "false && "},
	{"a restart forgets an empty disk", "recovery.go", " || n.state.emptyStores[s.code]", ""},
	{"a ready survivor need not promise", "majority_loss.go", "restored.Includes(s.selectReady())", "true"},
}

var plantedReturnedStateBugs = []plantedBug{
	{"a ready replica takes any state", "write.go", "s.queued[0].isRepair && ", "false && "},
	{"an old disk recovers beside ready replicas", "majority_loss.go", "s.summary != nil && n.lacks", "false && n.lacks"},
	{"a restored disk is not empty", "recovery.go", "wasEmpty: isEmpty", "wasEmpty: isEmpty && summary == nil"},
}

var plantedSkippedMoveBugs = []plantedBug{
	{"a recovery ignores former replicas", "recovery.go", "n.awaitsFormerReplica(s) || ", ""},
	{"any two former replicas are a majority", "skipped_move.go", `strings.Join(leftIDs, ",")`, `strings.Join(nil, ",")`},
	{"a member need not have skipped", "skipped_move.go", "(skipped | s.selectEmpty())", "(skipped | sh.Current)"},
}

var plantedFullDiskBugs = []plantedBug{
	{"a full disk recovers without an announced state", "recovery.go", "!s.local.head.Less(e.announced) && ", ""},
}

var plantedRepairBugs = []plantedBug{
	{"a repair waits for a failing disk", "../repair/plan.go", "(cannotWrite || ", "(cannotWrite && false || "},
}

var plantedConfirmationBugs = []plantedBug{
	{"any peer confirms the catalog", "confirmation.go", "2*count >= n.memberCount", "count >= 2"},
	{"an old disk confirms the catalog", "confirmation.go", "return n.hasMergedCatalog && ", "return "},
}

var plantedRegisterBugs = []plantedBug{
	{"a restarted node votes at once", "../control/vote.go", "!p.isMerged && n.isVoter(p.id)", "p == nil"},
	{"recovery counts a delayed report", "../control/vote.go", " && p.isConfirmed()", ""},
	{"a proposer ignores an accepted proposal", "../control/round.go", "if !vote.hasProposal() {", "if true {"},
	{"a proposer skips the promises", "../control/round.go", "n.hasVotes(hasPromised)", "hasPromised != nil"},
	{"a promise counts before its proposal is joined", "../control/round.go", " && n.state.includes(p.report.Vote)", ""},
	{"a proposal needs no quorum", "../control/round.go", "n.hasVotes(hasAccepted)", "hasAccepted != nil"},
	{"half of the members are a quorum", "../control/record.go", "2*count > len", "2*count >= len"},
	{"the expected version is ignored", "../control/request.go", "r.expected != n.state.Record.Version", "false"},
	{"an ack precedes the majority", "../control/request.go", "n.isMajority(memberCount)", "memberCount >= 0"},
	{"a fork is installed", "../control/learning.go", "n.value.CheckSuccessor(value)", "error(nil)"},
}

var plantedStopBugs = []plantedBug{
	{"two sets of witnesses are disjoint", "../control/stop.go", " && 2*len(witnesses) > len(stop.WitnessIDs)", ""},
	{"any count of witnesses is enough", "../control/stop.go", "n.isQuorum(witnesses) ||", "true ||"},
}

var plantedInSyncBugs = []plantedBug{
	{"a quorum needs no in-sync majority", "../control/in_sync.go", "2*inSyncCount > len(inSyncIDs)", "inSyncCount >= 0"},
	{"one merged voter of each quorum is enough", "../control/vote.go", "> maxLostCount", "> min(1, maxLostCount)"},
}

var failurePattern = regexp.MustCompile(`seed \d+: at .*`)

// TestPlantedBugsAreCaught requires the seeds of TestPromisesHoldUnderFaults to fail on a build with each bug.
func TestPlantedBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestPromisesHoldUnderFaults", plantedBugs)
}

func TestPlantedQuorumBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestPromisesHoldWithFiveReplicas", plantedQuorumBugs)
	requireFailures(t, "TestUnreadyMajorityOfFiveAnswersNoOldVersion", []plantedBug{
		{"a quorum of sources need not be ready", "recovery.go", "&s.selectReady()&unbound", "&unbound"},
	})
}

func TestPlantedHandoverBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestPromisesHoldWhenPlacementsSkipMoves", plantedHandoverBugs)
}

func TestPlantedReturnedStateBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestNoOldDiskEndsTheRefusalAfterRepeatedLosses", plantedReturnedStateBugs)
}

func TestPlantedMajorityLossBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestNoOldVersionIsAnsweredAfterAMajorityLoss", plantedMajorityLossBugs)
}

func TestPlantedSkippedMoveBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestOutdatedFormerReplicasHideNoMajorityLoss", plantedSkippedMoveBugs)
}

func TestPlantedFullDiskBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestPromisesHoldWhenReplicasRestartOnFullDisks", plantedFullDiskBugs)
}

func TestPlantedRepairBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestRepairEndsDespiteAFaultAtEachStep", plantedRepairBugs)
}

func TestPlantedConfirmationBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestNoConfirmedCatalogPredatesAnAcknowledgedEdit", plantedConfirmationBugs)
}

func TestPlantedRegisterBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestRegisterHoldsUnderFaults", plantedRegisterBugs)
}

func TestPlantedStopBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestNoProcessRecoversFromAStopThatAnEditHasFollowed", plantedStopBugs)
}

func TestPlantedInSyncBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestNoProcessRecoversFromInSyncMembersThatMissedAnEdit", plantedInSyncBugs)
}

func TestPlantedMembershipBugIsCaught(t *testing.T) {
	requireFailures(t, "TestOutgoingMembersConfirmNoCatalogAfterAnEditOfTheNewOnes", []plantedBug{
		{"a vote for other members is ignored", "../control/node.go", "ChangesMembers(n.value, n.proposed)", "false"},
	})
}

func TestPlantedReservedVersionBugsAreCaught(t *testing.T) {
	requireFailures(t, "TestPromisesHoldWithReservedVersions", plantedReservedVersionBugs)
}

func requireFailures(t *testing.T, testName string, bugs []plantedBug) {
	if testing.Short() {
		t.Skip("skipped with -short")
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath, err := bug.writeOverlay(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-timeout=0",
				"-run", "^"+testName+"$", ".", "-stop-at-failure",
				"-first-seed", fmt.Sprint(*firstSeed), "-seed-count", fmt.Sprint(*seedCount),
			).CombinedOutput()
			failure := failurePattern.Find(output)
			if failure == nil {
				t.Fatalf("none of %d seeds failed:\n%s", *seedCount, output)
			}
			t.Logf("%s", failure)
		})
	}
}

func (b plantedBug) writeOverlay(directory string) (string, error) {
	path, err := filepath.Abs(filepath.Join("../../../internal/aggregator/replica", b.file))
	if err != nil {
		return "", err
	}
	source, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), b.correct); count != 1 {
		return "", fmt.Errorf("%s has %q %d times, expected once", path, b.correct, count)
	}
	faultyPath, overlayPath := filepath.Join(directory, "faulty.go"), filepath.Join(directory, "overlay.json")
	faulty := strings.ReplaceAll(string(source), b.correct, b.faulty)
	if err := os.WriteFile(faultyPath, []byte(faulty), 0o600); err != nil {
		return "", err
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: faultyPath}}) // Strings always encode.
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
