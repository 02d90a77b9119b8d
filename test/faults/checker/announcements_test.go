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

func TestPatchFromAnAnnouncementJoinsALaterVersionWithCells(t *testing.T) {
	model := &storeModel{store: &catalogStore{}, states: map[uint64]*storeState{0: {days: map[int]dayCells{}}}}
	buildBlocks := func(day int32) []*wire.Block { // One cell, of 10 shoppers.
		return []*wire.Block{{Day: day, Encoding: wire.Block_ROWS, Cells: []byte{0, 1 << 3, 2 * minShoppers}}}
	}
	// Version 2 announces a release of day 2, which only the push of version 3 carries.
	for index, delta := range []*wire.Delta{
		{FromVersion: 0, Blocks: buildBlocks(1)},
		{FromVersion: 1},
		{FromVersion: 1, Blocks: buildBlocks(2)},
		{FromVersion: 2, Blocks: buildBlocks(3)},
	} {
		delta.Summary = &wire.Summary{Version: uint64(index + 1), AnnouncedThrough: 1}
		encoded, err := proto.Marshal(delta)
		if err != nil {
			t.Fatal(err)
		}
		model.Pushes = append(model.Pushes, push{Delta: encoded})
	}
	model.rebuildStates()
	if days := model.states[4].days; len(days) != 3 {
		t.Errorf("version 4 has the days %v, expected days 1, 2 and 3", days)
	}
}
