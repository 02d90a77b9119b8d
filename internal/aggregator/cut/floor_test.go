package cut

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestFloorTakesOnlyACutThatCoversIt(t *testing.T) {
	var f floor
	f.reset(1)
	for _, step := range []struct {
		stamp    Stamp
		expected ID
	}{
		{Stamp{ID: ID{2, 1}}, ID{1, 0}},
		{Stamp{ID{2, 2}, []ID{{1, 0}}}, ID{2, 2}},
		{Stamp{ID{2, 1}, []ID{{1, 0}}}, ID{2, 2}},
		{Stamp{ID{3, 1}, []ID{{1, 0}, {2, 1}}}, ID{2, 2}},
		{Stamp{ID{3, 2}, []ID{{2, 3}}}, ID{3, 2}},
	} {
		f.raise(&step.stamp)
		if f.stamp.ID != step.expected {
			t.Fatalf("after %+v the floor is %v, expected %v", step.stamp, f.stamp.ID, step.expected)
		}
	}
}

// parsePlacement takes "abc", or "abc>abd" for a move.
func parsePlacement(number uint64, text string) chain.Placement {
	replicas, next, _ := strings.Cut(text, ">")
	shard := chain.Shard{Replicas: strings.Split(replicas, ""), Next: strings.Split(next, "")}
	return chain.Placement{Number: number, Shards: []chain.Shard{shard}}
}

func TestFloorIsKeptOnlyAcrossAnOrdinaryStepOfAMove(t *testing.T) {
	for _, test := range []struct {
		previous, next string
		expected       bool
	}{
		{"abc", "abc", true},
		{"abc", "abc>abd", true},
		{"abc>abd", "abc>abd", true},
		{"abc>abd", "abc", true},
		{"abc>abd", "abd", true},
		{"abc>abcde", "abcde", true},
		{"abcde>abc", "abc", false},   // a and b share no replica with c, d and e.
		{"abc>def", "abc>adg", false}, // a and d share none with b, c, e and f.
		{"abc", "abd", false},
		{"abc>abd", "abd>aed", false},
	} {
		previous := parsePlacement(1, test.previous)
		if actual := canKeepFloor(previous, parsePlacement(2, test.next), 0); actual != test.expected {
			t.Errorf("from %s to %s: %t, expected %t", test.previous, test.next, actual, test.expected)
		}
		if canKeepFloor(previous, parsePlacement(3, test.next), 0) {
			t.Errorf("from %s to %s: the floor is kept although a placement was skipped", test.previous, test.next)
		}
	}
}
