package rpc

import (
	"encoding/binary"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// frameKind says what a frame's content is. See docs/internals/formats/sync.md.
type frameKind byte

const (
	kindMessage frameKind = iota
	kindRequest
	kindReply
	// kindCancel ends a call from the caller's side, or a body in chunks from either side.
	kindCancel
	kindPing
	// kindClose has the error with which the sender ends the connection.
	kindClose
)

const (
	headerSize = 14
	// MaxBodyBytes bounds a message, a request and a reply, and also the sum of one sender's bodies in chunks.
	MaxBodyBytes = 1 << 30
	// chunkBytes is the most that a call's frame holds, and so what a large body makes a small one wait for.
	chunkBytes = 64 << 10
)

var errMalformedFrame = errors.New("malformed frame")

type header struct {
	kind frameKind
	// code is the Method of a request, and the status code of a reply or a close.
	code   byte
	callID uint32
	// size is that of this frame's content, and remainingSize that of the body's later chunks.
	size, remainingSize uint32
}

func (h header) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(h.kind), h.code), h.callID)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, h.size), h.remainingSize)
}

func parseHeader(encoded *[headerSize]byte) header {
	return header{
		kind: frameKind(encoded[0]), code: encoded[1], callID: binary.BigEndian.Uint32(encoded[2:]),
		size: binary.BigEndian.Uint32(encoded[6:]), remainingSize: binary.BigEndian.Uint32(encoded[10:]),
	}
}

// encodeError returns the code and the content of the frame that carries err, which is not nil.
func encodeError(err error) (code byte, content []byte) {
	failure := status.Convert(err)
	return byte(failure.Code()), []byte(failure.Message()[:min(len(failure.Message()), chunkBytes)])
}

// decodeError returns nil for the code OK.
func decodeError(code byte, content []byte) error {
	if codes.Code(code) == codes.OK {
		return nil
	}
	return status.Error(codes.Code(code), string(content))
}

func newSizeError(size, maxSize int) error {
	return status.Errorf(codes.ResourceExhausted, "body of %d bytes is over the limit of %d", size, maxSize)
}
