package reader

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

const (
	// LoadFormat is the first byte of a request for HandleLoad. Sub-queries, the change feed and the
	// exchange of expired days share the call, and have others.
	LoadFormat = 0xc3
	// A reply travels in chunks, so that it does not hold up the sub-queries on its connection.
	loadChunkBytes = 1 << 20
	// maxLoadBytes bounds one reply. A replica starts no load while it holds maxHeldBytes of replies, or has
	// maxRunningLoadCount in progress.
	maxLoadBytes, maxHeldBytes = 1 << 30, 512 << 20
	maxRunningLoadCount        = 128
	// A replica drops a reply of which no chunk has been requested for loadIdleTimeout.
	loadIdleTimeout = 10 * time.Second
	// peerCheckInterval is that between the checks that the replica of a load still answers heartbeats.
	peerCheckInterval = 250 * time.Millisecond
)

var (
	errMalformedLoad = errors.New("malformed load message")
	errTooManyLoads  = errors.New("the replica is serving too many loads")
)

// partOwners implements Owners for the Part with one index.
type partOwners struct {
	*Reader
	part uint32
}

func (o partOwners) GetLayout() *layout.Layout { return o.node.GetLayout() }

func (o partOwners) ListCuts() []cut.ID {
	snapshot, ids := o.GetSnapshot(), make([]cut.ID, len(o.GetLayout().Shards))
	for shard := range ids {
		if state := snapshot.GetState(chain.ShardCode(shard)); state != nil {
			ids[shard] = state.Cut
		}
	}
	return ids
}

func (o partOwners) Load(
	ctx context.Context, shards []chain.ShardCode, ids []cut.ID, body []byte,
) (reply []byte, err error) {
	if len(shards) == 0 || len(ids) != len(shards) {
		return nil, fmt.Errorf("a load has %d shards and %d cuts", len(shards), len(ids))
	}
	request := &querypb.LoadRequest{Part: o.part, Shards: shards, Body: body, ChainRevision: o.node.GetCatalog().Revision}
	for _, id := range ids {
		request.Cuts = append(request.Cuts, &querypb.Cut{Incarnation: id.Incarnation, Sequence: id.Sequence})
	}
	failure := fmt.Errorf("no replica of shard %d has served the load", shards[0])
	for _, nodeID := range o.node.ListReplicas(shards[0]) {
		if nodeID == o.node.GetID() {
			reply, err = o.serveLoad(ctx, request)
		} else {
			reply, err = o.loadFromPeer(ctx, nodeID, request)
		}
		if err == nil || ctx.Err() != nil {
			return reply, err
		}
		failure = errors.Join(failure, fmt.Errorf("%s: %w", nodeID, err))
	}
	return nil, failure
}

func (r *Reader) loadFromPeer(ctx context.Context, nodeID string, request *querypb.LoadRequest) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // A load has no deadline, since it can wait for a build.
		defer cancel()
		for ticks := time.Tick(peerCheckInterval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				if !r.node.IsPeerResponsive(nodeID) {
					return
				}
			}
		}
	}()
	var reply []byte
	for {
		response := &querypb.LoadResponse{}
		encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{LoadFormat}, request)
		if err == nil {
			encoded, err = r.node.CallPeer(ctx, nodeID, encoded)
		}
		if err == nil {
			err = proto.Unmarshal(encoded, response)
		}
		if err != nil {
			return nil, err
		}
		if end := uint64(len(reply) + len(response.Chunk)); response.Size > maxLoadBytes || end > response.Size ||
			len(response.Chunk) == 0 && end < response.Size {
			return nil, errMalformedLoad
		}
		if reply == nil {
			reply = make([]byte, 0, response.Size)
		}
		reply = append(reply, response.Chunk...)
		if uint64(len(reply)) == response.Size {
			return reply, nil
		}
		request = &querypb.LoadRequest{Handle: response.Handle, Offset: uint64(len(reply))}
	}
}

