package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/relay"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/watch"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/vfs/memfs"
	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	// Lane tillIndex is a till's outbox, and is always connected. The others are relays. Only the last can watch files.
	laneCount, tillIndex, lastLaneIndex = 3, 0, 2
	// deliveryTime exceeds a sender's longest retry delay, and readTime a watcher's poll interval.
	deliveryTime, readTime = 300 * time.Millisecond, 2100 * time.Millisecond
	journalName            = "journal.jsonl"
)

// lane is one machine of the tills. It reaches the gateway only within deliver, so the order of batches is seeded.
type lane struct {
	store         *runner
	id            string
	disk          *memfs.Directory
	outbox        *outbox.Outbox
	sender        *outbox.Sender
	relay         *relay.Relay
	stop          func()
	isConnected   atomic.Bool
	reconnectTime time.Duration
	// wallTime is the till's clock, as a duration since StartTime.
	wallTime   atomic.Int64
	clockError time.Duration
	// directory is empty unless the lane watches files.
	directory string
	fileCount int
}

// getLaneIndex is the same for both parts of an exchange, and independent of the transactions that shrinking removes.
func getLaneIndex(t *Transaction) int {
	receiptKey, _, _ := strings.Cut(t.Key, "/")
	return int(crc32.ChecksumIEEE([]byte(receiptKey)) % laneCount)
}

// encodeLine returns the till's JSON line. A wrong one is malformed or, for some sales, dated in another year.
func encodeLine(t *Transaction, isWrong, mayMisdate bool) []byte {
	fields := map[string]any{"id": t.GetID(), "type": t.Type, "time": StartTime.Add(t.Time)}
	for name, value := range map[string]string{"original_id": t.OriginalID, "shopper": t.Shopper} {
		if value != "" {
			fields[name] = value
		}
	}
	if len(t.Lines) > 0 {
		fields["lines"] = t.Lines
	}
	if isWrong && mayMisdate && t.Type == pos.Sale && t.Time/time.Second%2 == 0 {
		fields["time"] = StartTime.Add(t.Time).AddDate(1, 0, 0)
	} else if isWrong {
		fields["lines"] = []map[string]any{{"category": Categories[0], "units": "one", "amount_cents": 100}}
	}
	return RequireValue(json.Marshal(fields))
}

func (l *lane) start() {
	config := outbox.Config{Directory: l.disk, Key: make([]byte, outbox.MinKeyBytes)}
	gateways := []outbox.Gateway{l}
	var run func(context.Context) error
	if l == l.store.lanes[tillIndex] {
		l.setClock()
		config.GetTime = func() time.Time { return StartTime.Add(time.Duration(l.wallTime.Load())) }
		l.outbox = RequireValue(outbox.Open(config))
		l.sender = outbox.NewSender(l.outbox, outbox.SenderConfig{Lane: l.id, Gateways: gateways})
		run = l.sender.Run
	} else {
		l.relay = RequireValue(relay.Open(relay.Config{
			Outbox: config, Lane: l.id, Gateways: gateways, AdminGateways: gateways, HasFileSource: l.directory != "",
			ManualTime: StartTime.Add(l.store.now), Logger: discardLogger,
		}))
		sources := l.createSources()
		run = func(ctx context.Context) error { return errors.Join(l.relay.Run(ctx, sources...), l.relay.Close()) }
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	l.stop = func() {
		cancel()
		l.stop = func() {}
		RequireNoError(<-result)
	}
	synctest.Wait()
}

func (l *lane) createSources() []func(context.Context) error {
	if l.directory == "" {
		return nil
	}
	catalog := l.store.catalog // No edit changes its categories.
	watcher := RequireValue(watch.New(watch.Config{
		Directory: l.directory, Patterns: []string{"*.jsonl"}, StateDirectory: filepath.Join(l.directory, "state"),
		Options: importer.Options{Catalog: catalog}, Logger: discardLogger,
		RefreshCatalog: func(context.Context) (*chain.Catalog, error) { return catalog, nil },
	}, l.relay))
	l.relay.SetSourceFlush(watcher.FlushDay)
	return []func(context.Context) error{watcher.Run}
}

// restart continues on files, which are nil for an empty disk.
func (l *lane) restart(files map[string][]byte) {
	l.stop()
	if files == nil && l.directory != "" {
		RequireNoError(errors.Join(os.RemoveAll(l.directory), os.MkdirAll(filepath.Join(l.directory, "state"), 0o700)))
	}
	l.disk = memfs.New(files)
	l.start()
}

// setClock also starts a heartbeat.
func (l *lane) setClock() {
	l.wallTime.Store(int64(l.store.now + l.clockError))
	if l.relay != nil {
		RequireNoError(l.relay.SetManualClock(StartTime.Add(l.store.now)))
	} else if l.sender != nil {
		l.sender.Wake()
	}
}

// saveLines returns once the lane has confirmed lines, or they are in its watched journal.
func (l *lane) saveLines(lines [][]byte) {
	synctest.Wait()
	body := append(bytes.Join(lines, []byte("\n")), '\n')
	switch {
	case len(lines) == 0:
	case l.directory != "":
		file := RequireValue(os.OpenFile(l.getJournalPath(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
		_, err := file.Write(body)
		RequireNoError(errors.Join(err, file.Close()))
	case l.relay != nil:
		RequireValue(l.relay.SaveBatch(body))
	default:
		RequireNoError(errors.Join(l.outbox.Stage(lines, StartTime.Add(l.store.now), nil), l.outbox.Commit()))
	}
}

func (l *lane) getJournalPath() string { return filepath.Join(l.directory, journalName) }

// exportJournal copies the watched journal to a new file, and then empties it if isRotation.
func (l *lane) exportJournal(isRotation bool) {
	content, err := os.ReadFile(l.getJournalPath())
	if l.directory == "" || err != nil {
		return
	}
	l.fileCount++
	RequireNoError(os.WriteFile(filepath.Join(l.directory, fmt.Sprint(l.fileCount, ".jsonl")), content, 0o600))
	if isRotation {
		RequireNoError(os.Truncate(l.getJournalPath(), 0))
	}
}

func (l *lane) deliver() {
	if l.directory != "" {
		time.Sleep(readTime)
	}
	synctest.Wait()
	if l.store.now < l.reconnectTime {
		return
	}
	l.isConnected.Store(true)
	l.setClock()
	time.Sleep(deliveryTime)
	synctest.Wait()
	l.isConnected.Store(false)
}

// Call implements outbox.Gateway.
func (l *lane) Call(ctx context.Context, method, path string, request, response any) error {
	if !l.isConnected.Load() {
		return errors.New("the gateway is unreachable")
	}
	body, isBatch := request.([]byte)
	token := posToken
	if isBatch {
		body = l.store.observeBatch(body)
	} else {
		body, token = RequireValue(json.Marshal(request)), adminToken
	}
	httpRequest := httptest.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	recorder := httptest.NewRecorder()
	httpRequest.Header.Set("Authorization", "Bearer "+token)
	l.store.handler.ServeHTTP(recorder, httpRequest)
	if err := l.store.flushMirror(); err != nil {
		return err
	} else if recorder.Code != http.StatusOK {
		return &client.Error{Status: recorder.Code, Message: recorder.Body.String()}
	}
	return json.Unmarshal(recorder.Body.Bytes(), response)
}
