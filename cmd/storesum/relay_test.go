package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

const relayChainFile = `
regions: [{id: north}]
stores: [{id: S1, region: north, time_zone: UTC}]
aggregators: [{id: agg-0, sync_address: "agg-0.test:7400", http_address: "agg-0.test:7500"}]
departments: [{id: food}]
categories: [{id: milk, department: food}]
`

func TestRelayRestartsWithADamagedBundleCatalog(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	chainPath, keyPath := filepath.Join(t.TempDir(), "chain.yaml"), filepath.Join(t.TempDir(), "relay.key")
	requireNoError(os.WriteFile(chainPath, []byte(relayChainFile), 0o600))
	requireNoError(os.WriteFile(keyPath, []byte(strings.Repeat("ab", 32)), 0o600))
	outputDirectory := t.TempDir()
	_, err := bundle.Init(chainPath, outputDirectory)
	requireNoError(err)
	gateway := httptest.NewServer(http.NotFoundHandler())
	defer gateway.Close()
	options := relayOptions{
		bundleDirectory: filepath.Join(outputDirectory, "stores", "S1"), dataDirectory: t.TempDir(), keyPath: keyPath,
		lane: "a", listenAddress: "127.0.0.1:0", gatewayAddresses: []string{gateway.Listener.Addr().String()},
		maxMebibytes: 16,
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The relay stops once it has started.
	if err := runRelay(ctx, options); !errors.Is(err, context.Canceled) {
		requireNoError(err)
	}
	requireNoError(os.Truncate(filepath.Join(options.bundleDirectory, catalogfile.FileName), 100))
	if err := runRelay(ctx, options); err != nil && !errors.Is(err, context.Canceled) {
		t.Errorf("the restart fails: %v", err)
	}
}
