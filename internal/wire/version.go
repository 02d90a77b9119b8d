package wire

import "fmt"

// See docs/internals/formats/sync.md.
const (
	// ProtocolVersion names the meaning of all messages between nodes. It rises with any change that a receiver must not
	// ignore.
	ProtocolVersion = 2
	// MinGatewayVersion is the oldest version that an aggregator accepts from a gateway.
	MinGatewayVersion = 1
	// MinPeerVersion is the oldest version that an aggregator accepts from another one.
	MinPeerVersion = 2
)

// resolveVersion recognizes version 1, which has no protocol_version field, by a field that older senders lack.
func resolveVersion(statedVersion uint32, hasVersion1Field bool) uint32 {
	if statedVersion == 0 && hasVersion1Field {
		return 1
	}
	return statedVersion
}

// GetSenderVersion returns the protocol version of the gateway that sent the hello m.
func (m *GatewayMessage) GetSenderVersion() uint32 {
	return resolveVersion(m.GetProtocolVersion(), m.GetMemberDigest() != 0)
}

// GetSenderVersion returns the protocol version of the aggregator that sent m.
func (m *HelloResponse) GetSenderVersion() uint32 {
	return resolveVersion(m.GetProtocolVersion(), m.GetUpload() != nil)
}

// CheckVersion returns an error that names the remedy if senderVersion is below minVersion. A newer sender passes,
// because only the newer of two nodes knows whether they are compatible.
func CheckVersion(senderName string, senderVersion, minVersion uint32) error {
	if senderVersion >= minVersion {
		return nil
	}
	return fmt.Errorf("%s has protocol version %d, and a node of version %d requires at least %d; upgrade %[1]s",
		senderName, senderVersion, ProtocolVersion, minVersion)
}
