package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

var errMagnitude = fmt.Errorf("%w: the store's absolute values sum to more than %d",
	crdt.ErrInvalid, cell.MaxStoreMagnitude)

// joinDelta validates delta against the snapshot, and returns the record of the joined state. The exact magnitudes
// take a read of the store's whole history, so they are computed only if their upper bound would refuse delta.
func (v *storeSnapshot) joinDelta(w *workspace, delta *wire.Delta) (*stateRecord, error) {
	record, err := v.joinFromMagnitudes(w, delta, v.magnitudes)
	if !errors.Is(err, errMagnitude) {
		return record, err
	}
	exact, err := v.computeMagnitudes(w)
	if err != nil {
		return nil, err
	}
	return v.joinFromMagnitudes(w, delta, exact)
}

func (v *storeSnapshot) joinFromMagnitudes(w *workspace, delta *wire.Delta, initial magnitudes) (*stateRecord, error) {
	digest, err := v.computeDigest(w)
	if err != nil {
		return nil, err
	}
	v.prefetchUncachedDays(delta)
	joiner := dayJoiner{workspace: w, base: v, digest: digest, magnitudes: initial, isBalanced: true}
	joiner.layers = make([]layer, 0, len(delta.Blocks))
	w.layerData, w.smallRows, w.extents = w.layerData[:0], w.smallRows[:0], w.extents[:0]
	for _, input := range delta.Blocks {
		if err := joiner.joinDay(input); err != nil {
			return nil, err
		}
	}
	// The digest comes first: a patch on a diverged state may violate the other rules through no fault of its own.
	switch {
	case joiner.digest != delta.Summary.Digest:
		return nil, crdt.ErrDiverged
	case !joiner.isBalanced:
		return nil, fmt.Errorf("%w: a day's breakdown cells do not sum to zero", crdt.ErrInvalid)
	case joiner.hasOverflowed || slices.Max(joiner.magnitudes[:]) > cell.MaxStoreMagnitude:
		return nil, errMagnitude
	}
	payload, err := encodeStateRecord(delta.Store, delta.Summary, &joiner.magnitudes, w.layerData)
	if err != nil {
		return nil, err
	}
	record := &stateRecord{
		store: delta.Store, summary: delta.Summary, magnitudes: joiner.magnitudes, layers: joiner.layers, payload: payload,
	}
	return record, joiner.attachBlocks(payload[len(payload)-len(w.layerData):])
}

// layerExtent locates a layer's block in workspace.layerData, and its decoded rows, if any, in workspace.smallRows.
type layerExtent struct {
	blockStart, blockEnd, rowStart, rowEnd int
}

// attachBlocks points the layers at layerData, the record's own copy of the workspace's.
func (j *dayJoiner) attachBlocks(layerData []byte) error {
	rows := slices.Clone(j.smallRows)
	for index, extent := range j.extents {
		parsed, err := block.Parse(layerData[extent.blockStart:extent.blockEnd])
		if err != nil {
			return err
		}
		if extent.rowEnd > extent.rowStart {
			parsed = parsed.WithRows(slices.Clip(rows[extent.rowStart:extent.rowEnd]))
		}
		j.layers[index].block = parsed
		j.layers[index].spanRows, err = parsed.ListSpanRows()
		if err != nil {
			return err
		}
	}
	return nil
}

// dayJoiner turns the blocks of one delta into layers, and tracks the store's totals.
type dayJoiner struct {
	*workspace
	base                      *storeSnapshot
	digest                    uint64
	magnitudes                magnitudes
	layers                    []layer
	isBalanced, hasOverflowed bool
}

