package rpc

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
)

const (
	// maxQueuedMessageBytes and maxQueuedCallBytes admit one more frame of any size while the queue holds less.
	maxQueuedMessageBytes = 128 << 20
	maxQueuedCallBytes    = 1 << 20
	// maxRetainedBytes bounds the capacity of a buffer that is kept for reuse.
	maxRetainedBytes = 1 << 20
	// maxWriteBytes is the most that is encrypted for one system call.
	maxWriteBytes = chunkBytes + 4<<10
)

// ErrQueueFull reports a message that was dropped, because the peer has not read the earlier ones.
var ErrQueueFull = errors.New("the send queue is full")

// outputQueue holds the frames that no writer has taken yet.
type outputQueue struct {
	// wake passes the role of the writer to runWriter. It has capacity 1.
	wake chan struct{}
	// batch belongs to the writer.
	batch []byte

	mutex  sync.Mutex
	frames []byte
	// isWriting means that some goroutine is the writer, and will take frames before it gives up that role.
	isWriting bool
	// taken, unless it is nil, is closed when the writer next takes frames.
	taken chan struct{}
}

// Queue appends a message, which the peer's Receive gets after all earlier ones. It is written by the next Flush or
// call, and lost if the connection ends first.
func (c *Conn) Queue(message proto.Message) error {
	if err := c.Err(); err != nil {
		return err
	}
	size, q := proto.Size(message), &c.output
	if size > c.maxBodyBytes {
		return newSizeError(size, c.maxBodyBytes)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.frames) >= maxQueuedMessageBytes {
		return ErrQueueFull
	}
	frames := header{kind: kindMessage, size: uint32(size)}.appendTo(slices.Grow(q.frames, headerSize+size))
	frames, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(frames, message)
	if err == nil {
		q.frames = frames
	}
	return err
}

// Send is Queue and Flush.
func (c *Conn) Send(message proto.Message) error {
	defer c.Flush()
	return c.Queue(message)
}

// Flush starts to write the queued frames. It does not block, and makes at most one system call.
func (c *Conn) Flush() { c.startWriting(maxWriteBytes) }

// FlushInBackground is Flush without a system call by the caller.
func (c *Conn) FlushInBackground() { c.startWriting(0) }

// startWriting leaves a queue of over maxInlineBytes to runWriter.
func (c *Conn) startWriting(maxInlineBytes int) {
	q := &c.output
	q.mutex.Lock()
	isWriter, isSmall := !q.isWriting && len(q.frames) > 0, len(q.frames) <= maxInlineBytes
	q.isWriting = q.isWriting || isWriter
	q.mutex.Unlock()
	if !isWriter {
		return
	}
	if isSmall {
		c.encryptBytes(q.takeBatch())
		if c.socket.tryFlush() && q.releaseIfEmpty() {
			return
		}
	}
	q.wake <- struct{}{}
}

// runWriter writes what a sender could not without waiting.
func (c *Conn) runWriter() {
	for {
		select {
		case <-c.Done():
			return
		case <-c.output.wake:
		}
		err := c.socket.flush()
		for err == nil && !c.output.releaseIfEmpty() {
			for batch := c.output.takeBatch(); err == nil && len(batch) > 0; {
				size := min(len(batch), maxWriteBytes)
				c.encryptBytes(batch[:size])
				batch, err = batch[size:], c.socket.flush()
			}
		}
		if err != nil {
			c.Close(err)
		}
	}
}

func (c *Conn) encryptBytes(data []byte) {
	c.hasWritten.Store(true)
	if _, err := c.secured.Write(data); err != nil {
		c.Close(err)
	}
}

// takeBatch returns the queued frames to the writer. They are valid until its next call.
func (q *outputQueue) takeBatch() []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batch, q.frames = q.frames, resetBuffer(q.batch)
	if q.taken != nil {
		close(q.taken)
		q.taken = nil
	}
	return q.batch
}

// releaseIfEmpty ends the caller's role as the writer, unless frames are queued.
func (q *outputQueue) releaseIfEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isWriting, q.batch = len(q.frames) > 0, resetBuffer(q.batch)
	return !q.isWriting
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}

// queueControl ignores the limits. Each frame that it queues follows another one, or a timer.
func (c *Conn) queueControl(h header, content []byte) {
	c.output.mutex.Lock()
	defer c.output.mutex.Unlock()
	c.output.appendFrame(h, content)
}

// appendFrame requires the caller to hold mutex.
func (q *outputQueue) appendFrame(h header, content []byte) {
	h.size = uint32(len(content))
	q.frames = append(h.appendTo(q.frames), content...)
}

// sendFrame waits until the queue holds less than maxQueuedBytes.
func (c *Conn) sendFrame(ctx context.Context, h header, content []byte, maxQueuedBytes int) error {
	for q := &c.output; ctx.Err() == nil && c.Err() == nil; {
		q.mutex.Lock()
		hasRoom := len(q.frames) < maxQueuedBytes
		if hasRoom {
			q.appendFrame(h, content)
		} else if q.taken == nil {
			q.taken = make(chan struct{})
		}
		taken := q.taken
		q.mutex.Unlock()
		c.Flush()
		if hasRoom {
			return nil
		}
		select {
		case <-taken:
		case <-ctx.Done():
		case <-c.Done():
		}
	}
	return errors.Join(ctx.Err(), c.Err())
}

// sendBody sends a request or a reply. A large one goes in chunks, each of which waits for a nearly empty queue, so
// that small ones overtake it. After an error, the peer holds nothing of the body.
func (c *Conn) sendBody(ctx context.Context, h header, body []byte) error {
	if len(body) <= chunkBytes {
		return c.sendFrame(ctx, h, body, maxQueuedCallBytes)
	}
	if err := c.chunkedBytes.Acquire(ctx, int64(len(body))); err != nil {
		return err
	}
	defer c.chunkedBytes.Release(int64(len(body)))
	h.remainingSize = uint32(len(body))
	for chunk := range slices.Chunk(body, chunkBytes) {
		h.remainingSize -= uint32(len(chunk))
		if err := c.sendFrame(ctx, h, chunk, chunkBytes); err != nil {
			c.sendCancel(h.callID)
			return err
		}
	}
	return nil
}

func (c *Conn) sendCancel(callID uint32) {
	c.queueControl(header{kind: kindCancel, callID: callID}, nil)
	c.Flush()
}
