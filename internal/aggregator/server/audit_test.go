package server

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/chain"
)

// callbackWriter calls onWrite before each write.
type callbackWriter struct {
	*httptest.ResponseRecorder
	onWrite func()
}

func (w callbackWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return len(data), nil
}

func TestStreamedReplyIsLoggedBeforeItsFirstByte(t *testing.T) {
	directory := t.TempDir()
	log := audit.NewLog(directory, nil)
	flushLog := func() string {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := log.Run(ctx, slog.Default()); err != nil {
			t.Error(err)
		}
		content, _ := os.ReadFile(filepath.Join(directory, "requests-v1.jsonl")) // It is absent without a line.
		return string(content)
	}
	getCatalog := sync.OnceValue(func() *chain.Catalog { return &chain.Catalog{} })
	handler := NewHandler(Config{
		Executor: fixedExecutor{result: resulttest.BuildLarge(100, 20_000)}, Budget: budget.New(1, nil), Clock: &Clock{},
		Tokens: &access.Authenticator{
			SharedToken: "token", GetCatalog: getCatalog, ConfirmCatalog: confirmAlways,
		},
		Audit: log, Registry: prometheus.NewRegistry(),
	})
	getFirstLines := sync.OnceValue(flushLog)
	postQuery(handler, callbackWriter{httptest.NewRecorder(), func() { getFirstLines() }}, "csv", strings.NewReader("{}"))
	if first := getFirstLines(); !strings.Contains(first, `"outcome":"started"`) || !strings.Contains(first, `"queries"`) {
		t.Errorf("at the first byte, the log has %q; expected a started request with its query", first)
	}
	if lines := flushLog(); strings.Count(lines, "\n") != 2 || !strings.Contains(lines, `"outcome":"ok"`) {
		t.Errorf("the log has %q; expected a second line with the outcome", lines)
	}
}
