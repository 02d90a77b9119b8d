// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// childTestVariable holds the name of the test that a child process runs without its mark.
const childTestVariable = "STORESUM_KNOWN_BUG_TEST"

// ExpectFailure runs the calling test in a child process, and fails t unless the child fails with output that matches
// symptomPattern. So the test fails once its bug is fixed, and also if it fails for another reason. It returns true in
// the parent, which must then return, and false in the child:
//
//	if knownbug.ExpectFailure(t, `net sales are 900, expected 1000`) {
//		return
//	}
//
// A child process is necessary because a test cannot retract its own failure.
func ExpectFailure(t *testing.T, symptomPattern string) bool {
	t.Helper()
	if os.Getenv(childTestVariable) == t.Name() {
		return false
	}
	if err := requireSymptom(t, t.Name(), symptomPattern); err != nil {
		t.Fatal(err)
	}
	t.Logf("failed as expected, with symptom %q", symptomPattern)
	return true
}

// requireSymptom runs testName in a child process, and returns an error unless it fails with symptomPattern.
func requireSymptom(t *testing.T, testName, symptomPattern string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := []string{
		"-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$",
		fmt.Sprintf("-test.short=%t", testing.Short()),
	}
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		arguments = append(arguments, "-test.timeout="+time.Until(deadline).String())
	}
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), childTestVariable+"="+testName)
	output, err := command.CombinedOutput()
	if err == nil {
		return fmt.Errorf("%s passes: remove its ExpectFailure and its row in docs/known-issues.md", testName)
	}
	if !regexp.MustCompile(symptomPattern).Match(output) {
		return fmt.Errorf("%s fails without symptom %q: %w\n%s", testName, symptomPattern, err, output)
	}
	return nil
}
