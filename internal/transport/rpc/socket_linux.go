package rpc

import "golang.org/x/sys/unix"

// unacknowledgedMilliseconds ends a connection across a partition. TCP's backoff would otherwise keep it silent long
// after the partition has healed.
const unacknowledgedMilliseconds = 3000

// setSocketOptions ignores errors, since the options only shorten delays.
func setSocketOptions(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, unacknowledgedMilliseconds)
	// No frame can overtake what the kernel has queued. This limits only unsent bytes, and so not the throughput.
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*chunkBytes)
}
