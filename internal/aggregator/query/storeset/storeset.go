// Package storeset has the sets of store codes that a query intersects: a few dense masks with many sparse sets. An
// operation costs one step for each word that the sparse set has between the mask's first and last store.
package storeset

import (
	"math/bits"
	"slices"

	"github.com/storesum/storesum/client/model"
)

// Mask is a dense set. The zero value is empty.
type Mask struct {
	words model.StoreSet
	// firstWord is the index of the first word that is not 0.
	firstWord int
}

// NewMask returns the mask of stores, which it retains.
func NewMask(stores model.StoreSet) Mask {
	return Mask{stores, max(0, slices.IndexFunc(stores, func(word uint64) bool { return word != 0 }))}
}

// GetWordCount returns the length of a model.StoreSet that can hold every store of m.
func (m Mask) GetWordCount() int { return len(m.words) }

// Sparse is an immutable set, as its non-zero words in ascending order. The zero value is empty.
type Sparse []word

type word struct {
	index int
	bits  uint64
}

// NewSparse returns the set of the stores that are in both a and b.
func NewSparse(a, b model.StoreSet) (s Sparse) {
	for index := range min(len(a), len(b)) {
		if common := a[index] & b[index]; common != 0 {
			s = append(s, word{index, common})
		}
	}
	return s
}

// Append returns s with code, which is above all of its codes. It modifies s, so only the builder of s may call it.
func (s Sparse) Append(code uint32) Sparse {
	if len(s) == 0 || s[len(s)-1].index != int(code/64) {
		s = append(s, word{index: int(code / 64)})
	}
	s[len(s)-1].bits |= 1 << (code % 64)
	return s
}

// Change is the insertion or the removal of one store.
type Change uint32

// NewChange returns the change after which a set has code, or lacks it.
func NewChange(code uint32, isInserted bool) Change {
	if isInserted {
		return Change(code<<1 | 1)
	}
	return Change(code << 1)
}

// ApplyChanges returns a new set, and sorts changes. The insertion of a store overrides its removal.
func (s Sparse) ApplyChanges(changes []Change) Sparse {
	slices.Sort(changes)
	result := make(Sparse, 0, len(s)+min(len(changes), 8))
	for len(changes) > 0 {
		changed := word{index: int(changes[0] >> 7)}
		for ; len(s) > 0 && s[0].index < changed.index; s = s[1:] {
			result = append(result, s[0])
		}
		if len(s) > 0 && s[0].index == changed.index {
			changed, s = s[0], s[1:]
		}
		for ; len(changes) > 0 && int(changes[0]>>7) == changed.index; changes = changes[1:] {
			bit := changes[0] >> 1 % 64
			changed.bits = changed.bits&^(1<<bit) | uint64(changes[0]&1)<<bit
		}
		if changed.bits != 0 {
			result = append(result, changed)
		}
	}
	return append(result, s...)
}

// IsSame reports whether both sets are the same value in memory, which implies that they are equal.
func (s Sparse) IsSame(other Sparse) bool {
	return len(s) == len(other) && (len(s) == 0 || &s[0] == &other[0])
}

// clipWords returns the words of s between the first and the last word of m.
func (s Sparse) clipWords(m Mask) Sparse {
	if len(s) > 0 && s[0].index < m.firstWord {
		s = s[s.findWord(m.firstWord):]
	}
	if len(s) > 0 && s[len(s)-1].index >= len(m.words) {
		s = s[:s.findWord(len(m.words))]
	}
	return s
}

// findWord returns the position of the first word whose index is at least index. slices.BinarySearchFunc would take an
// indirect call for each step.
func (s Sparse) findWord(index int) int {
	low, high := 0, len(s)
	for low < high {
		if middle := (low + high) / 2; s[middle].index < index {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// Overlaps reports whether a store of s is in m.
func (s Sparse) Overlaps(m Mask) bool {
	for _, w := range s.clipWords(m) {
		if w.bits&m.words[w.index] != 0 {
			return true
		}
	}
	return false
}

// CountIn returns the number of the stores of s that are in m.
func (s Sparse) CountIn(m Mask) (count int) {
	for _, w := range s.clipWords(m) {
		count += bits.OnesCount64(w.bits & m.words[w.index])
	}
	return count
}

// AddTo inserts the stores of s that are in m into target, and reports whether there are any. It gives target no
// trailing zero.
func (s Sparse) AddTo(target *model.StoreSet, m Mask) bool {
	s = s.clipWords(m)
	for len(s) > 0 && s[len(s)-1].bits&m.words[s[len(s)-1].index] == 0 {
		s = s[:len(s)-1]
	}
	if len(s) == 0 {
		return false
	}
	if missingCount := s[len(s)-1].index + 1 - len(*target); missingCount > 0 {
		*target = append(slices.Grow(*target, len(m.words)-len(*target)), make([]uint64, missingCount)...)
	}
	words := *target
	for _, w := range s {
		words[w.index] |= w.bits & m.words[w.index]
	}
	return true
}

// AppendCodes appends, ascending, the stores of s that are in m.
func (s Sparse) AppendCodes(codes []uint32, m Mask) []uint32 {
	for _, w := range s.clipWords(m) {
		for common := w.bits & m.words[w.index]; common != 0; common &= common - 1 {
			codes = append(codes, uint32(64*w.index+bits.TrailingZeros64(common)))
		}
	}
	return codes
}

// ListCodes returns the stores of s, ascending.
func (s Sparse) ListCodes() (codes []uint32) {
	for _, w := range s {
		for remaining := w.bits; remaining != 0; remaining &= remaining - 1 {
			codes = append(codes, uint32(64*w.index+bits.TrailingZeros64(remaining)))
		}
	}
	return codes
}
