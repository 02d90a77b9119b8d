package arena

import (
	"math/bits"
	"sync"
)

// classCount limits a Pool to arrays of 2^22 elements. Larger ones are not rounded up, and not kept.
const classCount = 23

// Pool recycles arrays by their size, which it rounds up to a power of two. The zero value is ready. It is safe for
// concurrent use.
type Pool[T any] struct{ classes [classCount]sync.Pool }

// Array is a loan of a Pool.
type Array[T any] struct{ Elements []T }

// Get returns an array of at least length elements. Each is zero, or as an earlier user has left it.
func (p *Pool[T]) Get(length int) *Array[T] {
	if class := bits.Len(uint(max(length, 1) - 1)); class < classCount {
		if array, found := p.classes[class].Get().(*Array[T]); found {
			return array
		}
		length = 1 << class
	}
	return &Array[T]{make([]T, length)}
}

// Put recycles array, which may be nil.
func (p *Pool[T]) Put(array *Array[T]) {
	if array == nil {
		return
	}
	if class := bits.Len(uint(len(array.Elements) - 1)); class < classCount {
		p.classes[class].Put(array)
	}
}