// joinDay appends the layer for input to layerData.
func (j *dayJoiner) joinDay(input *wire.Block) error {
	day := cell.Day(input.Day)
	if isAdopted, err := j.adoptNewDay(input); isAdopted || err != nil {
		return err
	}
	inputDigest, err := j.decodeInput(input)
	if err != nil {
		return fmt.Errorf("%w: day %s: %w", crdt.ErrInvalid, day, err)
	}
	var old blockReference
	use := cellAccess
	if input.Replace || len(j.rows) > maxPointLookups {
		use = wholeBlockAccess
	}
	err = j.base.readParts(j.workspace, day, use, func(parts []blockReference) (err error) {
		old = describeParts(parts)
		if input.Replace {
			j.oldRows, err = j.readRows(j.oldRows, parts)
			return err
		}
		return j.readPatchedRows(parts)
	})
	if err != nil {
		return err
	}
	if old.isExpired && !input.Replace {
		return fmt.Errorf("%w: day %s is expired and cannot be patched", crdt.ErrDiverged, day)
	}

	l := layer{day: day}
	l.blockReference = blockReference{
		version:   input.Version,
		digest:    inputDigest,
		isExpired: old.isExpired || input.Expired,
	}
	if input.Expired && !old.isExpired && !j.base.canExpire(input) {
		if input.ExpiredDigest != old.digest || len(j.oldRows) == 0 && len(j.rows) > 0 {
			return fmt.Errorf("%w: day %s is marked as expired, but is within hourly_retention_days=%d; if that was "+
				"once lower, set earlier_hourly_retention_days in the chain file",
				crdt.ErrInvalid, day, j.base.catalog.HourlyRetentionDays)
		}
		// The sender took the day from a replica that had expired it. This one keeps the hours that it sums.
		l.isExpired, j.rows = false, append(j.rows[:0], j.oldRows...)
	}
	if input.Expired {
		l.digest = input.ExpiredDigest
	} else if !input.Replace {
		l.digest += old.digest - j.computeDigest(day, j.oldRows)
	}
	j.digest += l.digest - old.digest
	if l.isExpired {
		j.rows, j.oldRows = block.SumHours(j.rows), block.SumHours(j.oldRows)
	}
	j.addMagnitudes(j.oldRows, -1)
	j.addMagnitudes(j.rows, 1)

	difference := j.subtractOldRows()
	var breakdown breakdownSums
	l.describeRows(difference, &breakdown)
	j.blockData = j.codec.Encode(j.blockData[:0], difference, block.BySlot)
	j.addLayer(&l, j.blockData, difference, &breakdown)
	return nil
}

// adoptNewDay takes a peer's block of a day that the store does not have as its layer, without sorting or encoding it.
func (j *dayJoiner) adoptNewDay(input *wire.Block) (isAdopted bool, err error) {
	if input.Encoding != wire.Block_COLUMNS || input.Expired {
		return false, nil
	}
	l := layer{day: cell.Day(input.Day), blockReference: blockReference{version: input.Version}}
	err = j.base.readParts(j.workspace, l.day, entryAccess, func(parts []blockReference) error {
		isAdopted = len(parts) == 0
		return nil
	})
	if err != nil || !isAdopted {
		return false, err
	}
	var breakdown breakdownSums
	_, l.digest, err = j.validateColumns(input, func(rows []block.Row) {
		l.describeRows(rows, &breakdown)
		j.addMagnitudes(rows, 1)
	})
	if err != nil {
		return false, fmt.Errorf("%w: day %s: %w", crdt.ErrInvalid, l.day, err)
	}
	j.digest += l.digest
	j.addLayer(&l, input.Cells, nil, &breakdown)
	return true, nil
}

// addLayer appends l to layerData. breakdown is the sum of its breakdown rows, which must keep the day's at zero.
func (j *dayJoiner) addLayer(l *layer, blockData []byte, rows []block.Row, breakdown *breakdownSums) {
	j.isBalanced = j.isBalanced && breakdown.isBalanced()
	j.layerData = appendLayer(j.layerData, l, blockData)
	rowStart := len(j.smallRows)
	if len(rows) <= maxDecodedRowCount {
		j.smallRows = append(j.smallRows, rows...)
	}
	blockEnd := len(j.layerData)
	j.extents = append(j.extents, layerExtent{blockEnd - len(blockData), blockEnd, rowStart, len(j.smallRows)})
	j.layers = append(j.layers, *l)
}

// decodeInput fills rows from input, validates them, and returns their digest.
func (j *dayJoiner) decodeInput(input *wire.Block) (digest uint64, err error) {
	day := cell.Day(input.Day)
	switch input.Encoding {
	case wire.Block_ROWS:
		j.cells, err = cell.DecodeRows(j.cells[:0], day, input.Cells)
		if err != nil {
			return 0, err
		}
		j.rows = block.AppendRows(j.rows[:0], j.cells)
		return j.validateCells(input.Expired)
	case wire.Block_COLUMNS:
		b, digest, err := j.validateColumns(input, func([]block.Row) {})
		if err == nil {
			j.rows, err = j.codec.Decode(j.rows[:0], &b)
		}
		return digest, err
	}
	return 0, fmt.Errorf("encoding %d is unknown", input.Encoding)
}

