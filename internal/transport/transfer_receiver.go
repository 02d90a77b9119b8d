package transport

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/transport/rpc"
	"github.com/storesum/storesum/internal/wire"
)

var errConnectionReplaced = errors.New("the peer has opened a newer transfer connection")

// transferReceiver holds the part of a peer's backlog message that has arrived.
type transferReceiver struct {
	mutex      sync.Mutex
	connection *rpc.Conn // The only connection that may add fragments.
	assembler  Assembler
	// delivered describes the last complete message, while assembler is empty.
	delivered     *wire.Progress
	fragmentCount uint64
}

// GetTransferState returns the number of fragments received from the peer, and whether they end within a message.
func (l *Link) GetTransferState() (fragmentCount uint64, isIncomplete bool) {
	l.receiver.mutex.Lock()
	defer l.receiver.mutex.Unlock()
	return l.receiver.fragmentCount, l.receiver.assembler.GetSize() > 0
}

// ReceiveTransfers serves the peer's backlog queue, and passes each message to handle.
func (l *Link) ReceiveTransfers(connection *rpc.Conn, handle func(*wire.PeerMessage) error) error {
	progress := l.receiver.adoptConnection(connection)
	for {
		if progress != nil {
			_ = connection.Send(progress) // Receive reports a broken connection.
		}
		fragment := &wire.Fragment{}
		err := connection.Receive(fragment)
		if err != nil {
			return err
		}
		var content []byte
		content, progress, err = l.receiver.addFragment(connection, fragment)
		if content != nil {
			message := &wire.PeerMessage{}
			err = proto.Unmarshal(content, message)
			if err == nil {
				err = handle(message)
			}
		}
		if err != nil {
			return err
		}
	}
}

func (r *transferReceiver) adoptConnection(connection *rpc.Conn) *wire.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connection = connection
	if r.delivered != nil {
		return r.delivered
	}
	return r.assembler.GetProgress()
}

func (r *transferReceiver) addFragment(
	connection *rpc.Conn, fragment *wire.Fragment,
) (content []byte, report *wire.Progress, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connection != connection {
		return nil, nil, errConnectionReplaced
	}
	if err := CheckFragmentSize(fragment, rpc.MaxBodyBytes); err != nil {
		return nil, nil, err
	}
	content = r.assembler.AddFragment(fragment)
	report = r.assembler.GetProgress()
	r.delivered = nil
	r.fragmentCount++
	if content != nil {
		r.assembler, r.delivered = Assembler{}, report
	}
	return content, report, nil
}
