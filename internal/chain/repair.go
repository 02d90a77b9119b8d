package chain

import (
	"cmp"
	"strings"
	"time"
)

const (
	defaultReplaceAfter = 30 * time.Minute
	// minReplaceAfter exceeds the timeouts after which the replicas and the register exclude a silent node.
	minReplaceAfter = 5 * time.Second
)

// GetReplaceAfter returns how long an aggregator is silent before its shards move, and false if they never do.
func (c *Catalog) GetReplaceAfter() (timeout time.Duration, isEnabled bool) {
	return cmp.Or(time.Duration(c.ReplaceAfterSeconds)*time.Second, defaultReplaceAfter), c.ReplaceAfterSeconds >= 0
}

// parseReplaceAfter converts File.ReplaceAfter to Catalog.ReplaceAfterSeconds.
func parseReplaceAfter(text string) (seconds int64, isValid bool) {
	switch text = strings.ToLower(strings.ReplaceAll(text, " ", "")); text {
	case "":
		return 0, true
	case "never":
		return -1, true
	}
	timeout, err := time.ParseDuration(text)
	return int64(timeout / time.Second), err == nil && timeout >= minReplaceAfter && timeout%time.Second == 0
}

// countRegularAggregators returns the number of aggregators that are not spares.
func (f *File) countRegularAggregators() (count int) {
	for _, aggregator := range f.Aggregators {
		if !aggregator.Spare {
			count++
		}
	}
	return count
}
