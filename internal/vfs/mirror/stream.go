package mirror

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// Target is the far end of a stream.
type Target struct {
	// StreamID is that of the Receiver. Each stream has a new one.
	StreamID uint64
	// Send returns the result of Receiver.Apply. It must return when ctx ends.
	Send func(ctx context.Context, batch []byte) error
	// Timeout bounds each Send. A change at the source waits that long for each full queue that it finds, and Flush for
	// at most two batches.
	Timeout time.Duration
}

// Stream sends a copy of a Source, and then its changes. It is safe for concurrent use.
type Stream struct {
	source *Source
	target Target
	ctx    context.Context
	cancel context.CancelCauseFunc
	// uncopied has the files that existed at the start. Only Copy uses it.
	uncopied []*sourceFile

	// mutex is taken after that of source, and guards the fields below. changed signals every change of them.
	mutex   sync.Mutex
	changed sync.Cond
	queue   []byte
	// queuedCount counts operations, and appliedCount those that the target has acked.
	queuedCount, appliedCount uint64
	err                       error
}

// StartStream ends the source's earlier stream, and starts one that lasts until ctx ends, Close, or its first error.
// The caller continues with Copy and Install.
func (s *Source) StartStream(ctx context.Context, target Target) *Stream {
	ctx, cancel := context.WithCancelCause(ctx)
	stream := &Stream{source: s, target: target, ctx: ctx, cancel: cancel}
	stream.changed.L = &stream.mutex
	context.AfterFunc(ctx, func() { stream.endWithError(context.Cause(ctx)) })
	go stream.sendBatches(ctx)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stream != nil {
		s.stream.Close()
	}
	s.stream = stream
	// Every file exists at the target from here on, so any later change applies to it.
	names, err := s.directory.List()
	for index := 0; index < len(names) && err == nil; index++ {
		var file *sourceFile
		file, err = s.openFile(names[index], s.directory.Open)
		if err == nil {
			stream.uncopied = append(stream.uncopied, file)
			s.sendOperation(operation{kind: createFile, name: names[index]})
		}
	}
	if err != nil {
		stream.endWithError(err)
	}
	return stream
}

// Copy sends the content of the files that existed at the start, while the source stays in use. It must be called once,
// also on a stream that has ended, since it closes those files.
func (s *Stream) Copy() error {
	buffer := make([]byte, maxDataBytes)
	for _, file := range s.uncopied {
		// With one chunk in flight, a change at the source waits for no more than that.
		for offset := int64(0); s.Flush() == nil && s.copyChunk(file, offset, buffer); {
			offset += maxDataBytes
		}
		_ = file.Close() // It was only read.
	}
	s.uncopied = nil
	return s.Flush()
}

// copyChunk reads and queues under the source's mutex, so the chunk is the file's content at its place in the stream.
// Earlier changes of that range are overwritten, and later ones follow.
func (s *Stream) copyChunk(file *sourceFile, offset int64, buffer []byte) (hasMore bool) {
	s.source.mutex.Lock()
	defer s.source.mutex.Unlock()
	if file.link.name == "" {
		return false
	}
	count, err := file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		s.endWithError(err)
	} else if count > 0 {
		s.queueOperation(operation{writeFile, file.link.name, offset, buffer[:count]})
		s.queueOperation(operation{kind: syncFile, name: file.link.name}) // Install then has little to sync.
	}
	return err == nil
}

// Install makes the copy the target's directory. Copy must have returned nil. After an error, the target may or may not
// have installed it.
func (s *Stream) Install() error {
	if len(s.uncopied) > 0 {
		panic("mirror: Install precedes Copy")
	}
	s.source.mutex.Lock() // The target must not install half of a large write.
	s.queueOperation(operation{kind: installCopy})
	s.source.mutex.Unlock()
	return s.Flush()
}

// Flush returns nil once the target has applied every change and sync that preceded the call. It fails on a stream that
// has ended, which may have missed changes.
func (s *Stream) Flush() error { return s.FlushContext(context.Background()) }

// FlushContext is Flush that stops waiting when ctx ends, which does not end the stream.
func (s *Stream) FlushContext(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.changed.Broadcast()
	})()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for count := s.queuedCount; s.appliedCount < count && s.err == nil; s.changed.Wait() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return s.err
}

// WaitUntilEnded returns the error that has ended the stream.
func (s *Stream) WaitUntilEnded() error {
	<-s.ctx.Done()
	return context.Cause(s.ctx)
}

// Close ends the stream. The target may still apply the batch in flight, but gets no change that follows the call.
func (s *Stream) Close() { s.endWithError(ErrClosed) }

func (s *Stream) endWithError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err, s.queue = err, nil
		s.cancel(err)
		s.changed.Broadcast()
	}
}

func (s *Stream) queueOperation(o operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) >= maxQueuedBytes && s.err == nil {
		s.changed.Wait()
	}
	if s.err == nil {
		s.queue = o.appendTo(s.queue)
		s.queuedCount++
		s.changed.Broadcast()
	}
}

// takeQueue waits for operations, and returns all of them, or nil once the stream has ended.
func (s *Stream) takeQueue(spare []byte, appliedCount uint64) (operations []byte, queuedCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appliedCount = appliedCount
	s.changed.Broadcast()
	for len(s.queue) == 0 && s.err == nil {
		s.changed.Wait()
	}
	operations, s.queue = s.queue, spare[:0]
	s.changed.Broadcast()
	if s.err != nil {
		return nil, 0
	}
	return operations, s.queuedCount
}

func (s *Stream) sendBatches(ctx context.Context) {
	operations, queuedCount := s.takeQueue(nil, 0)
	for sequence := uint64(0); operations != nil; sequence++ {
		sendContext, cancel := context.WithTimeout(ctx, s.target.Timeout)
		err := s.target.Send(sendContext, encodeBatch(s.target.StreamID, sequence, operations))
		cancel()
		if err != nil {
			s.endWithError(err)
			return
		}
		operations, queuedCount = s.takeQueue(operations, queuedCount)
	}
}