func (j *dayJoiner) validateCells(isExpired bool) (digest uint64, err error) {
	if isExpired {
		// The rules know no expired cells, so each is validated as an hourly cell that it was summed from.
		for index := range j.cells {
			if key := &j.cells[index].Key; key.View == cell.ViewPartition && key.Span == 0 && key.Slot == cell.NoSlot {
				key.Slot = 0
			}
		}
	}
	return cell.SumHashes(j.cells), j.base.catalog.GetCellRules().Validate(j.cells)
}

// validateColumns validates a COLUMNS block, passes batches of its rows to visit, and returns the block and its digest.
func (j *dayJoiner) validateColumns(
	input *wire.Block, visit func([]block.Row),
) (b block.Block, digest uint64, err error) {
	b, err = block.Parse(input.Cells)
	if err != nil {
		return b, 0, err
	}
	maxCellCount := int64(1)
	if input.Expired {
		maxCellCount += int64(cell.NoSlot)
	}
	err = j.codec.VisitUntrusted(&b, func(rows []block.Row) error {
		for index := range rows {
			if rows[index].Values[block.CellCount] > maxCellCount {
				return fmt.Errorf("a row stands for more than %d cells", maxCellCount)
			}
		}
		j.cells = block.AppendCells(j.cells[:0], cell.Day(input.Day), rows)
		batchDigest, err := j.validateCells(input.Expired)
		digest += batchDigest
		if err == nil {
			visit(rows)
		}
		return err
	})
	return b, digest, err
}

// sumMagnitudes returns the magnitudes of rows. It stops, and returns false, long before they could overflow.
func sumMagnitudes(rows []block.Row) (totals magnitudes, isInRange bool) {
	var m0, m1, m2, m3, m4, m5, m6 int64
	for index := range rows {
		v := &rows[index].Values
		m0, m1, m2, m3 = m0+max(v[0], -v[0]), m1+max(v[1], -v[1]), m2+max(v[2], -v[2]), m3+max(v[3], -v[3])
		m4, m5, m6 = m4+max(v[4], -v[4]), m5+max(v[5], -v[5]), m6+max(v[6], -v[6])
		if m0|m1|m2|m3|m4|m5|m6 >= 2*cell.MaxStoreMagnitude {
			return totals, false
		}
	}
	return magnitudes{m0, m1, m2, m3, m4, m5, m6}, true
}

func (j *dayJoiner) addMagnitudes(rows []block.Row, sign int64) {
	totals, isInRange := sumMagnitudes(rows)
	for measure, total := range totals {
		j.magnitudes[measure] += sign * total
	}
	j.hasOverflowed = j.hasOverflowed || !isInRange || slices.Max(j.magnitudes[:]) >= 1<<62
}

// subtractOldRows returns the non-empty rows of rows minus oldRows.
func (j *dayJoiner) subtractOldRows() []block.Row {
	hasRetraction := false
	for index := range j.rows {
		hasRetraction = hasRetraction || j.rows[index].Values[block.CellCount] == 0
	}
	if len(j.oldRows) == 0 && !hasRetraction {
		return j.rows
	}
	j.mergedRows = block.AppendSum(j.mergedRows[:0], j.rows, j.oldRows, -1)
	return j.mergedRows
}

// breakdownSums holds the sums of the rows of each kind of breakdown.
type breakdownSums struct{ daily, weekly block.Values }

func (s *breakdownSums) isBalanced() bool {
	return s.daily[cell.SalesCents]|s.daily[cell.Units]|s.weekly[cell.SalesCents]|s.weekly[cell.Units] == 0
}

// describeRows adds rows of the layer's block to its row count, and its breakdown rows to breakdown.
func (l *layer) describeRows(rows []block.Row, breakdown *breakdownSums) {
	for index := range rows {
		if row := &rows[index]; row.Key.IsBreakdown() {
			breakdown.daily.Add(&row.Values)
		} else if row.Key.IsWeekly() {
			breakdown.weekly.Add(&row.Values)
		}
	}
	l.rowCount += len(rows)
}
