package checker

import (
	"os"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// createRunDirectory returns a directory that outlives a failed test, with the history in it.
func createRunDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "faultcheck-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the run's files are in", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	options := LocalOptions{Seed: 1, Binary: clustertest.GetBinary(t), Directory: createRunDirectory(t), FaultCount: 175}
	if testing.Short() {
		options.FaultCount = 30 // Three phases, which have every kind of process fault.
	}
	history, report, err := recordLocalHistory(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	if !report.HasPassed() {
		t.Fatal("the history has violations or undecided cells")
	}
	t.Run("PlantedErrorsAreDetected", func(t *testing.T) { testPlantedErrors(t, history) })
}
