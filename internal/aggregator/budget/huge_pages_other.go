//go:build !linux || race

package budget

// adviseHugePages does nothing. The race detector would allocate shadow memory for the whole range.
func adviseHugePages(int) {}
