package privacy

import (
	"cmp"
	"slices"
)

// graph has a table's rows and columns as vertices and its non-empty hidden cells as edges. Every linear
// combination of the published sums covers a cut of it.
//
// The largest vertex of each component is certified, then each vertex that has k shopper-disjoint paths to
// certified vertices. For any cut, take the first vertex certified on the side opposite the component's root:
// each of its k paths crosses the cut, with a shopper that no other path uses. So if all vertices are certified,
// every non-empty cut has k shoppers. The search for paths is greedy: it may reject a safe table, never the reverse.
type graph struct {
	*table
	vertices []*vertex
	// pathNumbers holds, per shopper, the last path that used the shopper.
	pathNumbers []int
	pathNumber  int
	searchCount int
	// queue is the memory of the last search's vertices.
	queue []*vertex
	// weakEdges has the edges of the columns under k, which remain where a shopper's lines cancel out across rows.
	weakEdges []*edge
}

type vertex struct {
	edges       []*edge
	lineCount   int
	isCertified bool
	// isSeparated is set if a cut of under k shoppers lies between the vertex and all certified ones.
	isSeparated bool
	// searchNumber is the last search that reached the vertex, and parentEdge the edge by which it did.
	searchNumber int
	parentEdge   *edge
	// cut stopped the vertex's last attempt, when cutCertifiedCount vertices were certified.
	cut               []*edge
	cutCertifiedCount int
}

type edge struct {
	row, column *vertex
	lines       []*tableLine
	// shoppers lists, once each, the shoppers of lines who count toward k.
	shoppers []int32
}

func (v *vertex) isRow() bool { return v.edges[0].row == v }

func (e *edge) getOpposite(v *vertex) *vertex {
	if v == e.row {
		return e.column
	}
	return e.row
}

func newGraph(t *table) *graph {
	g := &graph{table: t, pathNumbers: make([]int, len(t.shoppers.cents))}
	rows, shoppers := map[int32]*vertex{}, make([]int32, 0, len(t.lines))
	for _, lines := range t.groupLines(getColumn) {
		if len(lines) == 0 {
			continue
		}
		column := g.addVertex()
		isSmall := t.countLineShoppers(lines) < t.catalog.Privacy.MinShoppers
		// The lines of one row are adjacent in t.lines, and so in each column.
		for len(lines) > 0 {
			rowIndex, count := lines[0].row, 1
			for count < len(lines) && lines[count].row == rowIndex {
				count++
			}
			if rows[rowIndex] == nil {
				rows[rowIndex] = g.addVertex()
			}
			start := len(shoppers)
			t.countLineShoppers(lines[:count])
			shoppers = t.shoppers.drainShoppers(shoppers)
			added := &edge{row: rows[rowIndex], column: column, lines: lines[:count], shoppers: shoppers[start:]}
			for _, v := range []*vertex{added.row, added.column} {
				v.edges = append(v.edges, added)
				v.lineCount += count
			}
			lines = lines[count:]
		}
		if isSmall {
			g.weakEdges = append(g.weakEdges, column.edges...)
		}
	}
	g.queue = make([]*vertex, 0, len(g.vertices))
	slices.SortStableFunc(g.vertices, func(a, b *vertex) int { return cmp.Compare(b.lineCount, a.lineCount) })
	return g
}

func (g *graph) addVertex() *vertex {
	g.vertices = append(g.vertices, &vertex{})
	return g.vertices[len(g.vertices)-1]
}

// findWeakLines returns, once each, the lines of the cuts that stopped the paths of the uncertified vertices.
// The result is meaningless if remainingSteps is negative afterward.
func (g *graph) findWeakLines() (lines []*tableLine) {
	g.certifyVertices()
	isListed := map[*edge]bool{}
	addEdges := func(edges []*edge) {
		for _, e := range edges {
			if !isListed[e] {
				isListed[e] = true
				lines = append(lines, e.lines...)
			}
		}
	}
	addEdges(g.weakEdges)
	for _, v := range g.vertices {
		addEdges(v.cut)
	}
	return lines
}

