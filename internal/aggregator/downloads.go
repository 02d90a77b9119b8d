package aggregator

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/chain"
)

var errDownloadsFull = errors.New("this aggregator's memory for restores is full")

// downloadTable accounts for the restored states that are being sent, at most one for each store.
type downloadTable struct {
	// maxBytes bounds the sum of the states' sizes. A single one may pass it.
	maxBytes     int
	refusedCount atomic.Uint64

	mutex   sync.Mutex
	byStore map[chain.StoreCode]download
	// refusedBytes has the size of each store's last state if that was refused, so that a retry needs no read.
	refusedBytes map[chain.StoreCode]int
}

// download counts until its session ends, if it is not finished before.
type download struct {
	session context.Context
	size    int
}

// checkRetry refuses a store whose last state did not fit, and still would not.
func (t *downloadTable) checkRetry(store chain.StoreCode) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkSize(store, t.refusedBytes[store])
}

// startDownload reserves size bytes, in place of the store's earlier state.
func (t *downloadTable) startDownload(session context.Context, store chain.StoreCode, size int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byStore == nil {
		t.byStore, t.refusedBytes = map[chain.StoreCode]download{}, map[chain.StoreCode]int{}
	}
	if err := t.checkSize(store, size); err != nil {
		t.refusedBytes[store] = size
		return err
	}
	delete(t.refusedBytes, store)
	t.byStore[store] = download{session, size}
	return nil
}

// checkSize always admits a small state, so that whole histories cannot block a new store or a short catch-up.
func (t *downloadTable) checkSize(store chain.StoreCode, size int) error {
	if size <= smallUploadBytes {
		return nil
	}
	reservedBytes := 0
	for other, current := range t.byStore {
		if current.session.Err() != nil {
			delete(t.byStore, other)
		} else if other != store {
			reservedBytes += current.size
		}
	}
	if reservedBytes > 0 && reservedBytes+size > t.maxBytes {
		t.refusedCount.Add(1)
		return errDownloadsFull
	}
	return nil
}

func (t *downloadTable) finishDownload(session context.Context, store chain.StoreCode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byStore[store].session == session {
		delete(t.byStore, store)
	}
}
