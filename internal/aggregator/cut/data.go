package cut

import "github.com/storesum/storesum/internal/chain"

// Data is the derived data that a server's Host keeps at the cuts. Package query implements it.
type Data interface {
	// KeepCut retains the shard's current snapshot as that of c. The storage has just published exactly c, and publishes
	// nothing of that shard during the call, which is made without the node's mutex.
	KeepCut(c *Cut) error
	ReleaseCut(c *Cut)
	// PlanFrame takes the snapshots of two kept cuts, or only that of c if base is zero. The Host calls encode once,
	// without the node's mutex.
	PlanFrame(base ID, c *Cut) (encode func() ([]byte, error))
	// StageFrame returns Frame.Payload and Frame.Size. It runs without the node's mutex, and changes nothing.
	StageFrame(shard chain.ShardCode, encoded []byte) (payload any, size int, err error)
	// ApplyFrame is Host.ApplyFrame.
	ApplyFrame(frame *Frame)
}
