package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const testMaxBodyBytes = 3 * chunkBytes

// serveInput returns an end that has received input, and the error with which it ended.
func serveInput(input io.Reader) (*Conn, error) {
	end, _ := net.Pipe()
	c := newConn(testMaxBodyBytes)
	c.SetHandler(func(ctx context.Context, _ Method, request []byte) ([]byte, error) {
		<-ctx.Done()
		return request, nil
	})
	c.Start(NewSocket(end), struct {
		io.Reader
		io.Writer
	}{input, io.Discard})
	err := c.Serve()
	c.Finish(err)
	return c, err
}

func encodeFrames(headers ...header) (encoded []byte) {
	for _, h := range headers {
		encoded = append(h.appendTo(encoded), make([]byte, min(h.size, chunkBytes))...)
	}
	return encoded
}

func TestInvalidFrameEndsTheConnection(t *testing.T) {
	first := header{kind: kindRequest, callID: 1, size: chunkBytes, remainingSize: chunkBytes}
	second := first
	second.callID = 2
	for name, test := range map[string]struct {
		headers []header
		// expected is nil for an error with the code ResourceExhausted.
		expected error
	}{
		"valid":              {[]header{first, {kind: kindCancel, callID: 1}, second}, io.EOF},
		"unknown kind":       {[]header{{kind: kindClose + 1}}, errMalformedFrame},
		"message in chunks":  {[]header{{remainingSize: 1}}, errMalformedFrame},
		"short chunk":        {[]header{{kind: kindReply, size: 1, remainingSize: 1}}, errMalformedFrame},
		"changed size":       {[]header{first, {kind: kindRequest, callID: 1, size: 1}}, errMalformedFrame},
		"repeated call id":   {[]header{{kind: kindRequest}, {kind: kindRequest}}, errMalformedFrame},
		"large body":         {[]header{{size: 1 << 31, remainingSize: 1 << 31}}, nil},
		"large sum of sizes": {[]header{first, second}, nil},
	} {
		_, err := serveInput(bytes.NewReader(encodeFrames(test.headers...)))
		if !errors.Is(err, test.expected) && (test.expected != nil || status.Code(err) != codes.ResourceExhausted) {
			t.Errorf("%s: got error %v, expected %v", name, err, test.expected)
		}
	}
}

// checkInput requires that input causes no panic, leaves no handler running, and stays within the limit.
func checkInput(t *testing.T, input []byte) {
	c, _ := serveInput(bytes.NewReader(input))
	heldBytes := 0
	for _, body := range c.input.incomplete {
		heldBytes += cap(body)
	}
	if heldBytes != c.input.incompleteBytes || heldBytes > testMaxBodyBytes {
		t.Errorf("held %d bytes and counted %d, expected at most %d", heldBytes, c.input.incompleteBytes, testMaxBodyBytes)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(encodeFrames(header{size: 2}, header{kind: kindRequest, size: 1}, header{kind: kindCancel}))
	f.Add(encodeFrames(header{kind: kindReply, code: 5, size: 3}, header{kind: kindPing}, header{kind: kindClose}))
	f.Add([]byte{byte(kindRequest), 1, 4, 4, byte(kindRequest), 1, 4, 0, byte(kindReply), 2, 4, 8})
	f.Fuzz(func(t *testing.T, input []byte) {
		checkInput(t, input)
		// Chunks are too large for a fuzzer to find, so each four bytes also describe a frame.
		var headers []header
		for fields := range slices.Chunk(input[:min(len(input)&^3, 64)], 4) {
			decodeSize := func(field byte) uint32 { return uint32(field>>2&3)*chunkBytes + uint32(field&3) }
			headers = append(headers, header{
				kind: frameKind(fields[0] % 7), callID: uint32(fields[1] % 4),
				size: decodeSize(fields[2]), remainingSize: decodeSize(fields[3]),
			})
		}
		checkInput(t, encodeFrames(headers...))
	})
}
