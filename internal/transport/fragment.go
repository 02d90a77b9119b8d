package transport

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// A large message travels as fragments, and its receiver keeps them across connections. See
// docs/internals/formats/sync.md.
const (
	// FragmentBytes is the size of the largest whole message, and of a fragment, between a gateway and an aggregator.
	FragmentBytes = 4 << 10
	// MinWindowBytes is how far a sender may always be ahead of the receiver's progress report.
	MinWindowBytes = 24 << 10
	// windowDuration is the transfer time, at the recent rate, that a window holds beyond MinWindowBytes.
	windowDuration = 500 * time.Millisecond
	// ProgressInterval is how often the receiver of a slow transfer shows that it is alive.
	ProgressInterval = 250 * time.Millisecond
)

// Outgoing is an encoded message to send as fragments.
type Outgoing struct {
	id uint64
	// The encoding is prefix and then suffix. Several messages can share a prefix.
	prefix, suffix []byte
	// prefixHasher has consumed prefix.
	prefixHasher xxh3.Hasher
}

// NewOutgoing encodes message. Its id is the hash of the encoding, so any sender of an equal message can resume it.
func NewOutgoing(message proto.Message) (*Outgoing, error) {
	content, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	created := &Outgoing{prefix: content}
	_, _ = created.prefixHasher.Write(content) // It never fails.
	created.id = created.prefixHasher.Sum64()
	return created, err
}

// MergeMessage returns the merge of a result of NewOutgoing with message, without a copy of its encoding. Protobuf
// decodes concatenated encodings as their merge.
func (o *Outgoing) MergeMessage(message proto.Message) (*Outgoing, error) {
	suffix, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	hasher := o.prefixHasher
	_, _ = hasher.Write(suffix) // It never fails.
	return &Outgoing{id: hasher.Sum64(), prefix: o.prefix, suffix: suffix}, err
}

// GetSize returns the size of the encoding.
func (o *Outgoing) GetSize() int { return len(o.prefix) + len(o.suffix) }

// GetResumeOffset returns the number of bytes of this message that the sender of progress holds.
func (o *Outgoing) GetResumeOffset(progress *wire.Progress) int {
	if progress.GetId() != o.id {
		return 0
	}
	return int(min(progress.GetOffset(), uint64(o.GetSize())))
}

// GetFragment returns up to maxBytes bytes from offset.
func (o *Outgoing) GetFragment(offset, maxBytes int) *wire.Fragment {
	data := o.prefix[min(offset, len(o.prefix)):]
	if len(data) == 0 {
		data = o.suffix[offset-len(o.prefix):]
	}
	data = data[:min(maxBytes, len(data))]
	return &wire.Fragment{Id: o.id, Size: uint64(o.GetSize()), Offset: uint64(offset), Data: data}
}

// Window limits a sender's unconfirmed bytes. It doubles with each round trip on a fast link. On a slow one, it bounds
// what a reset wastes, and the queue behind which the link's other traffic waits. The zero value is ready.
type Window struct {
	recentBytes float64
	updatedAt   time.Time
}

// ConfirmBytes records that the receiver has reported byteCount more bytes.
func (w *Window) ConfirmBytes(byteCount int) {
	decay := math.Exp(-float64(time.Since(w.updatedAt)) / float64(windowDuration))
	w.recentBytes, w.updatedAt = w.recentBytes*decay+float64(max(byteCount, 0)), time.Now()
}

// GetSize returns the limit in bytes.
func (w *Window) GetSize() int { return MinWindowBytes + int(w.recentBytes) }

// CheckFragmentSize refuses a fragment of a message that is larger than maxBytes.
func CheckFragmentSize(fragment *wire.Fragment, maxBytes uint64) error {
	if fragment.Size > maxBytes {
		return status.Errorf(codes.ResourceExhausted, "message of %d bytes is over the limit of %d", fragment.Size, maxBytes)
	}
	return nil
}

// Assembler collects the fragments of one message at a time. The zero value is empty.
type Assembler struct {
	id         uint64
	content    []byte // Its capacity is the message's size.
	reportedAt time.Time
}

// IsAssembling reports whether fragment belongs to the current message.
func (a *Assembler) IsAssembling(fragment *wire.Fragment) bool {
	return a.content != nil && fragment.Id == a.id && fragment.Size == uint64(cap(a.content))
}

// AddFragment returns the encoded message if fragment is its last. The first fragment of another message replaces the
// current one; the caller has bounded its Size. A fragment that does not continue the content is ignored, because it
// may come from an abandoned connection.
func (a *Assembler) AddFragment(fragment *wire.Fragment) (content []byte) {
	if !a.IsAssembling(fragment) && fragment.Offset == 0 {
		*a = Assembler{id: fragment.Id, content: make([]byte, 0, fragment.Size), reportedAt: time.Now()}
	}
	heldBytes, end := uint64(len(a.content)), fragment.Offset+uint64(len(fragment.Data))
	if !a.IsAssembling(fragment) || fragment.Offset > heldBytes || end > fragment.Size {
		return nil
	}
	if end > heldBytes {
		a.content = append(a.content, fragment.Data[heldBytes-fragment.Offset:]...)
	}
	if !fragment.IsLast() {
		return nil
	}
	return a.content
}

// GetSize returns the full size of the current message.
func (a *Assembler) GetSize() int { return cap(a.content) }

// GetProgress returns where a sender resumes.
func (a *Assembler) GetProgress() *wire.Progress {
	return &wire.Progress{Id: a.id, Offset: uint64(len(a.content))}
}

// PollProgress returns the progress to report after a fragment, or nil if it is neither isRequired nor due.
func (a *Assembler) PollProgress(isRequired bool) *wire.Progress {
	if !isRequired && time.Since(a.reportedAt) < ProgressInterval {
		return nil
	}
	a.reportedAt = time.Now()
	return a.GetProgress()
}
