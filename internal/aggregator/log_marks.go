package aggregator

import (
	"sync"

	"github.com/storesum/storesum/internal/chain"
)

const logMarkBytes = 16

// logMarkTable has each store's last wire.GatewayMessage.LogMark. A lost mark only hides a gateway's return to a
// snapshot, and a heartbeat replaces it, so it is neither saved nor replicated.
type logMarkTable struct {
	mutex sync.Mutex
	marks map[chain.StoreCode][logMarkBytes]byte
}

// exchangeMark keeps mark. If there is none, it returns the last one of store, or nil.
func (t *logMarkTable) exchangeMark(store chain.StoreCode, mark []byte) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(mark) == logMarkBytes {
		if t.marks == nil {
			t.marks = map[chain.StoreCode][logMarkBytes]byte{}
		}
		t.marks[store] = [logMarkBytes]byte(mark)
	} else if last, found := t.marks[store]; found {
		return last[:]
	}
	return nil
}
