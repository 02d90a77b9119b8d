package scan

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
)

// dimensionCoder gives each row its code in one dimension.
type dimensionCoder struct {
	axis   int
	labels []string // In the order of their rows.
	codes  []uint32 // By the row's group on the axis.
}

func (c *dimensionCoder) getCode(r *row) uint32 { return c.codes[r.groups[c.axis]] }

func (p *Plan) getStoreCoder() dimensionCoder {
	return dimensionCoder{axisStore, p.layout.Stores.Labels, p.Selection.GroupRanks}
}

// buildCoder returns the coder of an element of group_by. Its labels outlive s.
func (t *Table) buildCoder(name string, s *scratch, workspace *Workspace) dimensionCoder {
	p, d := t.plan, layout.Dimension(slices.Index(layout.DimensionNames, name))
	switch {
	case d == layout.DimensionStore:
		return p.getStoreCoder()
	case d < 0 || layout.StoreDimensions.Has(d):
		labels, getCode := p.layout.GetStoreDimension(name, p.Spec)
		codes := s.codes.Allocate(len(p.Selection.GroupStores))
		for group, store := range p.Selection.GroupStores {
			codes[group] = getCode(store)
		}
		return dimensionCoder{axisStore, labels, codes}
	case d == layout.DimensionDepartment:
		return dimensionCoder{axisProduct, p.layout.Departments.Labels, p.departmentCodes}
	case d == layout.DimensionCategory:
		return dimensionCoder{axisProduct, p.layout.Categories.Labels, p.categoryCodes}
	}
	return t.buildTimeCoder(d, s, workspace)
}

func (t *Table) buildTimeCoder(d layout.Dimension, s *scratch, workspace *Workspace) dimensionCoder {
	catalog, values := t.plan.layout.Catalog, s.values.Allocate(len(t.keys))
	for bucket := range t.keys {
		values[bucket] = t.keys[bucket].getValue(catalog, d)
	}
	distinct := append(s.values.Allocate(len(values))[:0], values...)
	slices.Sort(distinct)
	distinct = slices.DeleteFunc(slices.Compact(distinct), func(value int64) bool { return value == nullTime })
	coder := dimensionCoder{axisTime, workspace.labels.Allocate(len(distinct)), s.codes.Allocate(len(values))}
	for bucket, value := range values {
		coder.codes[bucket] = model.NullCode
		if code, found := slices.BinarySearch(distinct, value); found {
			coder.codes[bucket] = uint32(code)
		}
	}
	// The labels are parts of one string.
	ends := s.codes.Allocate(len(distinct))
	s.bytes = s.bytes[:0]
	for index, value := range distinct {
		s.bytes = layout.AppendTime(s.bytes, catalog, d, value)
		ends[index] = uint32(len(s.bytes))
	}
	text, start := string(s.bytes), uint32(0)
	for index, end := range ends {
		coder.labels[index], start = text[start:end], end
	}
	return coder
}
