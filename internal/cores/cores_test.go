package cores

import (
	"math"
	"testing"
)

func TestQuotaBelowTheCPUCountGetsNoSpareProcessors(t *testing.T) {
	for _, test := range []struct {
		runtimeCount, cpuCount            int
		quota                             float64
		expectedCores, expectedProcessors int
	}{
		{4, 4, math.Inf(1), 4, 8},
		{32, 32, math.Inf(1), 32, 36},
		{4, 4, 4, 4, 8},
		{4, 4, 16, 4, 8},
		{4, 4, 3.5, 4, 4},
		{2, 2, 0.5, 1, 2},
		{4, 32, 4, 4, 4},
		{4, 32, math.Inf(1), 4, 4},
	} {
		coreCount, processorCount := computeCounts(test.runtimeCount, test.cpuCount, test.quota)
		if coreCount != test.expectedCores || processorCount != test.expectedProcessors {
			t.Errorf("%+v: got %d cores and %d processors", test, coreCount, processorCount)
		}
	}
}
