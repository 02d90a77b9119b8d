package checker

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

func TestOnlyAnAnnouncementAfterALostPushMayHaveAnUnknownDigest(t *testing.T) {
	const allowedThrough = 200
	earlier, err := proto.Marshal(&wire.Delta{
		Summary: &wire.Summary{Version: 90, Digest: 1, RecordedThrough: 100, AnnouncedThrough: allowedThrough},
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		recordedThrough, announcedThrough int64
		hasPushedCells, mayDiverge        bool
	}{
		"announcement on a new connection": {allowedThrough, 300, false, true},
		"connection that has pushed cells": {allowedThrough, 300, true, false},
		"summary that was not announced":   {allowedThrough + 1, 300, false, false},
		"push that announces nothing":      {allowedThrough, allowedThrough, false, false},
	} {
		recorder := &connectionRecorder{
			capture: &capture{pushes: map[string][]push{"": {{Delta: earlier}}}}, hasPushedCells: test.hasPushedCells,
		}
		delta := &wire.Delta{FromVersion: 88, Summary: &wire.Summary{
			Version: 138, Digest: 2, RecordedThrough: test.recordedThrough, AnnouncedThrough: test.announcedThrough,
		}}
		if mayDiverge := recorder.dependsOnAnnouncement(delta); mayDiverge != test.mayDiverge {
			t.Errorf("%s: dependsOnAnnouncement returned %t, expected %t", name, mayDiverge, test.mayDiverge)
		}
	}
}
