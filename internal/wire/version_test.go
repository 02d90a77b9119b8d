package wire

import "testing"

func TestSenderVersionIsStatedOrRecognized(t *testing.T) {
	type message interface{ GetSenderVersion() uint32 }
	for expected, messages := range [][]message{
		0: {&GatewayMessage{ProductDigest: 7}, &HelloResponse{UnixTime: 1}},
		1: {&GatewayMessage{MemberDigest: 7}, &HelloResponse{Upload: &Progress{}}},
		2: {&GatewayMessage{ProtocolVersion: 2, MemberDigest: 7}, &HelloResponse{ProtocolVersion: 2}},
	} {
		for _, sent := range messages {
			if actual := sent.GetSenderVersion(); actual != uint32(expected) {
				t.Errorf("%T{%v} has version %d, expected %d", sent, sent, actual, expected)
			}
		}
	}
}

func TestCheckVersionRefusesOnlyOlderSenders(t *testing.T) {
	for _, version := range []uint32{MinGatewayVersion, ProtocolVersion, ProtocolVersion + 1} {
		if err := CheckVersion("aggregator a", version, MinGatewayVersion); err != nil {
			t.Error(err)
		}
	}
	const expected = "aggregator a has protocol version 0, and a node of version 2 requires at least 1; " +
		"upgrade aggregator a"
	if err := CheckVersion("aggregator a", 0, 1); err == nil || err.Error() != expected {
		t.Errorf("got error %v, expected %q", err, expected)
	}
}
