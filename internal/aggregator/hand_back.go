package aggregator

// After a central loss, a gateway can hold signed objects that the aggregators lack. Its session starts only once they
// have them, so no cell is stored under unknown codes, or read with a token that the gateway knows to be revoked.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// firstUploadDelay lets a header arrive that a peer has committed just now. After it, one more of the gateways that
	// hold the header starts to upload it in each uploadInterval, so a slow or silent one delays the others only so long.
	firstUploadDelay = 200 * time.Millisecond
	uploadInterval   = time.Second
)

// handBackTable coordinates the hand-backs of all gateways. The zero value is empty.
type handBackTable struct {
	// verifyMutex limits the decoding of hand-backs to one core.
	verifyMutex sync.Mutex

	mutex    sync.Mutex
	byHeader map[signed.Hash]*uploadQueue
}

// uploadQueue is the gateways that hold one header that the node lacks.
type uploadQueue struct {
	gatewayCount int
	nextUploadAt time.Time
}

// joinQueue returns tryUpload, which reports whether the caller may now upload header.
func (t *handBackTable) joinQueue(header signed.Hash) (tryUpload func() bool, leaveQueue func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byHeader == nil {
		t.byHeader = map[signed.Hash]*uploadQueue{}
	}
	queue := cmp.Or(t.byHeader[header], &uploadQueue{nextUploadAt: time.Now().Add(firstUploadDelay)})
	t.byHeader[header] = queue
	queue.gatewayCount++
	tryUpload = func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if time.Now().Before(queue.nextUploadAt) {
			return false
		}
		queue.nextUploadAt = time.Now().Add(uploadInterval)
		return true
	}
	return tryUpload, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		queue.gatewayCount--
		if queue.gatewayCount == 0 {
			delete(t.byHeader, header)
		}
	}
}

// handBack is the start of a stream whose hello has header.
type handBack struct {
	node    *Node
	stream  wire.Sync_ConnectServer
	storeID string
	header  signed.Hash
}

// checkEntry refuses a store without a current entry. Its calendar is unknown, and it can be sent no catalog.
func (v *activeCatalog) checkEntry(store chain.StoreCode) error {
	if !v.catalog.Stores[store].IsMissing {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the aggregators have lost the current catalog entry of store %s; "+
		"run storesum cluster recover", v.catalog.Stores[store].ID)
}

// findBase returns the installed snapshot or the recorded fork that contains the gateway's header, or nil.
func (h *handBack) findBase() (base *signed.Snapshot, hasEntry, isFork bool) {
	active := h.node.active.Load()
	if active.snapshot.Contains(h.header) {
		store, isKnown := active.index.Stores[h.storeID]
		return active.snapshot, isKnown && !active.catalog.Stores[store].IsMissing, false
	}
	forks := h.node.register.GetStatus().Forks
	if index := slices.IndexFunc(forks, func(fork *signed.Snapshot) bool { return fork.Contains(h.header) }); index >= 0 {
		return forks[index], forks[index].HasCurrentEntry(h.storeID) || active.hasEntryOf(forks[index], h.storeID), true
	}
	return nil, false, false
}

// hasEntryOf reports whether the installed entry of the store with id is also current in fork.
func (v *activeCatalog) hasEntryOf(fork *signed.Snapshot, id string) bool {
	store, isKnown := v.index.Stores[id]
	return isKnown && fork.IsEntryCurrent(v.snapshot, store)
}

// adoptSnapshot returns nil once the installed catalog has the gateway's header, and its entry or a later one.
func (h *handBack) adoptSnapshot() error {
	base, hasEntry, isFork := h.findBase()
	if base == nil {
		tryUpload, leaveQueue := h.node.handBacks.joinQueue(h.header)
		defer leaveQueue()
		for base == nil && !tryUpload() {
			if _, err := h.waitOneDelay(nil); err != nil {
				return err
			}
			base, hasEntry, isFork = h.findBase()
		}
	}
	if hasEntry && isFork {
		return signed.ErrFork
	} else if hasEntry {
		return nil
	}
	heldHeader := h.header
	if base == nil {
		base = h.node.active.Load().snapshot
		heldHeader = base.HeadHash()
	}
	encoded, err := h.receiveUpdate(heldHeader)
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- h.offerUpdate(base.WithoutStores(), encoded) }()
	for {
		if isDone, err := h.waitOneDelay(result); isDone || err != nil {
			return err
		}
	}
}

// waitOneDelay returns what arrives on result within the reply delay, and otherwise restarts the gateway's timeout.
func (h *handBack) waitOneDelay(result <-chan error) (isDone bool, err error) {
	select {
	case err := <-result:
		return true, err
	case <-h.stream.Context().Done():
		return false, h.stream.Context().Err()
	case <-time.After(h.node.getReplyDelay()):
		return false, h.stream.Send(&wire.AggregatorMessage{Body: &wire.AggregatorMessage_Pending{Pending: true}})
	}
}

// receiveUpdate discards the requests that the gateway has sent before it read the HandBackRequest.
func (h *handBack) receiveUpdate(heldHeader signed.Hash) (encoded []byte, err error) {
	uploads := &h.node.uploads
	for progress := uploads.getProgress(h.storeID); encoded == nil; {
		if progress != nil {
			request := &wire.HandBackRequest{HeaderHash: heldHeader[:], Upload: progress}
			body := &wire.AggregatorMessage_HandBackRequest{HandBackRequest: request}
			if err := h.stream.Send(&wire.AggregatorMessage{Body: body}); err != nil {
				return nil, err
			}
			progress = nil
		}
		message, err := h.stream.Recv()
		if err != nil {
			return nil, err
		}
		if message.GetFragment() == nil || message.RequestId != 0 {
			continue
		}
		if err := transport.CheckFragmentSize(message.GetFragment(), chain.MaxCatalogBytes); err != nil {
			return nil, err
		}
		encoded, progress, err = uploads.addFragment(h.storeID, 0, message.GetFragment())
		if err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

func (h *handBack) offerUpdate(base *signed.Snapshot, encoded []byte) error {
	snapshot, err := h.verifyUpdate(base, encoded)
	h.node.uploads.finishRequest(h.storeID, 0)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "the catalog of store %s is invalid: %v", h.storeID, err)
	}
	return h.node.OfferSnapshot(h.stream.Context(), snapshot)
}

// verifyUpdate accepts only what a gateway of this store holds.
func (h *handBack) verifyUpdate(base *signed.Snapshot, encoded []byte) (*signed.Snapshot, error) {
	h.node.handBacks.verifyMutex.Lock()
	defer h.node.handBacks.verifyMutex.Unlock()
	if err := h.stream.Context().Err(); err != nil {
		return nil, err
	}
	message := &wire.GatewayMessage{}
	if err := transport.UnmarshalBounded(encoded, message); err != nil {
		return nil, err
	}
	update, err := signed.DecodeUpdate(message.GetHandBack())
	if err != nil {
		return nil, err
	}
	if len(update.Entries) != 1 || update.Central != nil {
		return nil, errors.New("expected one store entry and no central sections")
	}
	key := h.node.config.Bundle.GetRootKey()
	snapshot, err := base.Apply(update, key)
	if errors.Is(err, signed.ErrFork) { // The update is whole, since the gateway lacks the head of base.
		snapshot, err = signed.NewSnapshot(update, key)
	}
	if err != nil {
		return nil, err
	}
	if _, hasEntry := snapshot.FindStore(h.storeID); !hasEntry || !snapshot.Contains(h.header) {
		return nil, fmt.Errorf("expected the store's own entry and header %.12s", h.header)
	}
	return snapshot, nil
}
