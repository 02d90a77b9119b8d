package arena

import (
	"slices"
	"testing"
)

func TestLoansDoNotOverlapAndRepeatWithoutAllocation(t *testing.T) {
	var a Arena[int]
	lengths := []int{0, 1, 5, 1000, 3, 20_000, 7}
	loans := make([][]int, len(lengths))
	lendAll := func() {
		a.Reset()
		for index, length := range lengths {
			loans[index] = a.AllocateZeros(length)
			for position := range loans[index] {
				loans[index][position] += index
			}
		}
	}
	for range 3 {
		lendAll()
		for index, loan := range loans {
			if !slices.Equal(loan, slices.Repeat([]int{index}, lengths[index])) || cap(loan) != len(loan) {
				t.Fatalf("loan %d was overwritten, or has room in another loan", index)
			}
		}
	}
	if count := testing.AllocsPerRun(5, lendAll); count != 0 {
		t.Errorf("repeating the loans took %g allocations", count)
	}
	a.Allocate(4 * maxRetainedLength)
	if cap(a.elements) > maxRetainedLength {
		t.Errorf("the arena retains %d elements", cap(a.elements))
	}
}
