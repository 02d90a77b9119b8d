package storeset

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/client/model"
)

func drawCodes(random *rand.Rand) (codes []uint32) {
	first, width := random.Uint32N(600), 1+random.Uint32N(600)
	for range [...]int{0, 1, 5, 300}[random.IntN(4)] {
		codes = append(codes, first+random.Uint32N(width))
	}
	return codes
}

func buildSet(codes []uint32) (set model.StoreSet) {
	for _, code := range codes {
		set.Add(code)
	}
	return set
}

func TestSparseAgreesWithAMap(t *testing.T) {
	random, members := rand.New(rand.NewPCG(1, 1)), map[uint32]bool{}
	var set Sparse
	for range 2000 {
		var changes []Change
		for _, isInserted := range []bool{false, false, true} {
			for _, code := range drawCodes(random) {
				changes, members[code] = append(changes, NewChange(code, isInserted)), isInserted
			}
		}
		maps.DeleteFunc(members, func(_ uint32, isMember bool) bool { return !isMember })
		random.Shuffle(len(changes), func(a, b int) { changes[a], changes[b] = changes[b], changes[a] })
		previous, previousCodes := set, set.ListCodes()
		set = set.ApplyChanges(changes)
		codes := slices.Sorted(maps.Keys(members))
		var appended Sparse
		for _, code := range codes {
			appended = appended.Append(code)
		}
		if !slices.Equal(set, appended) || !slices.Equal(set.ListCodes(), codes) ||
			!slices.Equal(previous.ListCodes(), previousCodes) {
			t.Fatalf("after the changes %v, the set has %v, expected %v", changes, set.ListCodes(), codes)
		}
		selected, initial := buildSet(drawCodes(random)), drawCodes(random)
		mask, common := NewMask(selected), slices.Collect(buildSet(codes).Intersect(selected).IterateCodes())
		target := append(slices.Repeat(model.StoreSet{1}, 20)[:0], buildSet(initial)...)
		found := set.Overlaps(mask)
		if set.AddTo(&target, mask) != found || found != (len(common) > 0) ||
			!slices.Equal(target, buildSet(append(initial, common...))) || set.CountIn(mask) != len(common) ||
			!slices.Equal(set.AppendCodes(nil, mask), common) ||
			!slices.Equal(NewSparse(buildSet(codes), selected).ListCodes(), common) {
			t.Fatalf("an intersection of %v with %x differs from %v", codes, selected, common)
		}
	}
}
