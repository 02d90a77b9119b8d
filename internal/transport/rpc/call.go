package rpc

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxCalls bounds a caller's calls in progress on one connection. The other end admits twice as many, since a call
// still counts there just after its reply.
const maxCalls = 8192

var errTooManyCalls = status.Errorf(codes.ResourceExhausted, "the connection has %d calls in progress", maxCalls)

// Method selects what a call does. The user of the package defines the values.
type Method byte

type result struct {
	reply []byte
	err   error
}

// callTable holds the calls that wait for a reply. Whoever removes one may send on its channel, under mutex.
type callTable struct {
	// channels holds empty channels of capacity 1.
	channels sync.Pool

	mutex   sync.Mutex
	pending map[uint32]chan result
	lastID  uint32
	err     error
}

// Call returns the reply of the peer's Handler, or its error as a gRPC status. It returns at once when ctx ends, which
// also ends the handler's context, so a deadline needs no timer at the peer. Only one end of a connection may call.
func (c *Conn) Call(ctx context.Context, method Method, request []byte) ([]byte, error) {
	if len(request) > c.maxBodyBytes {
		return nil, newSizeError(len(request), c.maxBodyBytes)
	}
	results := c.calls.channels.Get().(chan result)
	defer c.calls.channels.Put(results)
	callID, err := c.calls.addCall(results)
	if err != nil {
		return nil, err
	}
	err = c.sendBody(ctx, header{kind: kindRequest, code: byte(method), callID: callID}, request)
	if err == nil {
		select {
		case r := <-results:
			return r.getReply()
		case <-ctx.Done():
		}
		c.sendCancel(callID)
		err = ctx.Err()
	}
	c.calls.deliverResult(callID, result{err: err})
	return (<-results).getReply()
}

func (r result) getReply() ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	return r.reply, nil
}

func (t *callTable) addCall(results chan result) (callID uint32, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.err != nil {
		return 0, t.err
	}
	if len(t.pending) >= maxCalls {
		return 0, errTooManyCalls
	}
	for t.lastID++; t.pending[t.lastID] != nil; t.lastID++ { // The ids wrap around.
	}
	t.pending[t.lastID] = results
	return t.lastID, nil
}

// deliverResult ignores a call that has ended.
func (t *callTable) deliverResult(callID uint32, r result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if results := t.pending[callID]; results != nil {
		delete(t.pending, callID)
		results <- r
	}
}

func (t *callTable) failAll(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.err = err
	for _, results := range t.pending {
		results <- result{err: err}
	}
	clear(t.pending)
}
