//go:build !linux

package stormbench

// ReserveCores reserves no CPU: pinning needs Linux.
func ReserveCores(_, _ int) ([]int, error) { return nil, nil }

func releaseCores() error { return nil }
