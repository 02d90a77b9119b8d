package cores

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

func init() { TraceEvent("init")() }

// TraceEvent logs the start and duration of an event, for an experiment.
func TraceEvent(name string) func() {
	start := time.Now()
	return func() {
		if d := time.Since(start); os.Getenv("STORESUM_TRACE") != "" && (d > 30*time.Millisecond || name == "init") {
			fmt.Fprintln(os.Stderr, "EV", name, start.UnixMilli(), d.Milliseconds())
		}
	}
}

var variant = strings.Split(os.Getenv("STORESUM_EARLY_COLLECTION"), "-")

// HasVariant reports whether the experiment's variant includes name.
func HasVariant(name string) bool { return slices.Contains(variant, name) }
