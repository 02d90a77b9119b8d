package budget

import (
	"log/slog"
	"net/http"

	"github.com/sourcegraph/conc/panics"

	"github.com/storesum/storesum/internal/refusal"
)

// CatchPanic calls read, and turns its panic into a refusal.Internal that fails only this request. Ending the process
// instead would let failover carry the same request to every replica. read must change no stored state, release its
// permits by defer, and start its goroutines in a conc.WaitGroup, which passes their panics on, or under CatchPanic.
func (b *Budget) CatchPanic(read func() error) (err error) {
	recovered := panics.Try(func() { err = read() })
	if recovered == nil {
		return err
	}
	// Each goroutine that passed the panic on has wrapped it. The innermost has the stack of its origin.
	for inner, isNested := recovered, true; isNested; inner, isNested = inner.Value.(*panics.Recovered) {
		recovered = inner
	}
	if recovered.Value == http.ErrAbortHandler { //nolint:errorlint // net/http compares by identity too.
		panic(recovered.Value)
	}
	b.panicCount.Inc()
	slog.Error("a query panicked", "panic", recovered.Value, "stack", string(recovered.Stack))
	return refusal.New(refusal.Internal, "the query hit a bug in storesum; the aggregator's log has its stack trace")
}
