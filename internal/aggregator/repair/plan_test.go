package repair

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// newPlanner returns a planner for nodes with one-letter ids, which have all caught up. A shard is "abc", or "abc>abd"
// while it moves. zones has a digit for each node from a on. The nodes in silent have not answered for an hour.
func newPlanner(zones, shards, silent string) *planner {
	p := &planner{catalog: &chain.Catalog{}, reports: map[string]*wire.RepairReport{}, storeBytes: 100}
	p.stalledCounts = map[chain.ShardCode]int{}
	var codes []chain.ShardCode
	for code, text := range strings.Fields(shards) {
		replicas, next, _ := strings.Cut(text, ">")
		shard := chain.Shard{Replicas: strings.Split(replicas, ""), Next: strings.Split(next, "")}
		codes, p.catalog.Placement.Shards = append(codes, chain.ShardCode(code)), append(p.catalog.Placement.Shards, shard)
		p.catalog.Stores = append(p.catalog.Stores, chain.Store{Shard: chain.ShardCode(code)})
	}
	for index, zone := range zones {
		id := string(rune('a' + index))
		p.catalog.Aggregators = append(p.catalog.Aggregators, chain.Aggregator{ID: id, Zone: string(zone)})
		report := &wire.RepairReport{CaughtUpShards: codes, AvailableBytes: 1000, SilenceMilliseconds: map[string]int64{}}
		for _, silentID := range silent {
			report.SilenceMilliseconds[string(silentID)] = time.Hour.Milliseconds()
		}
		if !strings.Contains(silent, id) {
			p.reports[id] = report
		}
	}
	return p
}

func (p *planner) describeStep() string {
	var codes []chain.ShardCode
	for code := range p.catalog.Placement.Shards {
		codes = append(codes, chain.ShardCode(code))
	}
	p.planStep(codes)
	var words []string
	for _, shard := range p.next.Shards {
		words = append(words, strings.TrimSuffix(strings.Join(shard.Replicas, "")+">"+strings.Join(shard.Next, ""), ">"))
	}
	if len(p.blockedShards) > 0 {
		words = append(words, fmt.Sprint("blocked", p.blockedShards))
	}
	return strings.Join(words, " ")
}

func TestPlanStep(t *testing.T) {
	markReplaced := func(p *planner) { p.catalog.Placement.Replaced = []string{"c"} }
	markCopying := func(p *planner) { markReplaced(p); p.reports["d"].CaughtUpShards = nil }
	for _, test := range []struct {
		name, zones, shards, silent, expected string
		edit                                  func(*planner)
	}{
		{"one empty node takes every shard", "11111", "abc abc", "c", "abc>abd abc>abd", nil},
		{"an empty node precedes the others", "1111111", "abc def", "c", "abc>abg def", nil},
		{"serving nodes share the shards", "111111", "abc abc def", "c", "abc>abd abc>abe def", nil},
		{"the target is in the free zone", "123123", "abc abc def", "c", "abc>abf abc>abf def", nil},
		{"a lost zone is not replaced in another", "1231", "abc", "c", "abc blocked[0]", nil},
		{"a silent node is no target", "1111", "abc", "cd", "abc blocked[0]", nil},
		{"a minority moves nothing", "1111", "abc", "bc", "abc", nil},
		{"one of two failed replicas moves first", "1111111", "abcde", "de", "abcde>abcef", nil},
		{"a full node passes shards on", "11111", "abc abc", "c", "abc>abd abc>abe", func(p *planner) {
			p.reports["d"].AvailableBytes = 300
		}},
		{"a leaving node is no target", "1111", "abc", "c", "abc blocked[0]", func(p *planner) {
			p.catalog.Aggregators[3].Leaving = true
		}},
		{"one observer is not enough", "1111", "abc", "c", "abc", func(p *planner) {
			p.reports["b"].SilenceMilliseconds["c"] = time.Minute.Milliseconds()
		}},
		{"a shard without a ready majority waits", "1111", "abc", "c", "abc", func(p *planner) {
			p.reports["b"].CaughtUpShards = nil
		}},
		{"replace_after is never", "1111", "abc", "c", "abc", func(p *planner) { p.catalog.ReplaceAfterSeconds = -1 }},
		{"a repair waits for the copy", "1111", "abc>abd", "c", "abc>abd", markCopying},
		{"a repair finishes", "1111", "abc>abd", "c", "abd", markReplaced},
		{"shards with one target finish together", "11111", "abc>abd abc>abd abc>abe", "c", "abc>abd abc>abd abe",
			func(p *planner) { markReplaced(p); p.reports["d"].CaughtUpShards = []chain.ShardCode{0} }},
		{"a repair finishes although the node is back", "1111", "abc>abd", "", "abd", markReplaced},
		{"a failed target cancels a repair", "1111", "abc>abd", "cd", "abc", markReplaced},
		{"a failed survivor of three cancels a repair", "1111", "abc>abd", "b", "abc", markReplaced},
		{"a failed survivor of five is skipped", "111111", "abcde>abdef", "bc", "abdef", markReplaced},
		{"an operator's move is left to its command", "1111", "abc>abd", "c", "abc>abd", nil},
		{"an operator's move that waits for a failed node is cancelled", "1111", "abc>abd", "b", "abc", nil},
	} {
		p := newPlanner(test.zones, test.shards, test.silent)
		if test.edit != nil {
			test.edit(p)
		}
		if actual := p.describeStep(); actual != test.expected {
			t.Errorf("%s: got %q, expected %q", test.name, actual, test.expected)
		}
	}
}
