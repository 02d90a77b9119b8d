package aggregator

// Frames travel as calls. Those have their own connection, so no frame delays a probe or waits behind a repair, and
// sub-queries overtake a large one.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/transport/rpc"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// maxFrameCalls is the number of calls in progress to one reader, beyond which frames share the next one.
	maxFrameCalls = 4
	// maxFrameBatchBytes and maxQueuedFrameBytes admit one more frame of any size. A reader fetches what is dropped.
	maxFrameBatchBytes  = 1 << 20
	maxQueuedFrameBytes = 32 << 20
	// A failed call is repeated, since a reader that has just started asks for frames before this node has dialed it.
	frameRetryInterval = 20 * time.Millisecond
	frameRetryTimeout  = 500 * time.Millisecond
)

// The constructors fail only for invalid options. Without concurrency they start no goroutines.
var (
	frameCompressors = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false))
		return encoder
	}}
	frameDecompressors = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(rpc.MaxBodyBytes))
		return decoder
	}}
)

var errUnknownFrameHeader = errors.New("the frames are from a catalog that this aggregator lacks")

type fullFrameKey struct {
	readerID string
	shard    chain.ShardCode
}

func (h *cutHost) SendFrame(readerIDs []string, base cut.ID, c *cut.Cut) {
	// A sealer's frame is not dropped, because the one under way is of an earlier cut.
	onDelivered := func() {}
	if base == (cut.ID{}) && len(readerIDs) == 1 && readerIDs[0] != h.node.GetID() {
		key := fullFrameKey{readerIDs[0], c.Shard}
		if _, isUnderWay := h.fullFrames.LoadOrStore(key, nil); isUnderWay {
			return
		}
		onDelivered = func() { h.fullFrames.Delete(key) }
	}
	encodeData := h.data.PlanFrame(base, c)
	h.frames.addTask(h.lag.trackTask(func() {
		h.node.config.Budget.RunIngest(func() {
			data, err := encodeData()
			if err == nil {
				err = h.distributeFrame(readerIDs, cut.EncodeFrame(base, c, data), onDelivered)
			}
			if err != nil {
				onDelivered()
				h.node.config.Logger.Error("cannot send the frame of a cut", "shard", c.Shard, "error", err)
			}
		})
	}))
}

func (h *cutHost) distributeFrame(readerIDs []string, frame *wire.CutFrame, onDelivered func()) error {
	encoded, err := proto.Marshal(frame)
	if err != nil {
		return err
	}
	compressor := frameCompressors.Get().(*zstd.Encoder)
	compressed := compressor.EncodeAll(encoded, nil)
	frameCompressors.Put(compressor)
	links := h.node.active.Load().links
	for _, id := range readerIDs {
		if link := links[id]; link == nil {
			onDelivered()
		} else if link.frames.addFrame(queuedFrame{compressed, time.Now(), onDelivered}) {
			go h.sendQueuedFrames(link)
		}
	}
	if slices.Contains(readerIDs, h.node.GetID()) {
		return h.stageFrame(frame)
	}
	return nil
}

// sendQueuedFrames returns once the queue is empty. A call ends with its connection, so a paused reader gets the frames
// that it has missed.
func (h *cutHost) sendQueuedFrames(link *peerLink) {
	for batch := link.frames.takeBatch(); len(batch) > 0; batch = link.frames.takeBatch() {
		active := h.node.active.Load()
		request := &wire.CutFrames{ChainRevision: active.catalog.Revision, HeaderDigest: active.headerDigest}
		for _, frame := range batch {
			request.Frames = append(request.Frames, frame.compressed)
		}
		encoded, _ := proto.Marshal(request) // No field can fail.
		for deadline := batch[len(batch)-1].queuedAt.Add(frameRetryTimeout); ; time.Sleep(frameRetryInterval) {
			if _, err := link.Call(context.Background(), transport.MethodFrames, encoded); err == nil ||
				time.Now().After(deadline) {
				break
			}
		}
		for _, frame := range batch {
			frame.onDelivered()
		}
	}
}

// receiveFrames refuses those of a catalog that may be a fork, whose codes can mean something else. The sender repeats
// the call, by when a descendant has usually arrived.
func (h *cutHost) receiveFrames(active *activeCatalog, encoded []byte) error {
	request := &wire.CutFrames{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return err
	}
	if active.lacksHeader(request.HeaderDigest) {
		return errUnknownFrameHeader
	}
	decompressor := frameDecompressors.Get().(*zstd.Decoder)
	defer frameDecompressors.Put(decompressor)
	for _, compressed := range request.Frames {
		frame := &wire.CutFrame{}
		content, err := decompressor.DecodeAll(compressed, nil)
		if err == nil {
			err = proto.Unmarshal(content, frame)
		}
		if err == nil {
			err = h.stageFrame(frame)
		}
		if err != nil {
			h.node.config.Logger.Error("cannot stage the frame of a cut", "shard", frame.Shard, "error", err)
		}
	}
	return nil
}

func (h *cutHost) stageFrame(encoded *wire.CutFrame) (err error) {
	frame := cut.DecodeFrame(encoded)
	frame.Payload, frame.Size, err = h.data.StageFrame(encoded.Shard, encoded.Data)
	if err == nil {
		h.node.queueUpdate(func() { h.node.cuts.HandleFrame(frame) })
	}
	return err
}

type queuedFrame struct {
	compressed []byte
	queuedAt   time.Time
	// onDelivered is also called if the frame is dropped.
	onDelivered func()
}

// frameQueue holds the frames for one reader that no call has taken.
type frameQueue struct {
	mutex                  sync.Mutex
	frames                 []queuedFrame
	byteCount, senderCount int
}

// addFrame reports whether the caller must start a sender, which calls takeBatch until that returns nothing.
func (q *frameQueue) addFrame(frame queuedFrame) (needsSender bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount >= maxQueuedFrameBytes {
		frame.onDelivered()
		return false
	}
	q.frames, q.byteCount = append(q.frames, frame), q.byteCount+len(frame.compressed)
	if q.senderCount == maxFrameCalls {
		return false
	}
	q.senderCount++
	return true
}

func (q *frameQueue) takeBatch() []queuedFrame {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, byteCount := 0, 0
	for ; count < len(q.frames) && byteCount < maxFrameBatchBytes; count++ {
		byteCount += len(q.frames[count].compressed)
	}
	if count == 0 {
		q.senderCount--
	}
	batch := slices.Clone(q.frames[:count])
	q.frames, q.byteCount = slices.Delete(q.frames, 0, count), q.byteCount-byteCount
	return batch
}
