package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/transport/rpc"
	"github.com/storesum/storesum/internal/wire"
)

const (
	maxQueuedMessages = 8192
	// maxQueuedBytes admits one more message of any size while the queue holds less.
	maxQueuedBytes = 128 << 20
	// A fragment is a fraction of the window, so that a reset loses little, and a fast link needs few of them.
	fragmentsPerWindow   = 6
	maxPeerFragmentBytes = 512 << 10
	// maxUnconfirmedFragments limits a series of small messages.
	maxUnconfirmedFragments = 1024
	// transferStallTimeout is how long the peer may receive no fragment before the status says so.
	transferStallTimeout = 10 * time.Second
	// A request can be late by a fraction of the time that its reply took, since both wait for the same link.
	lateFetchDivisor  = 8
	maxLateFetchDelay = 5 * time.Second
)

// transferQueue is the backlog queue. It keeps each message until the peer has it, and resumes after a reset.
type transferQueue struct {
	added chan struct{}

	mutex sync.Mutex
	// messages have consecutive ids from firstID, which starts at random so that no earlier process has used them.
	messages    []*transfer
	firstID     uint64
	queuedBytes int
	// deltas holds the deltas in messages, by store.
	deltas map[uint32][]*wire.Delta
	// lastRepair, without its cells, counts as in transit until lastRepairUntil. A fetch that the peer repeated just
	// before the end of the transfer can arrive after the confirmation, which takes another connection.
	lastRepair      *wire.Delta
	lastRepairUntil time.Time
	isUnreachable   bool
	// waitingSince is when the peer last received a byte, or was given work after none. It is zero while there is none.
	waitingSince time.Time
	lastProgress *wire.Progress
}

type transfer struct {
	message  *wire.PeerMessage
	size     int
	queuedAt time.Time
}

func newTransferQueue() *transferQueue {
	return &transferQueue{added: make(chan struct{}, 1), firstID: rand.Uint64(), deltas: map[uint32][]*wire.Delta{}}
}

// addMessage drops a repair whose start is already on its way: the peer repeats its fetch while a slow one is in
// transit. Like the live queue, it drops what does not fit and what is meant for an unreachable peer.
func (q *transferQueue) addMessage(message *wire.PeerMessage) {
	size := proto.Size(message)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingSince.IsZero() {
		q.waitingSince = time.Now()
	}
	isFull := q.queuedBytes >= maxQueuedBytes || len(q.messages) >= maxQueuedMessages
	if isFull || q.isUnreachable || q.isInTransit(message.GetRepair()) || q.hasCatalogOf(message) {
		return
	}
	q.messages = append(q.messages, &transfer{message, size, time.Now()})
	q.queuedBytes += size
	for _, delta := range message.ListDeltas() {
		q.deltas[delta.Store] = append(q.deltas[delta.Store], delta)
	}
	sendSignal(q.added)
}

func (q *transferQueue) isInTransit(repair *wire.Delta) bool {
	includesStart := func(sent *wire.Delta) bool {
		return sent.Store == repair.Store &&
			sent.FromVersion <= repair.FromVersion && repair.FromVersion < sent.Summary.GetVersion()
	}
	return repair != nil && (slices.ContainsFunc(q.deltas[repair.Store], includesStart) ||
		time.Now().Before(q.lastRepairUntil) && includesStart(q.lastRepair))
}

// hasCatalogOf reports whether message is a catalog that is already queued.
func (q *transferQueue) hasCatalogOf(message *wire.PeerMessage) bool {
	return message.GetRegister() != nil && slices.ContainsFunc(q.messages, func(queued *transfer) bool {
		return bytes.Equal(queued.message.GetRegister(), message.GetRegister())
	})
}

// getTransfer returns the queued message with id, or nil.
func (q *transferQueue) getTransfer(id uint64) *transfer {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if id-q.firstID >= uint64(len(q.messages)) {
		return nil
	}
	return q.messages[id-q.firstID]
}

// awaitTransfer returns the message with id, or nil once connection has ended.
func (q *transferQueue) awaitTransfer(connection *rpc.Conn, id uint64) *transfer {
	for connection.Err() == nil {
		if next := q.getTransfer(id); next != nil {
			return next
		}
		select {
		case <-q.added:
		case <-connection.Done():
		}
	}
	return nil
}

