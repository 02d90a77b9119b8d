package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
)

// Gateway is one store's gateway process.
type Gateway struct {
	*Node
	POSToken, AdminToken string
	// Client calls the gateway with the admin token.
	Client *client.Gateway
	// Link carries the store's sync traffic. It is nil unless Options.UseLinks is set.
	Link *Link
	// AggregatorAddresses overrides sync addresses, by aggregator id, from the next Start.
	AggregatorAddresses map[string]string

	manualClock atomic.Pointer[time.Time]
	// localSuffix outlasts a wipe of the data directory, so that Client does too.
	localSuffix string
}

// SetClock advances the manual clock and returns the store's version. A restart resumes from instant.
func (g *Gateway) SetClock(ctx context.Context, instant time.Time) (uint64, error) {
	g.manualClock.Store(&instant)
	return g.Client.SetClock(ctx, instant)
}

// Settle forces a release, waits until a majority of replicas has it, and returns the store's version.
func (g *Gateway) Settle(ctx context.Context) (uint64, error) {
	version, err := g.Client.Settle(ctx)
	if err == nil {
		err = g.Client.WaitUntilAcked(ctx, version)
	}
	if err != nil {
		return 0, fmt.Errorf("settle %s: %w; its log ends with:\n%s", g.ID, err, g.ReadLogTail())
	}
	return version, nil
}

// adoptLocalSuffix makes Client a local caller of the next process.
func (g *Gateway) adoptLocalSuffix() error {
	bundle, err := bundle.Load(g.BundleDirectory)
	if err != nil {
		return nil //nolint:nilerr // The process reports a bundle that does not load.
	}
	if !bundle.IsInOutputDirectory() || hasProtocolVersion(g.Binary) {
		bundle.LocalSuffix = cmp.Or(bundle.LocalSuffix, g.localSuffix)
		if err := bundle.EnsureLocalSuffix(g.DataDirectory); err != nil {
			return err
		}
		g.localSuffix = bundle.LocalSuffix
	}
	if token := bundle.AdminToken + bundle.LocalSuffix; token != g.AdminToken {
		g.AdminToken, g.Client = token, client.NewGateway(g.HTTPAddress, token)
	}
	return nil
}

var versionOutputs sync.Map // By binary.

// hasProtocolVersion is false for a binary of c5e1586 or earlier, which has no local suffix in the output directory.
func hasProtocolVersion(binary string) bool {
	output, isCached := versionOutputs.Load(binary)
	if !isCached {
		output, _ = exec.Command(binary, "version").Output() // Start reports a binary that does not run.
		versionOutputs.Store(binary, output)
	}
	return bytes.Contains(output.([]byte), []byte("protocol version"))
}

func (g *Gateway) listArguments() []string {
	arguments := []string{"gateway", "--listen", g.HTTPAddress}
	if instant := g.manualClock.Load(); !instant.IsZero() {
		arguments = append(arguments, "--manual-clock", instant.Format(time.RFC3339))
	}
	for _, id := range slices.Sorted(maps.Keys(g.AggregatorAddresses)) {
		arguments = append(arguments, "--aggregator-address", id+"="+g.AggregatorAddresses[id])
	}
	return arguments
}
