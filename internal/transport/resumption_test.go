package transport

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
)

func FuzzPeekTicket(f *testing.F) {
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	for _, size := range []int{0, 54, 55, 4091, 4092, 65535} {
		record := append([]byte{22, 3, 1, byte(size >> 8), byte(size)}, bytes.Repeat([]byte{7}, size)...)
		f.Add(record)
		f.Add(record[:len(record)-1])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bufio.NewReader(bytes.NewReader(input))
		if ticket := peekTicket(reader); ticket != [bundle.TicketSize]byte{} && !bytes.Contains(input, ticket[:]) {
			t.Errorf("the ticket %x is not part of the input", ticket)
		}
		if remaining, err := io.ReadAll(reader); err != nil || !bytes.Equal(remaining, input) {
			t.Errorf("%d of %d bytes remain for TLS, with the error %v", len(remaining), len(input), err)
		}
	})
}
