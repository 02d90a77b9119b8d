// Package fleet lets the operator manage gateways that only dial out: it issues their certificates, reports their
// health and passes on the clearing of gaps. It is off the path of deltas, and no total depends on its state.
package fleet

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	peerTimeout                    = 2 * time.Second
	contactsFile                   = "contacts"
	contactsFormat encoding.Format = "SSCONTA\x01"
)

// Node is the part of an aggregator that a Service uses.
type Node interface {
	GetCatalog() *chain.Catalog
	// EncodeStoreCatalog returns the catalog of a gateway as a signed update.
	EncodeStoreCatalog(store chain.StoreCode) ([]byte, error)
	// GetCommittedStates is replica.Node.GetCommittedStates.
	GetCommittedStates(onlyStore *chain.StoreCode) replica.CommittedStates
	GetRevocations() *bundle.Revocations
	// CallFleetPeer runs Service.HandleRequest on the aggregator nodeID.
	CallFleetPeer(ctx context.Context, nodeID string, request *wire.FleetRequest) (*wire.FleetReply, error)
}

// Service is one aggregator's part. Its methods are safe for concurrent use.
type Service struct {
	node      Node
	bundle    *bundle.Bundle
	directory *vfs.LockedDirectory
	logger    *slog.Logger
	// fileMutex orders the writes that requests cause. It makes the first binding of a token the only one.
	fileMutex sync.Mutex

	// mutex guards the fields below. A contact is immutable.
	mutex    sync.Mutex
	contacts map[chain.StoreCode]*wire.Contact
	sessions map[*Session]struct{}
}

// Open returns the service of the aggregator that has bundle. It keeps its files in the directory at path.
func Open(node Node, bundle *bundle.Bundle, path string, logger *slog.Logger) (*Service, error) {
	directory, err := vfs.Lock(path)
	if err != nil {
		return nil, err
	}
	s := &Service{
		node: node, bundle: bundle, directory: directory, logger: logger,
		contacts: map[chain.StoreCode]*wire.Contact{}, sessions: map[*Session]struct{}{},
	}
	saved := &wire.FleetReply{}
	content, err := vfs.ReadChecksummed(directory, contactsFile, contactsFormat)
	if err == nil {
		err = proto.Unmarshal(content, saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the stores' last contacts; the peers supply them again", "error", err)
	}
	s.mergeContacts(saved.Contacts)
	return s, nil
}

// Close releases the directory, after Run has returned.
func (s *Service) Close() error { return s.directory.Close() }

// HandleRequest answers from this aggregator's own state.
func (s *Service) HandleRequest(request *wire.FleetRequest) (*wire.FleetReply, error) {
	switch body := request.Body.(type) {
	case *wire.FleetRequest_BindToken:
		return s.bindToken(body.BindToken)
	case *wire.FleetRequest_ListStores:
		return s.describeHeldStores(body.ListStores), nil
	case *wire.FleetRequest_ClearGaps:
		s.sendGapClearing(body.ClearGaps)
		return &wire.FleetReply{}, nil
	case *wire.FleetRequest_ListContacts:
		return &wire.FleetReply{Contacts: s.listContacts()}, nil
	}
	return nil, errors.New("the fleet request is from a later release")
}

// callAll sends request to each aggregator that is not lost, this one included. It returns the replies and the
// failures, by aggregator id.
func (s *Service) callAll(ctx context.Context, request *wire.FleetRequest) ([]*wire.FleetReply, map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var replies []*wire.FleetReply
	failures := map[string]error{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, aggregator := range s.node.GetCatalog().Aggregators {
		if aggregator.Lost {
			continue
		}
		group.Go(func() {
			reply, err := s.callAggregator(ctx, aggregator.ID, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[aggregator.ID] = err
			} else {
				replies = append(replies, reply)
			}
		})
	}
	group.Wait()
	return replies, failures
}

func (s *Service) callAggregator(ctx context.Context, id string, request *wire.FleetRequest) (*wire.FleetReply, error) {
	if id == s.bundle.ID {
		return s.HandleRequest(request)
	}
	return s.node.CallFleetPeer(ctx, id, request)
}