// removeDelivered removes the messages that the sender of progress has, and returns the id of the next one.
func (q *transferQueue) removeDelivered(progress *wire.Progress) (nextID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer q.recordProgress(progress)
	q.isUnreachable = false
	count := progress.GetId() - q.firstID
	if count >= uint64(len(q.messages)) {
		return q.firstID
	}
	if progress.GetOffset() == uint64(q.messages[count].size) {
		count++
	}
	for _, delivered := range q.messages[:count] {
		q.queuedBytes -= delivered.size
		if repair := delivered.message.GetRepair(); repair != nil && time.Since(delivered.queuedAt) > maxLateFetchDelay {
			q.lastRepair = &wire.Delta{Store: repair.Store, FromVersion: repair.FromVersion, Summary: repair.Summary}
			q.lastRepairUntil = time.Now().Add(min(time.Since(delivered.queuedAt)/lateFetchDivisor, maxLateFetchDelay))
		}
		for _, delta := range delivered.message.ListDeltas() {
			q.deltas[delta.Store] = slices.Delete(q.deltas[delta.Store], 0, 1)
		}
	}
	clear(q.messages[:count])
	q.messages = q.messages[count:]
	q.firstID += count
	return q.firstID
}

// recordProgress ignores a repeated position, which each new connection reports. The caller holds mutex.
func (q *transferQueue) recordProgress(progress *wire.Progress) {
	if len(q.messages) == 0 {
		q.waitingSince = time.Time{}
	} else if progress.GetId() != q.lastProgress.GetId() || progress.GetOffset() != q.lastProgress.GetOffset() {
		q.waitingSince = time.Now()
	}
	q.lastProgress = progress
}

func (q *transferQueue) isStalled() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.waitingSince.IsZero() && time.Since(q.waitingSince) >= transferStallTimeout
}

func (q *transferQueue) markUnreachable() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isUnreachable = true
}

// sendMessages returns once connection has ended.
func (q *transferQueue) sendMessages(connection *rpc.Conn) {
	progress := &wire.Progress{}
	err := connection.Receive(progress)
	if err != nil {
		q.markUnreachable()
		return
	}
	sender := transferSender{connection: connection, reports: make(chan struct{}, maxUnconfirmedFragments)}
	firstID := q.removeDelivered(progress)
	// A late report from this connection must not remove a message that the next one is about to send.
	var receiver sync.WaitGroup
	defer receiver.Wait()
	receiver.Go(func() {
		for {
			report := &wire.Progress{}
			if err := connection.Receive(report); err != nil {
				connection.Close(err)
				return
			}
			q.removeDelivered(report)
			sendSignal(sender.reports)
		}
	})
	for id := firstID; err == nil; id++ {
		next := q.awaitTransfer(connection, id)
		if next == nil {
			return
		}
		err = withEncoding(next.message, next.size, func(content []byte) error {
			return sender.sendMessage(&Outgoing{id: id, prefix: content}, progress)
		})
	}
	connection.Close(err)
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// transferSender sends fragments within a window. The receiver answers each with one report.
type transferSender struct {
	connection       *rpc.Conn
	reports          chan struct{}
	window           Window
	unconfirmedSizes []int
	unconfirmedBytes int
}

func (s *transferSender) sendMessage(message *Outgoing, progress *wire.Progress) error {
	for offset := message.GetResumeOffset(progress); offset < message.GetSize(); {
		if err := s.awaitWindow(); err != nil {
			return err
		}
		fragment := message.GetFragment(offset, min(s.window.GetSize()/fragmentsPerWindow, maxPeerFragmentBytes))
		if err := s.connection.Send(fragment); err != nil {
			return err
		}
		s.unconfirmedSizes = append(s.unconfirmedSizes, len(fragment.Data))
		s.unconfirmedBytes += len(fragment.Data)
		offset += len(fragment.Data)
	}
	return nil
}

func (s *transferSender) awaitWindow() error {
	for len(s.unconfirmedSizes) > 0 {
		isFull := s.unconfirmedBytes >= s.window.GetSize() || len(s.unconfirmedSizes) >= maxUnconfirmedFragments
		if !isFull && len(s.reports) == 0 {
			break
		}
		select {
		case <-s.connection.Done():
			return s.connection.Err()
		case <-s.reports:
		}
		s.window.ConfirmBytes(s.unconfirmedSizes[0])
		s.unconfirmedBytes -= s.unconfirmedSizes[0]
		s.unconfirmedSizes = s.unconfirmedSizes[1:]
	}
	return nil
}
