package cut

// floor is the id that a cut must cover before this replica supports an answer from it.
//
// Invariant L1: a floor is replaced only by a cut that covers it, or by a new marker. So a cut that covers the present
// floor is as new as every earlier one, including those that a restart has erased.
//
// Invariant L2: each placement starts with a new marker. The quorums of two placements need not intersect, but a
// majority leaves the earlier one before the later one exists. So every cut that was confirmed under it precedes the
// marker.
type floor struct{ stamp *Stamp }

// reset makes the floor a marker of a new incarnation.
func (f *floor) reset(incarnation uint64) { f.stamp = &Stamp{ID: ID{Incarnation: incarnation}} }

// raise stores stamp if L1 allows it. A refusal keeps rival cuts from both being confirmed.
func (f *floor) raise(stamp *Stamp) {
	if stamp.ID != f.stamp.ID && stamp.Covers(f.stamp.ID) {
		f.stamp = stamp
	}
}

// isCut tells the floors that are cuts, whose sequence starts at 1, from markers.
func (s *Stamp) isCut() bool { return s.ID.Sequence > 0 }
