package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	minTakeoverTimeout = 100 * time.Millisecond
	// minDiskTimeout is longer than one operation takes on a busy disk that works.
	minDiskTimeout = 20 * time.Second
	// mirroredCatalogName is the active gateway's catalog. A machine's own catalog files must precede any copy.
	mirroredCatalogName = "mirrored-catalog.json"
)

// isLocalFile selects the files of a data directory that are not mirrored, and their temporary files.
func isLocalFile(name string) bool {
	finalName := strings.TrimPrefix(name, "staging-")
	return gateway.IsLocalFile(name) || strings.HasPrefix(finalName, "catalog.") ||
		strings.HasPrefix(finalName, bundle.AdminTokenFile)
}

// loadCatalog returns the latest of the saved catalog, the bundle's and the mirrored one.
func (p *gatewayProcess) loadCatalog() (catalogfile.Content, error) {
	content, err := catalogfile.LoadForGateway(p.options.dataDirectory, p.bundle.Content)
	if err != nil {
		return content, err
	}
	mirrored, err := catalogfile.ReadContent(filepath.Join(p.options.dataDirectory, mirroredCatalogName))
	if err != nil { // gateway.Open refuses a catalog that is older than its directory.
		return content, nil
	}
	return catalogfile.LoadForGateway(p.options.dataDirectory, mirrored)
}

// catalogMirror sends the gateway's catalog to the standby, which cannot open its copy under an earlier one.
type catalogMirror struct {
	// guard is nil without --peer.
	guard *standby.Guard
	mutex sync.Mutex
	// unsaved is nil unless the last write has failed.
	unsaved *catalogfile.Content
}

// saveCatalog precedes each write that depends on content. With nil, it repeats a write that has failed.
func (m *catalogMirror) saveCatalog(content *catalogfile.Content) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unsaved = cmp.Or(content, m.unsaved)
	if m.guard == nil || m.unsaved == nil {
		return nil
	}
	directory := m.guard.GetDirectory()
	encoded, err := m.unsaved.Encode()
	if saved, _ := vfs.ReadFile(directory, mirroredCatalogName); err == nil && !bytes.Equal(saved, encoded) {
		err = vfs.Replace(directory, mirroredCatalogName, encoded)
	}
	if err := cmp.Or(err, directory.Sync()); err != nil {
		return err
	}
	m.unsaved = nil
	return nil
}

func (p *gatewayProcess) buildPeerTransport() (*standby.Transport, error) {
	peerURL, err := url.Parse(p.options.peerURL)
	switch {
	case err != nil || peerURL.Host == "" || peerURL.Scheme != "http" && peerURL.Scheme != "https":
		return nil, fmt.Errorf("--peer is %q; expected a URL such as https://gateway-b.example.com:7600", p.options.peerURL)
	case p.options.takeoverTimeout < minTakeoverTimeout:
		return nil, fmt.Errorf("--takeover-timeout is %v; expected at least %v",
			p.options.takeoverTimeout, minTakeoverTimeout)
	case len(p.config.Catalog.Stores[0].Lanes) == 0:
		return nil, fmt.Errorf("--peer needs lanes, whose outboxes keep the sales while no gateway is active, and store %s "+
			"has none in chain revision %d; add them, and copy the store's current catalog.json into the bundle",
			p.bundle.ID, p.config.Catalog.Revision)
	case p.options.keyPath == "":
		return nil, errors.New("--peer needs --key-file, with the same secret on both machines; use the relays' file, " +
			"or the output of openssl rand -hex 32")
	}
	outer := &http.Transport{}
	p.bundle.ConfigurePeerTransport(outer)
	dial := map[string]func(context.Context, string, string) (net.Conn, error){
		"http": (&net.Dialer{}).DialContext, "https": outer.DialTLSContext,
	}[peerURL.Scheme]
	address := net.JoinHostPort(peerURL.Hostname(), cmp.Or(peerURL.Port(), peerURL.Scheme))
	dialPeer := func(ctx context.Context) (net.Conn, error) { return dial(ctx, "tcp", address) }
	key, err := os.ReadFile(p.options.keyPath)
	var transport *standby.Transport
	if err == nil {
		transport, err = standby.NewTransport(peerURL, dialPeer, bytes.TrimSpace(key), p.bundle.AdminToken)
	}
	if err != nil {
		return nil, fmt.Errorf("--key-file: %w", err)
	}
	return transport, nil
}

// startPaired returns the handler of a gateway with --peer, and the function that runs it.
func (p *gatewayProcess) startPaired(ctx context.Context) (http.Handler, func() error, error) {
	transport, err := p.buildPeerTransport()
	if err != nil {
		return nil, nil, err
	}
	monitor := &vfs.Monitor{}
	directory := monitor.WrapDirectory(p.config.Directory)
	machine, err := standby.NewMachine(standby.Config{
		Directory: directory, IsLocalFile: isLocalFile, Transport: transport, Logger: p.config.Logger,
		TakeoverTimeout: p.options.takeoverTimeout, ReplaceTimeout: p.options.replaceTimeout,
		ManualTime: p.config.ManualTime, StartService: p.startGateway,
		ReadEpoch: func(directory vfs.Directory) (uint64, bool, error) {
			return gateway.ReadEpoch(gateway.Config{Directory: directory, Catalog: p.config.Catalog, Logger: p.config.Logger})
		},
		OnInstalled: func() error {
			p.config.Rebuild = false
			return gateway.MarkInstalledCopy(directory)
		},
		IsDiskHung: func() bool { return monitor.GetLongestWait() > max(p.options.takeoverTimeout, minDiskTimeout) },
	})
	if err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", p.options.dataDirectory, err)
	}
	p.getState = machine.GetState
	standbyHandler := server.NewStandbyHandler(server.StandbyConfig{
		POSToken: p.bundle.POSToken, AdminToken: p.bundle.AdminToken, LocalSuffix: p.bundle.LocalSuffix,
		Metrics: p.metrics, GetState: machine.GetState, SetManualClock: machine.SetManualClock,
	})
	catalogSource := client.NewGateway(p.options.peerURL, p.bundle.AdminToken, p.bundle.ConfigurePeerTransport)
	go p.renewer.FollowPeer(ctx, catalogSource, func() bool { return machine.GetHandler() == nil })
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == standby.Path {
			machine.ServeHTTP(writer, request)
		} else {
			cmp.Or(machine.GetHandler(), standbyHandler).ServeHTTP(writer, request)
		}
	})
	return handler, func() error { return machine.Run(ctx) }, nil
}
