package transport

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"slices"

	"github.com/storesum/storesum/internal/bundle"
)

// crypto/tls selects the key exchange before it looks at the ticket, and does not show the ticket to
// GetConfigForClient. So the server reads it from the hello itself, to skip ML-KEM for a session that it will resume.

// peekTicket waits for the first TLS record, and returns the bytes at which a gateway's hello has its ticket: the
// pre_shared_key extension comes last (RFC 8446, 4.2.11), and has one identity. Any other input gives bytes that name
// no session, or a full handshake without ML-KEM, which both ends refuse.
func peekTicket(reader *bufio.Reader) (ticket [bundle.TicketSize]byte) {
	// The ticket is followed by its age, the lengths of the binder list and of the one binder, and that binder.
	const handshakeRecordType, headerSize, suffixSize = 22, 5, 4 + 2 + 1 + sha256.Size
	header, err := reader.Peek(headerSize)
	if err != nil || header[0] != handshakeRecordType {
		return ticket
	}
	size := headerSize + int(binary.BigEndian.Uint16(header[3:]))
	if size < headerSize+len(ticket)+suffixSize || size > reader.Size() {
		return ticket
	}
	if record, err := reader.Peek(size); err == nil { // After an error, the next read of TLS fails too.
		copy(ticket[:], record[size-suffixSize-len(ticket):])
	}
	return ticket
}

// canResume reports whether hello offers bundle.ResumptionKeyExchange, and config has a session for ticket.
func canResume(config *tls.Config, hello *tls.ClientHelloInfo, ticket []byte) bool {
	if config.UnwrapSession == nil || !slices.Contains(hello.SupportedCurves, bundle.ResumptionKeyExchange) {
		return false
	}
	session, _ := config.UnwrapSession(ticket, tls.ConnectionState{}) // crypto/tls reports an error.
	return session != nil
}
