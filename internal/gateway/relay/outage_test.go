package relay

import (
	"testing"
	"time"
)

func TestSmallClockCorrectionIsNoPause(t *testing.T) {
	for name, c := range map[string]struct {
		monotonic, boot, wall time.Duration
		expected              bool
	}{
		"correction":                      {0, 0, 29 * time.Second, false},
		"pause":                           {30 * time.Second, 0, 0, true},
		"suspension":                      {0, 30 * time.Second, 30 * time.Second, true},
		"suspension of a virtual machine": {0, 0, 30 * time.Second, true},
	} {
		if actual := isPause(c.monotonic, c.boot, c.wall); actual != c.expected {
			t.Errorf("%s: isPause = %t, expected %t", name, actual, c.expected)
		}
	}
}
