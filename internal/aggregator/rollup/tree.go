package rollup

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// A node at level n covers 4^n days, and starts on a multiple of that. A range of any length is then about 13 nodes,
// plus one for every 64 days.
const (
	childCount = 4
	rootLevel  = 9
	treeDays   = cell.Day(1) << (2 * rootLevel)
	// topLevel is the highest level that has sums. Its days are the lanes of one chunk.
	topLevel = 3
	// minCellsLevel is the lowest level above the leaves at which sums by store and product repay their memory.
	minCellsLevel = 2
)

// tree holds the sums of one Subset.
type tree struct {
	Subset
	root *node
}

// node is an immutable period of a tree. A nil node selects nothing.
//
// A leaf stores whichever is smaller: the selected cells, or the others. In the second case it is a complement: its
// sums are negative, and a read adds the day's sums of Everything to them.
type node struct {
	first    cell.Day
	level    int32
	children [childCount]*node
	// maskList holds the stored slots of a leaf.
	maskList
	// storedCount and wholeCount count the store-days with any stored slot, and with all.
	storedCount, wholeCount int32
	complementCount         int32
	// parts is shared with the node's earlier and later versions. log is this version's position among their changes.
	parts *partSet
	log   *logEntry
}

func countDays(level int32) cell.Day { return 1 << (2 * level) }

func newNode(first cell.Day, level int32) *node {
	n := &node{first: first, level: level}
	if level <= topLevel {
		n.parts, n.log = new(partSet), new(logEntry)
	}
	return n
}

func (n *node) getDays() cell.DayRange {
	return cell.DayRange{First: n.first, Last: n.first + countDays(n.level) - 1}
}

// getSign returns the sign of a leaf's stored cells in its sums.
func (n *node) getSign() int64 { return int64(1 - 2*n.complementCount) }

// toStoredMask converts between the selected and the stored slots of a leaf.
func (n *node) toStoredMask(mask block.SlotSet) block.SlotSet {
	return mask ^ block.AllSlots*block.SlotSet(n.complementCount)
}

// setMasks sets the stored slots of a leaf that no forest holds yet.
func (n *node) setMasks(kind Kind, masks []block.SlotSet) {
	var common block.SlotSet
	if kind == Pairs {
		common = block.AllSlots | pairedFlag | laterSalesFlag | earlierSalesFlag
	}
	n.maskList, n.storedCount, n.wholeCount = newMaskList(masks, common), 0, 0
	for _, mask := range masks {
		if mask != 0 {
			n.storedCount++
		}
		if mask == block.AllSlots {
			n.wholeCount++
		}
	}
}

// shouldInvert reports whether a leaf should store its other cells. A complement suits only a day of mostly whole
// stores, and the gap between the two thresholds keeps a leaf from changing back and forth.
func (n *node) shouldInvert(kind Kind, storeCount int) bool {
	if n.complementCount > 0 {
		return 2*int(n.storedCount) > storeCount
	}
	return kind != Pairs && 4*int(n.wholeCount) > 3*storeCount
}

// hasLeaf reports whether subset can have sums on day.
func (x *forest) hasLeaf(subset Subset, day cell.Day) bool {
	return x.cells.HasDay(day-subset.getShift()) || subset.Kind == Pairs && x.cells.HasDay(day-subset.Offset)
}

// buildLeaf returns the leaf of day, without sums.
func (p *pairer) buildLeaf(subset Subset, day cell.Day) *node {
	if !p.hasLeaf(subset, day) {
		return nil
	}
	leaf, storeCount := newNode(day, 0), len(p.schema.Stores)
	if subset.Kind == Everything {
		leaf.maskList, leaf.storedCount, leaf.wholeCount = allStores, int32(storeCount), int32(storeCount)
		return leaf
	}
	later, earlier := p.loadDay(day), p.loadDay(day-subset.Offset)
	p.masks = p.masks[:0]
	for store := range storeCount {
		p.masks = append(p.masks, p.getMask(subset.Kind, store, later, earlier))
	}
	if slices.Max(p.masks) == 0 {
		return nil
	}
	leaf.setMasks(subset.Kind, p.masks)
	if leaf.shouldInvert(subset.Kind, storeCount) {
		leaf.complementCount = 1
		for store, mask := range p.masks {
			p.masks[store] = leaf.toStoredMask(mask)
		}
		leaf.setMasks(subset.Kind, p.masks)
	}
	return leaf
}

