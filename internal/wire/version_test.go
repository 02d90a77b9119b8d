package wire

import "testing"

func TestCheckGatewayVersionRefusesOnlyOlderGateways(t *testing.T) {
	for name, test := range map[string]struct {
		hello      *GatewayMessage
		isAccepted bool
	}{
		"0.4.0":     {&GatewayMessage{Info: &GatewayInfo{CatalogFormat: 5}}, false},
		"0.5.0":     {&GatewayMessage{ProtocolVersion: 2, Info: &GatewayInfo{CatalogFormat: 7}}, false},
		"0.6.0":     {&GatewayMessage{ProtocolVersion: 2, Info: &GatewayInfo{CatalogFormat: 8}}, true},
		"heartbeat": {&GatewayMessage{ProtocolVersion: 2}, true},
		"later":     {&GatewayMessage{ProtocolVersion: 3, Info: &GatewayInfo{CatalogFormat: 9}}, true},
	} {
		if err := test.hello.CheckGatewayVersion(); (err == nil) != test.isAccepted {
			t.Errorf("%s: got error %v, expected isAccepted=%t", name, err, test.isAccepted)
		}
	}
}

func TestCheckVersionRefusesOnlyOlderSenders(t *testing.T) {
	for _, version := range []uint32{ProtocolVersion, ProtocolVersion + 1} {
		if err := CheckVersion("aggregator a", version); err != nil {
			t.Error(err)
		}
	}
	const expected = "aggregator a has protocol version 0, and this node requires at least 2; upgrade aggregator a"
	if err := CheckVersion("aggregator a", 0); err == nil || err.Error() != expected {
		t.Errorf("got error %v, expected %q", err, expected)
	}
}
