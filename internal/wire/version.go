package wire

import "fmt"

// ProtocolVersion names the meaning of the messages between gateways, commands and aggregators. It rises with any
// change that a receiver must not ignore. Aggregators select their protocol in the TLS handshake instead. See
// docs/internals/formats/sync.md.
const ProtocolVersion = 2

// minGatewayCatalogFormat is the GatewayInfo.catalog_format of 0.6.0. Gateways of 0.5.0 have the same ProtocolVersion,
// and state 7 in the first hello of each connection that can make requests.
const minGatewayCatalogFormat = 8

// CheckGatewayVersion returns an error that names the remedy if the sender of the hello m is older than 0.6.0.
func (m *GatewayMessage) CheckGatewayVersion() error {
	if m.GetProtocolVersion() < ProtocolVersion || m.Info != nil && m.Info.CatalogFormat < minGatewayCatalogFormat {
		return fmt.Errorf("the gateway runs 0.5.0 or earlier (protocol_version %d, catalog_format %d), and this aggregator "+
			"requires 0.6.0 or later; upgrade the gateway", m.GetProtocolVersion(), m.GetInfo().GetCatalogFormat())
	}
	return nil
}

// CheckVersion returns an error that names the remedy if senderVersion is below ProtocolVersion. A newer sender passes,
// because only the newer of two nodes knows whether they are compatible.
func CheckVersion(senderName string, senderVersion uint32) error {
	if senderVersion >= ProtocolVersion {
		return nil
	}
	return fmt.Errorf("%s has protocol version %d, and this node requires at least %d; upgrade %[1]s",
		senderName, senderVersion, ProtocolVersion)
}
