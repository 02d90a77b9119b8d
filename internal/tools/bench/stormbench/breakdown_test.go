package stormbench

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

func TestPageSecondsKeepRefusalsApartFromLatencies(t *testing.T) {
	stormStart, page := time.Unix(100, 0), &workload.Query{Kind: workload.Page}
	samples := []sample{
		{Query: page, scheduled: stormStart.Add(-time.Millisecond), latency: 2 * time.Millisecond},
		{Query: page, scheduled: stormStart, latency: 5 * time.Millisecond},
		{Query: page, scheduled: stormStart.Add(time.Second / 2), latency: answerTimeout, refusal: errors.New("busy")},
	}
	expected := []PageSecond{{-1, Latencies{1, 2, 2, 2, 2}, 0}, {0, Latencies{1, 5, 5, 5, 5}, 1}}
	if actual := listPageSeconds(samples, stormStart); !slices.Equal(actual, expected) {
		t.Errorf("the seconds are %v, expected %v", actual, expected)
	}
}
