package knownbug

import (
	"os"
	"strings"
	"testing"
)

func TestFailureWithSymptomPasses(t *testing.T) {
	t.Run("subtest (with punctuation)", func(t *testing.T) {
		if ExpectFailure(t, `total is \d+, expected 2`) {
			return
		}
		t.Fatal("total is 1, expected 2")
	})
}

func TestFailureWithOtherSymptomIsAnError(t *testing.T) {
	if os.Getenv(childTestVariable) == t.Name() {
		t.Fatal("setup failed")
	}
	err := requireSymptom(t, t.Name(), "total is 1")
	if err == nil || !strings.Contains(err.Error(), "setup failed") {
		t.Fatalf("error is %v, expected one with the child's output", err)
	}
}

func TestPassIsAnError(t *testing.T) {
	if os.Getenv(childTestVariable) == t.Name() {
		return
	}
	err := requireSymptom(t, t.Name(), "")
	if err == nil || !strings.Contains(err.Error(), "passes") {
		t.Fatalf("error is %v, expected one that says that the test passes", err)
	}
}
