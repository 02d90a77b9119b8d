package relay

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/outbox"
)

const (
	catalogInterval = 10 * time.Second
	catalogTimeout  = 5 * time.Second
)

// CatalogFollower keeps the latest catalog of the store's gateways, since no chain revision updates a bundle. It saves
// each one, so that a revocation outlasts a restart.
type CatalogFollower struct {
	directory string
	// Gateways need the admin token. OnChange receives each later catalog. Both are set before the first Refresh.
	Gateways []outbox.Gateway
	OnChange func(*chain.Catalog)

	mutex   sync.Mutex
	catalog *chain.Catalog
	// isConfirmed is set once a gateway has replied. Until then, catalog may be that of an old disk or bundle.
	isConfirmed bool
}

// OpenCatalogFollower starts from the later of installed and the catalog in directory.
func OpenCatalogFollower(directory string, installed *chain.Catalog) (*CatalogFollower, error) {
	content, err := catalogfile.LoadForGateway(directory, catalogfile.Content{Catalog: installed})
	return &CatalogFollower{directory: directory, catalog: content.Catalog}, err
}

// GetCatalog returns the latest known catalog.
func (f *CatalogFollower) GetCatalog() *chain.Catalog {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.catalog
}

// Refresh asks the gateways for a later catalog, and returns the latest. If none replies, it returns that of the last
// reply, as an offline gateway uses its own. It fails if there has been no reply, or the last one is not installed.
func (f *CatalogFollower) Refresh(ctx context.Context) (*chain.Catalog, error) {
	encoded, err := f.fetchSuccessor(ctx)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		err = f.installSuccessor(encoded)
		f.isConfirmed = err == nil
	}
	if !f.isConfirmed {
		return nil, fmt.Errorf("read the gateway's catalog: %w", err)
	}
	return f.catalog, nil
}

// fetchSuccessor returns the first reply, so that a gateway that hangs delays nothing. Only an active one replies.
func (f *CatalogFollower) fetchSuccessor(ctx context.Context) (encoded []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	type catalogReply struct {
		Catalog []byte
		err     error
	}
	path, replies := fmt.Sprint("/v1/catalog?after=", f.GetCatalog().Revision), make(chan catalogReply, len(f.Gateways))
	for _, gateway := range f.Gateways {
		go func() {
			var reply catalogReply
			reply.err = gateway.Call(ctx, http.MethodGet, path, nil, &reply)
			replies <- reply
		}()
	}
	for range f.Gateways {
		reply := <-replies
		if reply.err == nil {
			return reply.Catalog, nil
		}
		err = errors.Join(err, reply.err)
	}
	return nil, err
}

// installSuccessor needs the mutex.
func (f *CatalogFollower) installSuccessor(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	next, err := chain.DecodeCatalog(encoded)
	if err != nil || next.Revision <= f.catalog.Revision {
		return err
	}
	next, err = f.catalog.BuildGatewaySuccessor(next)
	if err != nil {
		return err
	}
	if err := catalogfile.Save(f.directory, next); err != nil {
		return err
	}
	f.catalog = next
	f.OnChange(next)
	return nil
}

// Run refreshes the catalog until ctx ends. The relay's status already shows a gateway that does not reply.
func (f *CatalogFollower) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		_, _ = f.Refresh(ctx)
		select {
		case <-time.After(catalogInterval):
		case <-ctx.Done():
		}
	}
	return nil
}
