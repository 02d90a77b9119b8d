package cut

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// FuzzDecodeMessage passes any two messages from a fellow replica to a running node, which must not panic.
func FuzzDecodeMessage(f *testing.F) {
	c, _ := newInstantCluster(3, 2)
	sender := c.nodes[c.ids[1]]
	var encoder Encoder
	encodeMessage := func() []byte {
		message := &Message{Probe: ID{1, 1}, Status: sender.status, Receipts: []Receipt{{}}, Fetches: []Fetch{{Shard: 1}}}
		encoded, _ := proto.Marshal(encoder.EncodeMessage(message, sender.catalog.Placement, c.ids[0]))
		return encoded
	}
	f.Add(encodeMessage(), encodeMessage())
	f.Fuzz(func(_ *testing.T, first, second []byte) {
		c, _ := newInstantCluster(3, 2)
		var decoder Decoder
		for _, encoded := range [][]byte{first, second} {
			if input := new(wire.CutMessage); proto.Unmarshal(encoded, input) == nil {
				message, _ := decoder.DecodeMessage(input)
				c.nodes[c.ids[0]].HandleMessage(c.ids[1], message)
			}
			if input := new(wire.CutFrame); proto.Unmarshal(encoded, input) == nil {
				c.nodes[c.ids[0]].HandleFrame(DecodeFrame(input))
			}
			c.nodes[c.ids[0]].Flush()
		}
	})
}