func (g *graph) certifyVertices() {
	for _, v := range g.vertices {
		if v.searchNumber == 0 {
			g.searchPath(v, func(*edge) bool { return true }) // Visits the whole component: none of it is certified.
			v.isCertified = true
		}
	}
	for certifiedCount, previousCount := 0, -1; certifiedCount > previousCount; {
		previousCount = certifiedCount
		for _, v := range g.vertices {
			if g.remainingSteps < 0 {
				return
			}
			// With no newly certified vertex, an attempt would end as the last one did.
			if v.isCertified || v.isSeparated || v.cut != nil && v.cutCertifiedCount == certifiedCount {
				continue
			}
			v.cut, v.cutCertifiedCount = g.findBlockingCut(v), certifiedCount
			if v.cut == nil {
				v.isCertified = true
				certifiedCount++
			}
		}
	}
}

// findBlockingCut returns nil if it finds k shopper-disjoint paths from source to certified vertices.
func (g *graph) findBlockingCut(source *vertex) (cut []*edge) {
	firstPath := g.pathNumber + 1
	findUnused := func(e *edge) int {
		return slices.IndexFunc(e.shoppers, func(shopper int32) bool { return g.pathNumbers[shopper] < firstPath })
	}
	isOnPath := func(shopper int32) bool { return g.pathNumbers[shopper] == g.pathNumber }
	for range g.catalog.Privacy.MinShoppers {
		g.pathNumber++
		end, reached := g.searchPath(source, func(e *edge) bool { return findUnused(e) >= 0 })
		if end == nil {
			cut = g.listCrossingEdges(reached)
			g.markIfSeparated(reached, cut)
			return cut
		}
		for v := end; v != source; v = v.parentEdge.getOpposite(v) {
			if e := v.parentEdge; !slices.ContainsFunc(e.shoppers, isOnPath) {
				g.pathNumbers[e.shoppers[findUnused(e)]] = g.pathNumber
			}
		}
	}
	return nil
}

// searchPath runs a breadth-first search over usable edges. It returns the first certified vertex that it finds,
// or else nil and every vertex reached, which is valid until the next search.
func (g *graph) searchPath(source *vertex, isUsable func(*edge) bool) (end *vertex, reached []*vertex) {
	g.searchCount++
	source.searchNumber, reached = g.searchCount, append(g.queue[:0], source)
	for index := 0; index < len(reached); index++ {
		current := reached[index]
		g.remainingSteps -= len(current.edges)
		// A certified neighbor ends the search, so the edges to the others are tested only afterward.
		for _, e := range current.edges {
			if next := e.getOpposite(current); next.isCertified && isUsable(e) {
				next.parentEdge = e
				return next, nil
			}
		}
		for _, e := range current.edges {
			if next := e.getOpposite(current); !next.isCertified && next.searchNumber != g.searchCount && isUsable(e) {
				next.searchNumber, next.parentEdge = g.searchCount, e
				reached = append(reached, next)
			}
		}
	}
	return nil, reached
}

// listCrossingEdges returns the edges that leave the vertices of the last search.
func (g *graph) listCrossingEdges(reached []*vertex) (edges []*edge) {
	for _, v := range reached {
		for _, e := range v.edges {
			if e.getOpposite(v).searchNumber != g.searchCount {
				edges = append(edges, e)
			}
		}
	}
	return edges
}

// markIfSeparated spares the vertices behind a cut of under k shoppers their own attempts, which would all fail.
func (g *graph) markIfSeparated(vertices []*vertex, cut []*edge) {
	g.shoppers.reset()
	for _, e := range cut {
		for _, shopper := range e.shoppers {
			g.shoppers.addLine(shopper, 1)
		}
		if g.shoppers.count >= g.catalog.Privacy.MinShoppers {
			return
		}
	}
	for _, v := range vertices {
		v.isSeparated = true
	}
}
