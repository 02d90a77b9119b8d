package checker

import (
	"encoding/binary"
)

const (
	http2PrefaceLength = 24
	http2HeaderLength  = 9
	http2DataFrame     = 0
	grpcHeaderLength   = 5

	// The ALPN protocols and the frame header, from "Frames" in docs/internals/formats/sync.md.
	http2Protocol     = "h2"
	frameProtocol     = "storesum/1"
	frameHeaderLength = 4

	// From "Peer frames" on the same page.
	peerProtocol     = "storesum-peer/3"
	peerHeaderLength = 14
)

// messageParser extracts the messages from one direction of a connection.
type messageParser interface{ parseBytes(data []byte) }

// frameParser is the messageParser of frameProtocol.
type frameParser struct {
	handleMessage, handleError func([]byte)
	unparsed                   []byte
}

func (p *frameParser) parseBytes(data []byte) {
	p.unparsed = append(p.unparsed, data...)
	for len(p.unparsed) >= frameHeaderLength {
		end := frameHeaderLength + int(binary.BigEndian.Uint32(p.unparsed)&(1<<24-1))
		if len(p.unparsed) < end {
			return
		}
		if statusCode := p.unparsed[0]; statusCode == 0 {
			p.handleMessage(p.unparsed[frameHeaderLength:end])
		} else {
			p.handleError(p.unparsed[frameHeaderLength:end])
		}
		p.unparsed = p.unparsed[end:]
	}
}

// peerParser is the messageParser of peerProtocol. It passes the content of every kind of frame, with chunks joined.
type peerParser struct {
	prefaceLength int
	handleMessage func([]byte)
	unparsed      []byte
	chunks        map[uint32][]byte // The incomplete body of each call.
}

func (p *peerParser) parseBytes(data []byte) {
	skipped := min(p.prefaceLength, len(data))
	p.prefaceLength -= skipped
	p.unparsed = append(p.unparsed, data[skipped:]...)
	for len(p.unparsed) >= peerHeaderLength {
		end := peerHeaderLength + int(binary.BigEndian.Uint32(p.unparsed[6:]))
		if len(p.unparsed) < end {
			return
		}
		callID, remainingSize := binary.BigEndian.Uint32(p.unparsed[2:]), binary.BigEndian.Uint32(p.unparsed[10:])
		p.chunks[callID] = append(p.chunks[callID], p.unparsed[peerHeaderLength:end]...)
		if remainingSize == 0 {
			p.handleMessage(p.chunks[callID])
			delete(p.chunks, callID)
		}
		p.unparsed = p.unparsed[end:]
	}
}

// grpcParser is the messageParser of http2Protocol.
// A padded frame or a compressed message does not decode, which is reported as a violation.
type grpcParser struct {
	prefaceLength int
	handleMessage func([]byte)
	unparsed      []byte
	streams       map[uint32][]byte // The incomplete message of each stream.
}

func (p *grpcParser) parseBytes(data []byte) {
	skipped := min(p.prefaceLength, len(data))
	p.prefaceLength -= skipped
	p.unparsed = append(p.unparsed, data[skipped:]...)
	for len(p.unparsed) >= http2HeaderLength {
		end := http2HeaderLength + int(binary.BigEndian.Uint32(p.unparsed)>>8)
		if len(p.unparsed) < end {
			return
		}
		if p.unparsed[3] == http2DataFrame {
			p.parseData(binary.BigEndian.Uint32(p.unparsed[5:]), p.unparsed[http2HeaderLength:end])
		}
		p.unparsed = p.unparsed[end:]
	}
}

func (p *grpcParser) parseData(stream uint32, payload []byte) {
	data := append(p.streams[stream], payload...)
	delete(p.streams, stream)
	for len(data) >= grpcHeaderLength {
		end := grpcHeaderLength + int(binary.BigEndian.Uint32(data[1:]))
		if len(data) < end {
			break
		}
		p.handleMessage(data[grpcHeaderLength:end])
		data = data[end:]
	}
	if len(data) > 0 {
		if p.streams == nil {
			p.streams = map[uint32][]byte{}
		}
		p.streams[stream] = data
	}
}
