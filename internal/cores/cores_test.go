package cores

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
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

func TestProcessorsAreAddedOnlyWhileOverloadIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports, counts := make(chan struct{}, 1), make(chan int, 10)
		defer close(reports)
		go followOverload(reports, func(isOverloaded bool) {
			counts <- processorState{usualCount: 8, isOverloaded: isOverloaded}.computeProcessorCount(4)
		})
		for range 3 {
			reports <- struct{}{}
			time.Sleep(overloadDuration * 3 / 4)
		}
		if count := <-counts; count != 16 || len(counts) > 0 {
			t.Fatalf("an overload set %d processors and then changed them %d times, expected 16 and 0", count, len(counts))
		}
		if count := <-counts; count != 8 {
			t.Errorf("%d processors after the overload, expected 8", count)
		}
	})
}

func TestSpareProcessorsAreSuspendedExceptInOverload(t *testing.T) {
	for isOverloaded, expected := range map[bool]int{false: 4, true: 16} {
		state := processorState{usualCount: 8, isOverloaded: isOverloaded, suspensionCount: 1}
		if actual := state.computeProcessorCount(4); actual != expected {
			t.Errorf("%+v has %d processors on 4 cores, expected %d", state, actual, expected)
		}
	}
}
