package shaper

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestShapedLinkDelaysAndLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The clock is simulated, so the duration is exact.
		target, receiver := net.Pipe()
		link := &Link{Shape: Shape{RoundTrip: 600 * time.Millisecond, BitsPerSecond: 256_000}}
		sender := link.WrapConnection(target)
		sent := bytes.Repeat([]byte("0123456789"), 32_000)
		go func() {
			_, _ = sender.Write(sent)
			sender.Close()
		}()
		start := time.Now()
		received, err := io.ReadAll(receiver)
		if err != nil || !bytes.Equal(received, sent) {
			t.Fatalf("received %d of %d bytes: %v", len(received), len(sent), err)
		}
		if elapsed, expected := time.Since(start), 10300*time.Millisecond; elapsed != expected {
			t.Errorf("the transfer took %s, expected %s", elapsed, expected)
		}
	})
}
