package aggregator

import "testing"

func TestRequestsBeyondTheBurstShareOneRoundForEachTick(t *testing.T) {
	requestCount := 2
	q := &roundQueue{wakeup: make(chan struct{}, 1), countRequests: func() int { return requestCount }}
	addRead := func() { q.joinRound(func(r *round) { r.reads = append(r.reads, &cutRead{}) }) }
	for range 10 * maxRoundTokens {
		q.addToken()
	}
	for index := range maxRoundTokens {
		addRead()
		if len(q.wakeup) != 1 || q.takeRound() == nil {
			t.Fatalf("round %d of an idle node does not start at once", index)
		}
		<-q.wakeup
	}
	addRead()
	addRead()
	if len(q.wakeup) != 0 || q.takeRound() != nil {
		t.Fatal("a round starts without a token")
	}
	q.addToken()
	if r := q.takeRound(); r == nil || len(r.reads) != 2 {
		t.Errorf("the tick starts %+v, expected a round of 2 reads", r)
	}
	requestCount = 1
	addRead()
	if len(q.wakeup) != 1 || q.takeRound() == nil {
		t.Error("the only request waits for a tick")
	}
}
