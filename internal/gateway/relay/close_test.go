package relay

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestCloseWaitsForTheFilesOfAReachablePeer(t *testing.T) {
	runClaimStore(t, 2, true, func(s *claimStore) {
		watching, closing := s.machines[0], s.machines[1]
		watching.config.HasFileSource = true
		watching.startRelay(watching.killRelay())
		var flushedDays []string
		flushError := errors.New("a receipt is unfinished")
		watching.relay.Load().SetSourceFlush(func(_ context.Context, day cell.Day) error {
			flushedDays = append(flushedDays, day.String())
			return flushError
		})
		flushSources := func() error {
			time.Sleep(time.Minute)
			return closing.relay.Load().flushSources(s.Context(), cell.GetDay(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)))
		}
		if err := flushSources(); err == nil || !strings.Contains(err.Error(), flushError.Error()) {
			s.Errorf("the error is %v, expected %v", err, flushError)
		}
		flushError = nil
		if err := flushSources(); err != nil || len(flushedDays) != 2 || flushedDays[1] != "2000-01-01" {
			s.Errorf("the error is %v, and the peer has flushed %q", err, flushedDays)
		}
		watching.isUnreachable.Store(true)
		if err := flushSources(); err != nil {
			s.Errorf("the error is %v beside an unreachable peer, whose lane is missing instead", err)
		}
	})
}
