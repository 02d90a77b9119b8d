package relay

// A vector needs each writer's entries in order, so a new entry cannot overtake a backlog. It gets an
// early copy instead, which the peer holds in an annotation until the entry arrives in order.
// See journal/bugs/refill-delays-second-copy.md.

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	earlyAnnotationPrefix = "early:"
	// minBacklogCount is the number of entries that the peer must lack before a batch is copied early.
	minBacklogCount = 2048
	// maxEarlyBytes bounds the early copies that a relay holds, and maxEarlyShare their share of its outbox.
	maxEarlyBytes = 16 << 20
	maxEarlyShare = 8
)

// earlyCopies holds a peer's batches. It is safe for concurrent use.
type earlyCopies struct {
	outbox   *outbox.Outbox
	maxBytes int64

	mutex sync.Mutex
	// batches maps the name of each annotation to its entries, which have one writer.
	batches   map[string][]outbox.Entry
	byteCount int64
}

func loadEarlyCopies(queue *outbox.Outbox) (*earlyCopies, error) {
	c := &earlyCopies{
		outbox: queue, maxBytes: min(maxEarlyBytes, queue.GetMaxBytes()/maxEarlyShare), batches: map[string][]outbox.Entry{},
	}
	for name, value := range queue.GetAnnotations() {
		if !strings.HasPrefix(name, earlyAnnotationPrefix) {
			continue
		}
		entries, err := outbox.DecodeEntries(new(encoding.NewDecoder(value)))
		if err != nil {
			return nil, err
		}
		c.batches[name], c.byteCount = entries, c.byteCount+int64(len(value))
	}
	return c, nil
}

// saveBatch returns once entries are durable.
func (c *earlyCopies) saveBatch(entries []outbox.Entry) error {
	last, encoded := entries[len(entries)-1], outbox.AppendEntries(nil, entries)
	name := fmt.Sprintf("%s%016x:%016x", earlyAnnotationPrefix, last.Writer, last.Counter)
	c.mutex.Lock()
	if c.byteCount+int64(len(encoded)) > c.maxBytes {
		c.mutex.Unlock()
		return refusal.New(refusal.Unavailable, "the early copies would exceed %d bytes", c.maxBytes)
	}
	if c.batches[name] == nil {
		c.batches[name], c.byteCount = entries, c.byteCount+int64(len(encoded))
		c.outbox.StageAnnotation(name, encoded)
	}
	c.mutex.Unlock()
	return c.outbox.Commit()
}

// releaseBatches drops the batches that have arrived in order. One of another incarnation than the peer's may never
// arrive, nor any if isPeerSilent, so it becomes this relay's own entries, and reaches the gateway. An annotation's
// removal is durable no earlier than those.
func (c *earlyCopies) releaseBatches(peerIncarnation uint64, isPeerSilent bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.batches) == 0 {
		return nil
	}
	vector := c.outbox.GetVector()
	for _, name := range slices.Sorted(maps.Keys(c.batches)) {
		entries := c.batches[name]
		if last := entries[len(entries)-1]; last.Counter > vector[last.Writer] {
			if !isPeerSilent && last.Writer == peerIncarnation {
				continue
			} else if err := c.outbox.StageAsOwn(entries); err != nil {
				return err
			}
		}
		c.outbox.StageAnnotation(name, nil)
		c.byteCount -= int64(len(outbox.AppendEntries(nil, entries)))
		delete(c.batches, name)
	}
	return nil
}

// pushEarly reports whether the peer has saved the entries from first up to end.
func (r *replicator) pushEarly(request push, first, end uint64, deadline time.Time) bool {
	start, entries, err := r.outbox.Read(first)
	if err != nil || start != first || uint64(len(entries)) < end-first {
		return false
	}
	request.Entries = entries[:end-first]
	body, err := request.encodeBody()
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	var reply pushReply
	return err == nil && r.config.Peer.Call(ctx, http.MethodPost, PeerPath, body, &reply) == nil &&
		reply.Incarnation == request.ReceiverIncarnation
}

// receiveEarly serves a push with IsEarly.
func (r *replicator) receiveEarly(request push) (pushReply, error) {
	reply := pushReply{Version: peerVersion, Incarnation: r.outbox.GetIncarnation()}
	if request.ReceiverIncarnation != reply.Incarnation || len(request.Entries) == 0 {
		return reply, nil
	}
	return reply, r.early.saveBatch(request.Entries)
}
