package aggregator

import (
	"container/list"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// An upload of up to smallUploadBytes, about half a day, is always admitted. Large ones cannot block a live store.
	smallUploadBytes = 64 << 10
	// uploadIdleTimeout is the time without a fragment after which an upload gives way to one that does not fit.
	uploadIdleTimeout = time.Minute
)

var errUploadsFull = errors.New("this aggregator's memory for uploads is full")

// uploadTable holds at most one fragmented request for each store. An upload outlives its connection, until it is
// answered, replaced or evicted.
type uploadTable struct {
	// maxBytes bounds the sum of the uploads' full sizes, so that every admitted upload can finish. A single one may
	// pass it.
	maxBytes     int
	refusedCount atomic.Uint64

	mutex         sync.Mutex
	byStore       map[string]*upload
	byActivity    list.List // Each *upload, least recently active first.
	reservedBytes int
}

type upload struct {
	transport.Assembler
	storeID   string
	requestID uint64
	activeAt  time.Time
	element   *list.Element
}

func (t *uploadTable) getProgress(storeID string) *wire.Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.byStore[storeID]; current != nil {
		return current.GetProgress()
	}
	return &wire.Progress{}
}

// addFragment returns the encoded request once it is complete, and otherwise any progress to report.
func (t *uploadTable) addFragment(
	storeID string, requestID uint64, fragment *wire.Fragment,
) (content []byte, report *wire.Progress, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.byStore[storeID]
	if current == nil || !current.IsAssembling(fragment) {
		if fragment.Offset > 0 { // Its start was refused, or a newer connection has replaced it.
			return nil, nil, nil
		}
		current, err = t.startUpload(storeID, int(fragment.Size))
		if err != nil {
			return nil, nil, err
		}
	}
	current.requestID, current.activeAt = requestID, time.Now()
	t.byActivity.MoveToBack(current.element)
	content = current.AddFragment(fragment)
	if content != nil {
		return content, nil, nil
	}
	isSenderBlocked := fragment.Offset+transport.MinWindowBytes < fragment.Size
	return nil, current.PollProgress(isSenderBlocked), nil
}

func (t *uploadTable) startUpload(storeID string, size int) (*upload, error) {
	if previous := t.byStore[storeID]; previous != nil {
		t.removeUpload(previous)
	}
	for size > smallUploadBytes && t.reservedBytes > 0 && t.reservedBytes+size > t.maxBytes {
		oldest := t.byActivity.Front().Value.(*upload)
		if time.Since(oldest.activeAt) < uploadIdleTimeout {
			t.refusedCount.Add(1)
			return nil, errUploadsFull
		}
		t.removeUpload(oldest)
	}
	if t.byStore == nil {
		t.byStore = map[string]*upload{}
	}
	started := &upload{storeID: storeID}
	started.element = t.byActivity.PushBack(started)
	t.byStore[storeID] = started
	t.reservedBytes += size
	return started, nil
}

// finishRequest frees the upload of a request that has its answer.
func (t *uploadTable) finishRequest(storeID string, requestID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.byStore[storeID]; current != nil && current.requestID <= requestID {
		t.removeUpload(current)
	}
}

func (t *uploadTable) removeUpload(removed *upload) {
	delete(t.byStore, removed.storeID)
	t.byActivity.Remove(removed.element)
	t.reservedBytes -= removed.GetSize()
}
