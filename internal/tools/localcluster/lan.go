package localcluster

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const listenTimeout = 5 * time.Second

// lanProxy is one TCP path inside a store. Unlike a Link, it tells a partition, which stalls the bytes and delivers
// them late, from a process that is not running, whose port refuses connections.
type lanProxy struct {
	address, targetAddress string

	mutex     sync.Mutex
	listener  net.Listener
	isStalled bool
	resumed   *sync.Cond
}

func newLANProxy(address, targetAddress string) *lanProxy {
	p := &lanProxy{address: address, targetAddress: targetAddress}
	p.resumed = sync.NewCond(&p.mutex)
	return p
}

func (p *lanProxy) setStalled(isStalled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStalled = isStalled
	p.resumed.Broadcast()
}

func (p *lanProxy) waitWhileStalled() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.isStalled {
		p.resumed.Wait()
	}
}

// startListening does nothing if p already listens.
func (p *lanProxy) startListening() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.listener != nil {
		return nil
	}
	// A child that another test has just forked can hold an earlier listener of the port until its exec.
	listener, err := net.Listen("tcp4", p.address)
	for start := time.Now(); errors.Is(err, syscall.EADDRINUSE) && time.Since(start) < listenTimeout; {
		time.Sleep(listenTimeout / 500)
		listener, err = net.Listen("tcp4", p.address)
	}
	if err != nil {
		return err
	}
	p.listener = listener
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forwardConnection(connection)
		}
	}()
	return nil
}

// stopListening makes the port refuse connections.
func (p *lanProxy) stopListening() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.listener != nil {
		p.listener.Close()
		p.listener = nil
	}
}

func (p *lanProxy) Close() error {
	p.stopListening()
	p.setStalled(false)
	return nil
}

func (p *lanProxy) forwardConnection(downstream net.Conn) {
	defer downstream.Close()
	p.waitWhileStalled()
	upstream, err := net.Dial("tcp", p.targetAddress)
	if err != nil {
		return
	}
	defer upstream.Close()
	go func() {
		_, _ = io.Copy(upstream, stalledReader{downstream, p}) // Any error ends the connection.
		upstream.Close()
	}()
	_, _ = io.Copy(downstream, stalledReader{upstream, p})
}

type stalledReader struct {
	source io.Reader
	proxy  *lanProxy
}

func (r stalledReader) Read(buffer []byte) (int, error) {
	defer r.proxy.waitWhileStalled()
	return r.source.Read(buffer)
}
