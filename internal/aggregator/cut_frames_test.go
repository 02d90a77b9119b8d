package aggregator

import "testing"

func TestFrameQueueBoundsItsBytesSendersAndBatches(t *testing.T) {
	const frameBytes, keptCount = maxFrameBatchBytes / 2, 2 * maxQueuedFrameBytes / maxFrameBatchBytes
	var q frameQueue
	var senderCount, droppedCount, takenCount int
	frame := queuedFrame{compressed: make([]byte, frameBytes), onDelivered: func() { droppedCount++ }}
	for range keptCount + 3 {
		if q.addFrame(frame) {
			senderCount++
		}
	}
	if senderCount != maxFrameCalls || droppedCount != 3 {
		t.Fatalf("%d senders and %d dropped frames, expected %d and 3", senderCount, droppedCount, maxFrameCalls)
	}
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		takenCount += len(batch)
		if len(batch) != 2 {
			t.Fatalf("a batch has %d frames, expected 2", len(batch))
		}
	}
	if takenCount != keptCount || !q.addFrame(frame) {
		t.Errorf("%d frames are taken, expected %d, and then a new sender", takenCount, keptCount)
	}
}
