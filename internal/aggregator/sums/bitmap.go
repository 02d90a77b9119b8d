package sums

import (
	"math/bits"
	"slices"
)

// Bitmap is a set of one shard's store indexes. Missing words are zero, so a Bitmap outlives the addition of stores.
type Bitmap []uint64

func countWords(bitCount int) int { return (bitCount + 63) / 64 }

// AppendFirstIndexes appends the words of the set of the indexes below count.
func AppendFirstIndexes(b Bitmap, count int) Bitmap {
	for b = slices.Grow(b, countWords(count)); count > 0; count -= 64 {
		b = append(b, 1<<min(64, count)-1)
	}
	return b
}

func (b Bitmap) getWord(index int) uint64 {
	if uint(index) < uint(len(b)) {
		return b[index]
	}
	return 0
}

// Contains reports whether the set has store.
func (b Bitmap) Contains(store int) bool { return b.getWord(store>>6)>>(store&63)&1 != 0 }

// Add inserts store.
func (b *Bitmap) Add(store int) {
	if missingCount := store>>6 + 1 - len(*b); missingCount > 0 {
		*b = append(*b, make(Bitmap, missingCount)...)
	}
	(*b)[store>>6] |= 1 << (store & 63)
}

func (b Bitmap) remove(store int) {
	if b.Contains(store) {
		b[store>>6] &^= 1 << (store & 63)
	}
}

// copyWith returns a set in which store is present or absent. It does not modify b, which snapshots share.
func (b Bitmap) copyWith(store int, isPresent bool) Bitmap {
	if b.Contains(store) == isPresent {
		return b
	}
	result := slices.Clone(b)
	result.Add(store)
	if !isPresent {
		result.remove(store)
	}
	return result
}

// Count returns the number of stores.
func (b Bitmap) Count() (count int) {
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// ContainsAll reports whether b has every store of other.
func (b Bitmap) ContainsAll(other Bitmap) bool {
	for index, word := range other {
		if word&^b.getWord(index) != 0 {
			return false
		}
	}
	return true
}

func (b Bitmap) overlaps(other Bitmap) bool {
	for index := range min(len(b), len(other)) {
		if b[index]&other[index] != 0 {
			return true
		}
	}
	return false
}

func (b Bitmap) isEmpty() bool {
	var union uint64
	for _, word := range b {
		union |= word
	}
	return union == 0
}

// IterateStores yields the stores in ascending order.
func (b Bitmap) IterateStores(yield func(int) bool) {
	for index, word := range b {
		for ; word != 0; word &= word - 1 {
			if !yield(index*64 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// setIntersection sets b, whose length stays, to the stores in both left and right.
func (b Bitmap) setIntersection(left, right Bitmap) Bitmap {
	count := min(len(b), len(left), len(right))
	for index, word := range left[:count] {
		b[index] = word & right[index]
	}
	for index := count; index < len(b); index++ {
		b[index] = 0
	}
	return b
}

// setDifference sets b, whose length stays, to the stores of left that right lacks.
func (b Bitmap) setDifference(left, right Bitmap) Bitmap {
	for index := range b {
		b[index] = left.getWord(index) &^ right.getWord(index)
	}
	return b
}

// addAll inserts those stores of other that fit in b.
func (b Bitmap) addAll(other Bitmap) {
	for index := range min(len(b), len(other)) {
		b[index] |= other[index]
	}
}

// bitmapStack lends temporary bitmaps of one length. Restoring size returns all those that were lent since.
type bitmapStack struct {
	words           Bitmap
	wordCount, size int
}

// allocate returns an empty bitmap.
func (s *bitmapStack) allocate() Bitmap {
	s.size += s.wordCount
	if s.size > len(s.words) {
		s.words = make(Bitmap, 2*s.size) // Earlier loans keep the old array.
	}
	result := s.words[s.size-s.wordCount : s.size : s.size]
	clear(result)
	return result
}

func (s *bitmapStack) restore(size int) { s.size = size }
