package gateway

// A disk that returns to a snapshot looks like a restart, unless another machine knows how long its log has been. So
// each heartbeat leaves the end of the log with the aggregator, which returns it to the next process. The mark is
// encrypted afresh each time, or it would time and size single baskets.

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"github.com/storesum/storesum/internal/txlog"
)

// A mark is one AES block: the position in 6 little-endian bytes, the epoch in 4, and 6 random ones.
const (
	logMarkEpochOffset = 6
	logMarkNonceOffset = 10
	maxMarkedPosition  = 1 << 48
	// maxMarkedEpochLead bounds how far a mark's epoch can be past this disk's. Any other mark is under another disk's
	// key, or precedes this disk's last claim.
	maxMarkedEpochLead = 1 << 12
)

func (e *engine) newLogMarkCipher() cipher.Block {
	key := sha256.Sum256(append([]byte("storesum log mark"), e.state.ShopperKey...))
	block, _ := aes.NewCipher(key[:]) // The key's length is valid.
	return block
}

// GetLogMark implements uplink.LogMarkSource. It is nil until the claim, so the previous process's mark outlasts that.
func (g *Gateway) GetLogMark() []byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.engine == nil || !g.hasClaimed || g.startLogEnd != nil {
		return nil
	}
	mark := make([]byte, aes.BlockSize)
	binary.LittleEndian.PutUint64(mark, uint64(g.committedLogEnd))
	binary.LittleEndian.PutUint32(mark[logMarkEpochOffset:], uint32(g.engine.state.Epoch))
	_, _ = rand.Read(mark[logMarkNonceOffset:]) // It never fails.
	g.engine.newLogMarkCipher().Encrypt(mark, mark)
	return mark
}

// CheckLogMark implements uplink.LogMarkSource. A mark past the log of the first start since the last claim makes
// the directory a copy, whose days become gaps at the claim.
func (g *Gateway) CheckLogMark(mark []byte) error {
	if len(mark) != aes.BlockSize {
		return nil
	}
	_, err := g.updateState(func(e *engine) error {
		var plaintext [aes.BlockSize]byte
		e.newLogMarkCipher().Decrypt(plaintext[:], mark)
		position := txlog.Position(binary.LittleEndian.Uint64(plaintext[:]) % maxMarkedPosition)
		epochLead := binary.LittleEndian.Uint32(plaintext[logMarkEpochOffset:]) - uint32(e.state.Epoch)
		if epochLead >= maxMarkedEpochLead || e.startLogEnd == nil || e.rebuildCount > 0 {
			return nil
		}
		startPosition := *cmp.Or(e.state.UnverifiedLogEnd, e.startLogEnd)
		if position <= startPosition {
			return nil
		}
		start := e.clock.getStartTime().Unix()
		var days daySet
		days.add(e.getDay(minNonzero(e.state.UnverifiedSince, start)), e.getDay(start))
		if len(days.subtract(e.state.CopiedDays)) == 0 { // An earlier hello response or the running mark has shown it.
			return nil
		}
		e.state.CopiedDays.addAll(days)
		e.needsCheckpoint = true
		e.logger.Warn("the log was longer at an earlier heartbeat, so this disk has returned to a snapshot",
			"marked_position", position, "start_position", startPosition)
		// The undo can include a release from before the snapshot. If the aggregators hold that one, they must be adopted.
		if unsent := e.getUnsentReleases(); unsent != nil {
			e.state.FirstUnsent = min(cmp.Or(e.state.FirstUnsent, unsent.Version), unsent.Version)
		}
		if e.deferQuarantine() {
			return nil
		}
		return e.quarantineAfterStart()
	})
	return err
}
