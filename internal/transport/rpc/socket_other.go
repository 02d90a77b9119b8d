//go:build !linux

package rpc

func setSocketOptions(uintptr) {}
