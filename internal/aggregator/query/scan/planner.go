package scan

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/memo"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// ErrInvalidSpec is the error of Planner.GetPlan for a spec that no query resolves to.
var ErrInvalidSpec = errors.New("malformed spec in a sub-query request")

// Planner plans the queries of one layout. Each of its caches is bounded in bytes, and holds only what follows from the
// layout and the key, never a sum. It is safe for concurrent use.
type Planner struct {
	layout   *layout.Layout
	measures *measureSet
	// queries is keyed by QueryDigest, and plans by the encoded spec.
	queries      memo.Cache[*ResolvedQuery]
	plans        memo.Cache[*Plan]
	columnLists  memo.Cache[*resolvedColumns]
	productPlans memo.Cache[productPlan]
	columnPlans  memo.Cache[*columnPlan]
	// leftOutIndexes is the exception: each follows the cuts of the requests that use it.
	leftOutIndexes memo.Cache[*leftOutIndex]
}

// NewPlanner returns a Planner with empty caches.
func NewPlanner(l *layout.Layout) *Planner {
	return &Planner{layout: l, measures: newMeasureSet(l.Measures)}
}

// ResolvedQuery is a query that has been validated, and divided into what every node and what only the coordinator
// needs. It is immutable.
type ResolvedQuery struct {
	// Spec has neither ChainTime nor OverdueThrough.
	Spec        *querypb.Spec
	Output      *Presentation
	encodedSpec []byte
	err         error
	// today is the day that the fields above depend on, if usesToday is set.
	today     cell.Day
	usesToday bool
}

// ResolveQuery validates query, whose digest is given, and resolves its ids. Each error names the field and its value.
// It calls getToday only if the answer depends on it.
func (p *Planner) ResolveQuery(
	query *model.Query, digest QueryDigest, getToday func() cell.Day,
) (*ResolvedQuery, error) {
	resolve := func() (*ResolvedQuery, int) {
		r := &ResolvedQuery{}
		r.Spec, r.Output, r.err = p.resolveQuery(query, func() cell.Day {
			r.today, r.usesToday = getToday(), true
			return r.today
		})
		if r.err != nil {
			return r, len(r.err.Error())
		}
		r.encodedSpec = encodeSpec(r.Spec)
		return r, estimateSpecBytes(r.encodedSpec) + r.Output.estimateBytes()
	}
	if len(query.MinVersions) > 0 { // The digest omits them, and they differ in each request.
		r, _ := resolve()
		return r, r.err
	}
	r := p.queries.GetValue(digest[:], resolve)
	if r.usesToday && r.today != getToday() {
		r = p.queries.GetValue(binary.AppendUvarint(digest[:], uint64(getToday())), resolve)
	}
	return r, r.err
}

// SelectStores returns r with stores, which ascend and are not empty, in place of its list of stores.
func (r *ResolvedQuery) SelectStores(stores []uint32) *ResolvedQuery {
	spec := proto.CloneOf(r.Spec)
	spec.Stores = stores
	return &ResolvedQuery{Spec: spec, Output: r.Output, encodedSpec: encodeSpec(spec)}
}

func encodeSpec(spec *querypb.Spec) []byte {
	encoded, _ := proto.Marshal(spec) // The strings are names from the catalog, which always encode.
	return encoded
}

// estimateSpecBytes allows for an encoded spec and its message, in which a code of one byte takes four.
func estimateSpecBytes(encoded []byte) int { return 256 + 6*len(encoded) }

// The field numbers of querypb.Spec.ChainTime and OverdueThrough.
const chainTimeField, overdueThroughField = 23, 24

// PlanQuery returns the plan of r with querypb.Spec.ChainTime and OverdueThrough.
func (p *Planner) PlanQuery(r *ResolvedQuery, chainTime, overdueThrough int64) (*Plan, error) {
	encoded := append(make([]byte, 0, 128), r.encodedSpec...)
	for _, field := range [...][2]int64{{chainTimeField, chainTime}, {overdueThroughField, overdueThrough}} {
		if number, value := protowire.Number(field[0]), uint64(field[1]); value != 0 {
			encoded = protowire.AppendVarint(protowire.AppendTag(encoded, number, protowire.VarintType), value)
		}
	}
	return p.GetPlan(encoded)
}

// GetPlan returns the plan of an encoded querypb.Spec, or ErrInvalidSpec.
func (p *Planner) GetPlan(encodedSpec []byte) (*Plan, error) {
	cached := p.plans.GetValue(encodedSpec, func() (*Plan, int) {
		spec, encoded := &querypb.Spec{}, slices.Clone(encodedSpec)
		if proto.Unmarshal(encoded, spec) != nil || !p.isValidSpec(spec) {
			return nil, 0
		}
		// The selection and the product plan have caches of their own. A reference would keep them beyond those limits.
		plan := p.buildPlan(spec, encoded)
		plan.Selection, plan.productPlan = nil, productPlan{productKey: plan.productKey}
		return plan, 1024 + 2*estimateSpecBytes(encoded) + 4*len(plan.periodStarts)
	})
	if cached == nil {
		return nil, ErrInvalidSpec
	}
	plan := *cached
	plan.Selection, plan.productPlan = p.layout.GetSelection(plan.selectionKey, plan.Spec), plan.getProductPlan()
	return &plan, nil
}
