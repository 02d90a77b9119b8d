package transport

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

var errStreamReplaced = errors.New("the peer has opened a newer transfer stream")

// transferReceiver holds the part of a peer's backlog message that has arrived.
type transferReceiver struct {
	mutex     sync.Mutex
	stream    wire.Peer_TransferServer // The only stream that may add fragments.
	assembler Assembler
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
func (l *Link) ReceiveTransfers(stream wire.Peer_TransferServer, handle func(*wire.PeerMessage) error) error {
	progress := l.receiver.adoptStream(stream)
	for {
		if progress != nil {
			_ = stream.Send(progress) // Recv reports a broken stream.
		}
		fragment, err := stream.Recv()
		if err != nil {
			return err
		}
		var content []byte
		content, progress, err = l.receiver.addFragment(stream, fragment)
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

func (r *transferReceiver) adoptStream(stream wire.Peer_TransferServer) *wire.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stream = stream
	if r.delivered != nil {
		return r.delivered
	}
	return r.assembler.GetProgress()
}

func (r *transferReceiver) addFragment(
	stream wire.Peer_TransferServer, fragment *wire.Fragment,
) (content []byte, report *wire.Progress, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stream != stream {
		return nil, nil, errStreamReplaced
	}
	if err := CheckFragmentSize(fragment, maxPeerMessageBytes); err != nil {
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
