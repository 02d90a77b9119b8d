// Package arena lends slices from one array that is reused, so that repeated work allocates nothing.
package arena

// maxRetainedLength bounds the array that an Arena keeps. Longer slices are left to the garbage collector.
const maxRetainedLength = 1 << 17

// Arena lends slices until it is reset. The zero value is ready. It is not safe for concurrent use.
type Arena[T any] struct{ elements []T }

// Allocate returns a slice of length, whose elements have arbitrary values. It is valid until Reset.
func (a *Arena[T]) Allocate(length int) []T {
	if length > maxRetainedLength/2 {
		return make([]T, length)
	}
	if cap(a.elements)-len(a.elements) < length { // Earlier loans keep the old array.
		a.elements = make([]T, 0, min(2*(cap(a.elements)+length), maxRetainedLength))
	}
	start := len(a.elements)
	a.elements = a.elements[:start+length]
	return a.elements[start : start+length : start+length]
}

// AllocateZeros is Allocate with zero values.
func (a *Arena[T]) AllocateZeros(length int) []T {
	elements := a.Allocate(length)
	clear(elements)
	return elements
}

// Reset ends all loans. The array still references what the elements did.
func (a *Arena[T]) Reset() { a.elements = a.elements[:0] }

// Clear is Reset for elements with pointers, which it drops.
func (a *Arena[T]) Clear() {
	clear(a.elements)
	a.Reset()
}
