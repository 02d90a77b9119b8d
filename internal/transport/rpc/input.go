package rpc

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"
)

// inputState belongs to the goroutine that receives.
type inputState struct {
	header [headerSize]byte
	// buffer holds the content of a frame that is no part of a call's body.
	buffer []byte
	// incomplete holds, by call id, the chunks so far of a body whose size is the capacity. incompleteBytes is their sum.
	incomplete      map[uint32][]byte
	incompleteBytes int
}

// Receive decodes the peer's next message. Meanwhile it passes replies to their callers, and requests to the handler.
// After any error but that of decoding, the connection has ended.
func (c *Conn) Receive(message proto.Message) error {
	content, err := c.readMessage()
	if err != nil {
		return err
	}
	return proto.Unmarshal(content, message)
}

// Serve is Receive for a connection whose messages mean nothing. It returns once that has ended.
func (c *Conn) Serve() (err error) {
	for err == nil {
		_, err = c.readMessage()
	}
	return err
}

// readMessage returns content that is valid until its next call.
func (c *Conn) readMessage() ([]byte, error) {
	c.isReading.Store(true)
	defer c.isReading.Store(false)
	for c.Err() == nil {
		h, content, err := c.readFrame()
		if err == nil && h.kind == kindMessage {
			return content, nil
		}
		if err == nil && h.remainingSize == 0 {
			err = c.dispatchFrame(h, content)
		}
		if err != nil {
			c.Close(err)
		}
	}
	return nil, c.Err()
}

// readFrame returns a call's whole body so far as the content.
func (c *Conn) readFrame() (h header, content []byte, err error) {
	in := &c.input
	if _, err := io.ReadFull(c.secured, in.header[:]); err != nil {
		return h, nil, err
	}
	c.hasReceived.Store(true)
	h = parseHeader(&in.header)
	switch size := int64(h.size) + int64(h.remainingSize); {
	case size > int64(c.maxBodyBytes):
		return h, nil, newSizeError(int(size), c.maxBodyBytes)
	case h.kind == kindRequest || h.kind == kindReply:
		content, err = in.extendBody(h, c.maxBodyBytes)
	case h.remainingSize > 0:
		err = fmt.Errorf("%w: kind %d has remaining_size %d", errMalformedFrame, h.kind, h.remainingSize)
	default:
		in.buffer = slices.Grow(resetBuffer(in.buffer), int(h.size))[:h.size]
		content = in.buffer
	}
	if err == nil {
		_, err = io.ReadFull(c.secured, content[len(content)-int(h.size):])
	}
	return h, content, err
}

// extendBody returns the body of h's call, which ends with room for h's content.
func (in *inputState) extendBody(h header, maxIncompleteBytes int) ([]byte, error) {
	body, size := in.removeIncomplete(h.callID), int(h.size)+int(h.remainingSize)
	switch {
	case body != nil && cap(body)-len(body) != size:
		return nil, fmt.Errorf("%w: a body has %d bytes left, not %d", errMalformedFrame, cap(body)-len(body), size)
	case h.remainingSize > 0 && h.size != chunkBytes:
		return nil, fmt.Errorf("%w: a chunk has %d bytes, not %d", errMalformedFrame, h.size, chunkBytes)
	case body == nil && h.remainingSize > 0 && in.incompleteBytes+size > maxIncompleteBytes:
		return nil, newSizeError(in.incompleteBytes+size, maxIncompleteBytes)
	case body == nil:
		body = make([]byte, 0, size)
	}
	body = body[:len(body)+int(h.size)]
	if h.remainingSize > 0 {
		if in.incomplete == nil {
			in.incomplete = map[uint32][]byte{}
		}
		in.incomplete[h.callID], in.incompleteBytes = body, in.incompleteBytes+cap(body)
	}
	return body, nil
}

func (in *inputState) removeIncomplete(callID uint32) []byte {
	body := in.incomplete[callID]
	delete(in.incomplete, callID)
	in.incompleteBytes -= cap(body)
	return body
}

func (c *Conn) dispatchFrame(h header, content []byte) error {
	switch h.kind {
	case kindRequest:
		return c.startHandler(h, content)
	case kindReply:
		c.calls.deliverResult(h.callID, result{content, decodeError(h.code, content)})
	case kindCancel:
		c.input.removeIncomplete(h.callID)
		c.workers.cancelCall(h.callID)
	case kindPing:
	case kindClose:
		return cmp.Or(decodeError(h.code, content), io.EOF)
	default:
		return fmt.Errorf("%w: unknown kind %d", errMalformedFrame, h.kind)
	}
	return nil
}
