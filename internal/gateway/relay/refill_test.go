package relay

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/vfs"
)

// BenchmarkRefill times how long an empty relay needs to regain two copies of 18 days of a large store.
func BenchmarkRefill(b *testing.B) {
	const lineCount, lineBytes = 300_000, 600
	for b.Loop() {
		b.StopTimer()
		var relays [2]*Relay
		for index, lane := range []string{"a", "b"} {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				if reply, err := relays[1-index].ReceivePush(body); err == nil {
					_ = httpapi.WriteJSON(writer, reply) // The sender retries.
				}
			}))
			b.Cleanup(server.Close)
			directory, err := vfs.Lock(b.TempDir())
			if err == nil {
				relays[index], err = Open(Config{
					Outbox: outbox.Config{Directory: directory, Key: make([]byte, outbox.MinKeyBytes)}, Lane: lane,
					Peer: client.NewEndpoint(server.Listener.Addr().String(), ""), Logger: slog.New(slog.DiscardHandler),
				})
			}
			if err != nil {
				b.Fatal(err)
			}
		}
		lines := slices.Repeat([][]byte{[]byte(strings.Repeat("x", lineBytes))}, lineCount)
		if err := errors.Join(relays[0].outbox.Stage(lines, time.Now(), nil), relays[0].outbox.Commit()); err != nil {
			b.Fatal(err)
		}
		b.SetBytes(lineCount * lineBytes)
		b.StartTimer()
		ctx, cancel := context.WithCancel(b.Context())
		var group sync.WaitGroup
		for _, relay := range relays {
			group.Go(func() { _ = relay.Run(ctx) }) // A failure shows as a timeout.
		}
		for relays[0].GetStatus().CopyCount+relays[1].GetStatus().CopyCount < 4 {
			time.Sleep(5 * time.Millisecond)
		}
		cancel()
		group.Wait()
		if err := errors.Join(relays[0].Close(), relays[1].Close()); err != nil {
			b.Fatal(err)
		}
	}
}
