package rpc

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// Socket is the connection under TLS. From Conn.Start on it collects the records, so that a batch takes one system
// call, and so that a write can stop halfway, which TLS does not permit.
type Socket struct {
	net.Conn
	hasRead atomic.Bool

	// mutex guards the next two. TLS also writes while it reads.
	mutex       sync.Mutex
	isBuffering bool
	records     []byte

	// The rest belongs to the Conn's writer. unsent is the end of taken.
	taken, unsent []byte
	// raw is nil unless Conn has a file descriptor. writeOnce is bound once, since that allocates.
	raw       syscall.RawConn
	writeOnce func(descriptor uintptr) bool
}

// NewSocket wraps connection.
func NewSocket(connection net.Conn) *Socket { return &Socket{Conn: connection} }

func (s *Socket) startBuffering() {
	if connection, hasDescriptor := s.Conn.(syscall.Conn); hasDescriptor {
		s.raw, _ = connection.SyscallConn() // Without it, every write is left to flush.
	}
	if s.raw != nil {
		_ = s.raw.Control(setSocketOptions) // It fails only on a closed connection.
	}
	s.writeOnce = func(descriptor uintptr) bool {
		byteCount, _ := syscall.Write(int(descriptor), s.unsent) // The write of flush repeats an error.
		s.unsent = s.unsent[max(byteCount, 0):]
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffering = true
}

func (s *Socket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.hasRead.Store(true)
	return byteCount, err
}

func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	s.records = append(s.records, data...)
	return len(data), nil
}

// takeRecords refills unsent once that is empty, and reports whether there is anything to write.
func (s *Socket) takeRecords() bool {
	if len(s.unsent) == 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.taken, s.records = s.records, resetBuffer(s.taken)
		s.unsent = s.taken
	}
	return len(s.unsent) > 0
}

// tryFlush writes what the kernel takes without waiting, and reports whether that was everything.
func (s *Socket) tryFlush() bool {
	if s.takeRecords() && s.raw != nil {
		_ = s.raw.Write(s.writeOnce) // The write of flush repeats an error.
	}
	return len(s.unsent) == 0
}

// flush writes all records.
func (s *Socket) flush() (err error) {
	for err == nil && s.takeRecords() {
		_, err = s.Conn.Write(s.unsent)
		s.unsent = nil
	}
	return err
}