// serveLoad calls Part.ServeLoad.
func (r *Reader) serveLoad(ctx context.Context, request *querypb.LoadRequest) ([]byte, error) {
	l := r.node.GetLayout()
	if revision := r.node.GetCatalog().Revision; request.ChainRevision != revision {
		return nil, fmt.Errorf("the load has chain revision %d, and the replica %d", request.ChainRevision, revision)
	}
	if int(request.Part) >= len(r.parts) || len(request.Cuts) != len(request.Shards) || len(request.Shards) == 0 {
		return nil, errMalformedLoad
	}
	cuts := make([]*OwnedCut, len(request.Shards))
	for index, shard := range request.Shards {
		id := cut.ID{Incarnation: request.Cuts[index].GetIncarnation(), Sequence: request.Cuts[index].GetSequence()}
		owned, err := r.AwaitCut(ctx, l, shard, id)
		if err != nil {
			return nil, err
		}
		cuts[index] = owned
	}
	return r.parts[request.Part].ServeLoad(ctx, cuts, request.Body)
}

// loadServer holds the replies that peers are fetching.
type loadServer struct {
	mutex        sync.Mutex
	replies      map[uint64]*heldReply
	runningCount int
}

type heldReply struct {
	content []byte
	expiry  *time.Timer
}

// HandleLoad answers a request that starts with LoadFormat.
func (r *Reader) HandleLoad(ctx context.Context, encoded []byte) ([]byte, error) {
	request := &querypb.LoadRequest{}
	if err := proto.Unmarshal(encoded[1:], request); err != nil {
		return nil, err
	}
	if request.Handle == 0 {
		handle, err := r.loads.holdReply(func() ([]byte, error) { return r.serveLoad(ctx, request) })
		if err != nil {
			return nil, err
		}
		request.Handle, request.Offset = handle, 0
	}
	response, err := r.loads.takeChunk(request.Handle, request.Offset)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}

// holdReply keeps the result of serve until its last chunk has been taken.
func (s *loadServer) holdReply(serve func() ([]byte, error)) (handle uint64, err error) {
	s.mutex.Lock()
	if s.runningCount >= maxRunningLoadCount || s.countHeldBytes() >= maxHeldBytes {
		s.mutex.Unlock()
		return 0, errTooManyLoads
	}
	s.runningCount++
	s.mutex.Unlock()
	var content []byte
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.runningCount--
		if handle == 0 {
			return
		}
		if s.replies == nil {
			s.replies = map[uint64]*heldReply{}
		}
		s.replies[handle] = &heldReply{content, time.AfterFunc(loadIdleTimeout, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.dropReply(handle)
		})}
	}()
	content, err = serve()
	if err != nil {
		return 0, err
	}
	if len(content) > maxLoadBytes {
		return 0, fmt.Errorf("the load has %d bytes; the limit is %d", len(content), maxLoadBytes)
	}
	return rand.Uint64() | 1, nil
}

func (s *loadServer) takeChunk(handle, offset uint64) (*querypb.LoadResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reply := s.replies[handle]
	if reply == nil || offset > uint64(len(reply.content)) {
		return nil, errors.New("the load has expired")
	}
	rest := reply.content[offset:]
	reply.expiry.Reset(loadIdleTimeout)
	if len(rest) <= loadChunkBytes {
		s.dropReply(handle)
	}
	chunk := rest[:min(len(rest), loadChunkBytes)]
	return &querypb.LoadResponse{Size: uint64(len(reply.content)), Chunk: chunk, Handle: handle}, nil
}

// countHeldBytes counts a reply once, however many peers a Part has given it to. It requires the mutex.
func (s *loadServer) countHeldBytes() (byteCount int) {
	isCounted := map[*byte]bool{}
	for _, reply := range s.replies {
		if len(reply.content) > 0 && !isCounted[&reply.content[0]] {
			isCounted[&reply.content[0]], byteCount = true, byteCount+len(reply.content)
		}
	}
	return byteCount
}

// dropReply requires the mutex.
func (s *loadServer) dropReply(handle uint64) {
	if reply := s.replies[handle]; reply != nil {
		reply.expiry.Stop()
		delete(s.replies, handle)
	}
}
