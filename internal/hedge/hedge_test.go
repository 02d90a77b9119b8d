package hedge

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// buildAttempt returns an attempt that has outcome after some seconds, or "cancelled".
func buildAttempt(seconds time.Duration, outcome string) func(context.Context) string {
	return func(ctx context.Context) string {
		select {
		case <-time.After(seconds * time.Second):
			return outcome
		case <-ctx.Done():
			return "cancelled"
		}
	}
}

func TestCallOutcomeAndDuration(t *testing.T) {
	for expected, test := range map[string]struct {
		primary, backup func(context.Context) string
		// diagnoses holds the results of Check at 10 s, 20 s and so on. The last one repeats.
		diagnoses []Progress
	}{
		"ok after 5s":             {buildAttempt(5, "ok"), nil, nil},
		"failed, ok after 8s":     {buildAttempt(5, "failed"), buildAttempt(3, "ok"), nil},
		"failed, ok after 18s":    {buildAttempt(15, "failed"), buildAttempt(3, "ok"), []Progress{Working}},
		"cancelled, ok after 13s": {buildAttempt(55, "ok"), buildAttempt(3, "ok"), []Progress{Late}},
		"failed, ok after 17s":    {buildAttempt(15, "failed"), buildAttempt(7, "ok"), []Progress{Late}},
		"ok after 35s":            {buildAttempt(35, "ok"), buildAttempt(3, "failed"), []Progress{Stalled}},
		// The second backup gets no token.
		"ok after 55s":                {buildAttempt(55, "ok"), buildAttempt(15, "ok"), []Progress{Late, Working, Late}},
		"ok after 45s":                {buildAttempt(45, "ok"), buildAttempt(15, "ok"), []Progress{Stalled, Working}},
		"cancelled, failed after 13s": {buildAttempt(55, "ok"), buildAttempt(3, "failed"), []Progress{Lost}},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, checkCount := time.Now(), 0
			call := Call[string]{
				Replica: &Replica{}, Limiter: &Limiter{Burst: 1},
				Primary: test.primary, Backup: test.backup, Delay: 10 * time.Second,
				IsFinal: func(outcome string) bool { return strings.HasSuffix(outcome, "ok") },
				Combine: func(primary, backup string) string { return primary + ", " + backup },
				Check: func() (Progress, time.Duration) {
					checkCount++
					return test.diagnoses[min(checkCount, len(test.diagnoses))-1], 10 * time.Second
				},
			}
			if actual := fmt.Sprint(call.Run(t.Context()), " after ", time.Since(start)); actual != expected {
				t.Errorf("got %q, expected %q", actual, expected)
			}
		})
	}
}

func TestLimiterAllowsItsBurstAndATenthOfTheRequests(t *testing.T) {
	limiter, tokenCount := Limiter{Burst: 20}, 0
	for range 10_001 {
		limiter.CountRequest()
		hasToken := limiter.TakeToken()
		if hasToken {
			tokenCount++
		}
	}
	if tokenCount != 1020 {
		t.Errorf("got %d tokens, expected 1020", tokenCount)
	}
}