func (p *pairer) buildTree(subset Subset) tree {
	var updates []leafUpdate
	for day, last := p.cells.GetDayRange(); day <= last+subset.Offset; day++ {
		if leaf := p.buildLeaf(subset, day); leaf != nil {
			updates = append(updates, leafUpdate{day: day, leaf: leaf, isReset: true})
		}
	}
	return tree{subset, updateNode(nil, 0, rootLevel, updates)}
}

func (n *node) getChild(day cell.Day) *node { return n.children[(day-n.first)>>(2*(n.level-1))] }

// findLeaf returns the leaf of day, or nil.
func (n *node) findLeaf(day cell.Day) *node {
	for n != nil && n.level > 0 {
		n = n.getChild(day)
	}
	return n
}

// hasParts reports whether a node that contains day has ever begun to build a part.
func (n *node) hasParts(day cell.Day) bool {
	for n != nil && (n.parts == nil || !n.parts.isUsed.Load()) {
		if n.level == 0 {
			return false
		}
		n = n.getChild(day)
	}
	return n != nil
}

// leafUpdate replaces one leaf.
type leafUpdate struct {
	day  cell.Day
	leaf *node
	// changes is the difference between the sums of the two leaves, unless isReset is set.
	changes changeList
	isReset bool
}

// updateNode returns the next version of the node at first and level. updates are within it, ascending by day.
func updateNode(old *node, first cell.Day, level int32, updates []leafUpdate) *node {
	if len(updates) == 0 {
		return old
	}
	if level == 0 {
		return updates[0].leaf
	}
	if old == nil {
		old = newNode(first, level)
	}
	n := *old
	for index := 0; index < len(updates) && level <= topLevel; index++ {
		if updates[index].isReset {
			n.parts, n.log = new(partSet), new(logEntry)
			break
		}
		n.log = n.log.appendChanges(updates[index].changes)
	}
	n.storedCount, n.complementCount = 0, 0
	for index, child := range old.children {
		childFirst, count := first+cell.Day(index)*countDays(level-1), 0
		for count < len(updates) && updates[count].day < childFirst+countDays(level-1) {
			count++
		}
		child = updateNode(child, childFirst, level-1, updates[:count])
		n.children[index], updates = child, updates[count:]
		if child != nil {
			n.storedCount += child.storedCount
			n.complementCount += child.complementCount
		}
	}
	return &n
}

// term is one node's contribution to a read.
type term struct {
	*node
	subset Subset
	// days is the part of the node to read. Adding dayOffset gives the days by which the caller addresses it.
	days      cell.DayRange
	dayOffset cell.Day
	sign      int64
}

// levelSet has a bit for each level whose nodes a read can use.
type levelSet uint16

const (
	leafLevel   levelSet = 1
	sumLevels   levelSet = 1<<(topLevel+1) - 1
	cellsLevels          = sumLevels&^(1<<minCellsLevel-1) | leafLevel
)

// appendTerms appends the fewest nodes at levels that cover t.days. Only those at the lowest level may exceed them.
func appendTerms(terms []term, n *node, levels levelSet, t *term) []term {
	if n == nil || n.storedCount == 0 {
		return terms
	}
	days := cell.DayRange{First: max(n.first, t.days.First), Last: min(n.getDays().Last, t.days.Last)}
	if levels>>n.level&1 != 0 && (days == n.getDays() || levels&(1<<n.level-1) == 0) {
		return append(terms, term{n, t.subset, days, t.dayOffset, t.sign})
	}
	for _, child := range n.listChildren(days) {
		terms = appendTerms(terms, child, levels, t)
	}
	return terms
}

// listChildren returns the children that overlap days, which must overlap the node.
func (n *node) listChildren(days cell.DayRange) []*node {
	shift := 2 * (n.level - 1)
	return n.children[max(0, (days.First-n.first)>>shift):min(childCount, (days.Last-n.first)>>shift+1)]
}

// appendComplements appends the longest runs of days whose leaves are complements.
func appendComplements(runs []cell.DayRange, n *node, days cell.DayRange) []cell.DayRange {
	if n == nil || n.complementCount == 0 {
		return runs
	}
	if n.complementCount < int32(countDays(n.level)) {
		for _, child := range n.listChildren(days) {
			runs = appendComplements(runs, child, days)
		}
		return runs
	}
	run := cell.DayRange{First: max(n.first, days.First), Last: min(n.getDays().Last, days.Last)}
	if last := len(runs) - 1; last >= 0 && runs[last].Last+1 == run.First {
		run.First, runs = runs[last].First, runs[:last]
	}
	return append(runs, run)
}
