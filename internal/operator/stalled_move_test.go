package operator

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// killingWriter calls kill for the first line that contains text.
type killingWriter struct {
	text string
	kill func()
}

func (w *killingWriter) Write(line []byte) (int, error) {
	if w.kill != nil && bytes.Contains(line, []byte(w.text)) {
		w.kill()
		w.kill = nil
	}
	return len(line), nil
}

func TestMoveIsCancelledWhileAReplicaOfItIsDown(t *testing.T) {
	p := startProcesses(t)
	requireNoError(t, p.sellBatch())
	replaced, dead := p.Aggregators[0], p.Aggregators[1]
	p.startAggregators("agg-3")
	p.Chain.Aggregators = p.Chain.Aggregators[1:]
	p.writeChainFile()
	isKilled := make(chan struct{})
	o, err := Open(p.BundleDirectory, &killingWriter{"moving one replica", func() { dead.Kill(); close(isKilled) }})
	requireNoError(t, err)
	defer o.Close()
	result := make(chan error, 1)
	go func() { result <- o.ReplaceAggregator(p.ctx, p.ChainPath, replaced.ID, "agg-3", false) }()
	select {
	case <-isKilled:
	case err := <-result:
		t.Fatalf("the command returned %v before its move", err)
	}
	ctx, cancel := context.WithTimeout(p.ctx, 20*time.Second)
	defer cancel()
	endpoint := client.NewEndpoint(replaced.HTTPAddress, p.OperatorToken)
	defer endpoint.Close()
	// The revision that starts the move follows the line.
	requireNoError(t, localcluster.WaitUntil(ctx, func() error {
		var status replicaStatus
		err := endpoint.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
		if err == nil && status.PlacementNumber < 2 {
			err = errors.New("the move has not started")
		}
		return err
	}))
	writes := make(chan error, 1)
	go func() { writes <- p.sellBatch() }()
	select {
	case err := <-writes:
		requireNoError(t, err)
	case <-ctx.Done():
		t.Fatal("no write within 20s of the death of one replica")
	}

	requireNoError(t, dead.Start())
	requireNoError(t, <-result)
	p.Aggregators = p.Aggregators[1:]
	p.expectSales(client.Filter{}, p.salesCents.Load())
}

func TestNewShardIsRefusedWhileItCouldNotRecover(t *testing.T) {
	p := startProcesses(t)
	requireNoError(t, p.sellBatch())
	p.Aggregators[1].Kill()
	p.Aggregators[2].Kill()
	p.Chain.Stores = append(p.Chain.Stores, chainfile.FileStore{ID: "new", Region: "south", TimeZone: "UTC", Weight: 100})
	p.runProcedure(func(o *Operator) error {
		expectError(t, o.Apply(p.ctx, p.ChainPath), "would wait for agg-1, agg-2")
		return nil
	})
	requireNoError(t, p.Aggregators[1].Start())
	requireNoError(t, p.Aggregators[2].Restart(p.ctx))
	p.expectSales(client.Filter{}, p.salesCents.Load())
	p.Aggregators[2].Kill()
	p.runProcedure(func(o *Operator) error {
		return localcluster.WaitUntil(p.ctx, func() error { return o.Apply(p.ctx, p.ChainPath) })
	})
	p.Aggregators = p.Aggregators[:2]
	p.expectSales(client.Filter{}, p.salesCents.Load())
}
