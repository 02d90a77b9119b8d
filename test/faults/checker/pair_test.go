package checker

import (
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestPromisesHoldWithAPairedStore(t *testing.T) {
	report, err := RunLocal(t.Context(), LocalOptions{
		Seed: 1, Binary: clustertest.GetBinary(t), Directory: createRunDirectory(t), FaultCount: 30, HasPair: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	if !report.HasPassed() {
		t.Fatal("the history has violations or undecided cells")
	}
}
