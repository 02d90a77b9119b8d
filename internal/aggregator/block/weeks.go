package block

// IsWeekly reports whether the cell belongs to one of the two views of a weekly breakdown. No SlotSet has those.
func (k Key) IsWeekly() bool { return k.getPlane() >= weeklyInPlane }

// AppendWeeklyRows appends the rows of b for which IsWeekly is true.
func (r *CellReader) AppendWeeklyRows(rows []Row, b *Block) ([]Row, error) {
	for key, values := range b.listRows {
		if key.IsWeekly() {
			rows = append(rows, Row{key, *values})
		}
	}
	if b.rows != nil || !b.HasGroups(getPlaneStart(weeklyInPlane), (planeCount-weeklyInPlane)*planeStride) {
		return rows, nil
	}
	return b.decodePlanes(rows, &r.group, weeklyInPlane, planeCount)
}
