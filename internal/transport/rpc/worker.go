package rpc

import (
	"context"
	"fmt"
	"sync"
)

// maxIdleWorkers goroutines keep the stacks that their calls have grown.
const maxIdleWorkers = 16

// Handler answers a call, and owns request. ctx ends with the call or the connection.
type Handler func(ctx context.Context, method Method, request []byte) (reply []byte, err error)

type job struct {
	ctx     context.Context
	header  header
	request []byte
}

// workerPool runs the peer's calls.
type workerPool struct {
	handler Handler

	mutex   sync.Mutex
	running map[uint32]context.CancelFunc
	// idle is a stack, so that the worker with the warmest cache goes first. Each channel has capacity 1.
	idle     []chan job
	isClosed bool
}

// SetHandler makes this the end that answers calls. It must precede Receive and Serve.
func (c *Conn) SetHandler(handler Handler) { c.workers.handler = handler }

func (c *Conn) startHandler(h header, request []byte) error {
	p := &c.workers
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isClosed:
		return c.Err()
	case p.handler == nil || p.running[h.callID] != nil:
		return fmt.Errorf("%w: unexpected request with call id %d", errMalformedFrame, h.callID)
	case len(p.running) >= 2*maxCalls:
		return errTooManyCalls
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.running[h.callID] = cancel
	if len(p.idle) == 0 {
		jobs := make(chan job, 1)
		p.idle = append(p.idle, jobs)
		c.goroutines.Go(func() { c.runWorker(jobs) })
	}
	p.idle[len(p.idle)-1] <- job{ctx, h, request}
	p.idle = p.idle[:len(p.idle)-1]
	return nil
}

func (c *Conn) runWorker(jobs chan job) {
	for j := range jobs {
		c.answerCall(j)
		if !c.workers.addIdleWorker(jobs) {
			return
		}
	}
}

func (c *Conn) answerCall(j job) {
	h := header{kind: kindReply, callID: j.header.callID}
	reply, err := c.workers.handler(j.ctx, Method(j.header.code), j.request)
	if err == nil && len(reply) > c.maxBodyBytes {
		err = newSizeError(len(reply), c.maxBodyBytes)
	}
	if err != nil {
		h.code, reply = encodeError(err)
	}
	// It fails only if nobody waits for the reply.
	_ = c.sendBody(j.ctx, h, reply)
	c.workers.cancelCall(h.callID)
}

func (p *workerPool) addIdleWorker(jobs chan job) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, jobs)
	return true
}

func (p *workerPool) cancelCall(callID uint32) {
	p.mutex.Lock()
	cancel := p.running[callID]
	delete(p.running, callID)
	p.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (p *workerPool) cancelAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, cancel := range p.running {
		cancel()
	}
	for _, jobs := range p.idle {
		close(jobs)
	}
	p.idle, p.isClosed = nil, true
}
