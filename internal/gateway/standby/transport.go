package standby

// The two machines talk through an HTTP upgrade on the gateway's address, and within that through TLS 1.3 with a key
// pair that both derive from their secret. The outer connection is no protection: it is plain text on a loopback
// address, and the central operator can issue its certificates. See docs/internals/formats/mirror.md.

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/vfs/mirror"
)

const (
	// Path is the endpoint of the upgrade to upgradeProtocol.
	Path            = "/v1/mirror"
	upgradeProtocol = "storesum-mirror/1"
	// MinKeyBytes is the least length of the pair's key.
	MinKeyBytes = 32
	// maxUpgradeReplyBytes bounds what is read from a peer before it is authenticated.
	maxUpgradeReplyBytes = 4 << 10
	// A frame starts with its sender's manual time in Unix nanoseconds or 0, and its payload's length.
	frameHeaderBytes = 8 + 4
)

var errOtherKey = errors.New("the other machine has another --key-file")

// DialFunc opens a connection to the peer's HTTP address.
type DialFunc func(ctx context.Context) (net.Conn, error)

// Transport authenticates and encrypts the connections of one pair.
type Transport struct {
	url  *url.URL
	dial DialFunc
	// adminToken admits an upgrade, so that a caller without any secret costs no handshake.
	adminToken string
	tlsConfig  *tls.Config
}

// NewTransport returns the transport to the gateway at peerURL. The key outlasts the theft of a machine, since it also
// encrypts the relays' outboxes. adminToken does not, and a connection needs both.
func NewTransport(peerURL *url.URL, dial DialFunc, key []byte, adminToken string) (*Transport, error) {
	if len(key) < MinKeyBytes {
		return nil, fmt.Errorf("the key has %d bytes; expected at least %d", len(key), MinKeyBytes)
	}
	seed, err := hkdf.Key(sha256.New, key, []byte(adminToken), upgradeProtocol, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	endpoint := &url.URL{Scheme: peerURL.Scheme, Host: peerURL.Host, Path: path.Join("/", peerURL.Path, Path)}
	return &Transport{url: endpoint, dial: dial, adminToken: adminToken, tlsConfig: &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection replaces the check, on both sides.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errOtherKey
			}
			return nil
		},
	}}, nil
}

// connection carries frames. Each side waits for the other's frame before it sends its next.
type connection struct {
	*tls.Conn
	// buffer holds the last frame that was read.
	buffer []byte
}

// close sends no alert, which could block.
func (c *connection) close() { go c.NetConn().Close() }

// dialPeer returns a connection that is authenticated by its first read.
func (t *Transport) dialPeer(ctx context.Context) (*connection, error) {
	socket, err := t.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: tls.Client(socket, t.tlsConfig)}
	defer context.AfterFunc(ctx, c.close)()
	if err := t.upgradeSocket(socket); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (t *Transport) upgradeSocket(socket net.Conn) error {
	request := &http.Request{
		Method: http.MethodGet, URL: t.url, Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}},
	}
	request.Header.Set("Authorization", "Bearer "+t.adminToken)
	if err := request.Write(socket); err != nil {
		return err
	}
	// The peer sends nothing after a reply of 101, so no byte stays buffered. The caller closes the socket after another.
	reader := bufio.NewReader(io.LimitReader(socket, maxUpgradeReplyBytes))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // Closing the body would read it.
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		return fmt.Errorf("GET %s: status %s; expected this store's other gateway, of 0.7.0 or later, with --peer and "+
			"the same admin.token", t.url, response.Status)
	}
	return err
}

// acceptPeer upgrades the connection of request. If that fails, it returns nil and has replied.
func (t *Transport) acceptPeer(writer http.ResponseWriter, request *http.Request) *connection {
	writer.Header().Set("Connection", "Upgrade")
	writer.Header().Set("Upgrade", upgradeProtocol)
	if request.Header.Get("Upgrade") != upgradeProtocol {
		writer.WriteHeader(http.StatusUpgradeRequired)
		return nil
	}
	writer.WriteHeader(http.StatusSwitchingProtocols)
	socket, _, err := http.NewResponseController(writer).Hijack() // It sends the header.
	if err != nil {
		return nil
	}
	return &connection{Conn: tls.Server(socket, t.tlsConfig)}
}

func writeFrame(writer io.Writer, manualTime time.Time, payload []byte) error {
	var unixTime int64
	if !manualTime.IsZero() {
		unixTime = manualTime.UnixNano()
	}
	header := binary.LittleEndian.AppendUint64(make([]byte, 0, frameHeaderBytes), uint64(unixTime))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(payload)))
	const maxFirstWriteBytes = 4 << 10 // A small frame is one packet, and a large one is not copied.
	split := min(len(payload), maxFirstWriteBytes)
	_, err := writer.Write(append(header, payload[:split]...))
	if err == nil && split < len(payload) {
		_, err = writer.Write(payload[split:])
	}
	return err
}

// readFrame returns a payload that is valid until the next call with buffer.
func readFrame(reader io.Reader, buffer *[]byte) (manualTime time.Time, payload []byte, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return manualTime, nil, err
	}
	if unixTime := int64(binary.LittleEndian.Uint64(header[:])); unixTime != 0 {
		manualTime = time.Unix(0, unixTime)
	}
	size := int(binary.LittleEndian.Uint32(header[8:]))
	if size > mirror.MaxBatchBytes {
		return manualTime, nil, fmt.Errorf("a frame has %d bytes; expected at most %d", size, mirror.MaxBatchBytes)
	}
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	_, err = io.ReadFull(reader, *buffer)
	return manualTime, *buffer, err
}
