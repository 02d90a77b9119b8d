package scan

import (
	"errors"
	"reflect"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// compileCatalog returns a chain of stores with the one category milk.
func compileCatalog(t *testing.T, stores ...chainfile.FileStore) *chain.Catalog {
	t.Helper()
	catalog, err := chainfile.Compile(&chainfile.File{
		Aggregators: []chainfile.FileAggregator{{ID: "a", SyncAddress: "127.0.0.1:100", HTTPAddress: "127.0.0.1:200"}},
		Regions:     []chain.Named{{ID: "r0"}, {ID: "r1"}}, Departments: []chain.Named{{ID: "dairy"}},
		Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}}, Stores: stores,
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

func newSingleStorePlanner(t *testing.T) *Planner {
	return NewPlanner(layout.New(compileCatalog(t, chainfile.FileStore{ID: "S0", Region: "r0", TimeZone: "UTC"})))
}

func planQuery(t *testing.T, planner *Planner, query *model.Query) (*Plan, *Presentation) {
	t.Helper()
	resolved, err := planner.ResolveQuery(query, ComputeDigest(query), nil)
	if err != nil {
		t.Fatal(err)
	}
	p, err := planner.PlanQuery(resolved, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	return p, resolved.Output
}

func TestCachedQueryFollowsToday(t *testing.T) {
	planner, query := newSingleStorePlanner(t), &model.Query{Range: "yesterday"}
	resolvedByDay := map[cell.Day]*ResolvedQuery{}
	for _, today := range []cell.Day{20_000, 20_001, 20_000, 20_001} {
		callCount := 0
		resolved, err := planner.ResolveQuery(query, ComputeDigest(query), func() cell.Day { callCount++; return today })
		if err != nil || resolved.Spec.FirstDay != int32(today-1) || callCount == 0 {
			t.Fatalf("on day %d, got %v and the error %v after %d calls of getToday", today, resolved.Spec, err, callCount)
		}
		if earlier := resolvedByDay[today]; earlier != nil && earlier != resolved {
			t.Errorf("the query was resolved twice on day %d", today)
		}
		resolvedByDay[today] = resolved
	}
}

func TestQueryWithMinVersionsIsNotCached(t *testing.T) {
	planner := newSingleStorePlanner(t)
	for _, version := range []uint64{0, 5, 6, 0} {
		query := &model.Query{From: "2027-01-01", To: "2027-01-01"}
		if version > 0 {
			query.MinVersions = map[string]uint64{"S0": version}
		}
		if p, _ := planQuery(t, planner, query); append(p.Spec.MinVersions, 0)[0] != version {
			t.Errorf("got the min_versions %v, expected %d", p.Spec.MinVersions, version)
		}
	}
}

func TestCachedPlanHasTheGivenTimes(t *testing.T) {
	planner, query := newSingleStorePlanner(t), &model.Query{From: "2027-01-08", To: "2027-01-08", CompareDays: 7}
	resolved, _ := planner.ResolveQuery(query, ComputeDigest(query), func() cell.Day { return 0 })
	for _, times := range [][2]int64{{0, 0}, {7, 0}, {0, 7}, {-900, 1 << 40}, {7, 0}} {
		p, err := planner.PlanQuery(resolved, times[0], times[1])
		if err != nil || [2]int64{p.Spec.ChainTime, p.Spec.OverdueThrough} != times {
			t.Errorf("got %v and the error %v, expected the times %v", p.Spec, err, times)
		}
	}
}

func TestInvalidSpecHasNoPlan(t *testing.T) {
	for _, encoded := range [][]byte{{0xff}, encodeSpec(&querypb.Spec{Stores: []uint32{1}})} {
		if _, err := newSingleStorePlanner(t).GetPlan(encoded); !errors.Is(err, ErrInvalidSpec) {
			t.Errorf("the spec %x gave the error %v", encoded, err)
		}
	}
}

// A field that the digest omits would let two queries share a plan.
func TestDigestCoversEveryField(t *testing.T) {
	query, fieldsByDigest := &model.Query{}, map[QueryDigest]string{ComputeDigest(&model.Query{}): "no field"}
	samples := []any{
		"a", "b", true, 1, -1, new(0), new(1), []int{}, []int{0}, []int{1}, []string{}, []string{""}, []string{"ab"},
		[]string{"a", "b"}, map[string][]string{"a": {"b"}}, map[string][]string{"b": {"a"}}, map[string][]string{"a": nil},
	}
	for _, parent := range []reflect.Value{reflect.ValueOf(query).Elem(), reflect.ValueOf(&query.Filter).Elem()} {
		for description, field := range parent.Fields() {
			isCovered := description.Name == "Filter" || description.Name == "MinVersions"
			for _, sample := range samples {
				if reflect.TypeOf(sample) != field.Type() {
					continue
				}
				field.Set(reflect.ValueOf(sample))
				if other, found := fieldsByDigest[ComputeDigest(query)]; found {
					t.Errorf("%s=%v has the digest of %s", description.Name, sample, other)
				}
				fieldsByDigest[ComputeDigest(query)], isCovered = description.Name, true
				field.SetZero()
			}
			if !isCovered {
				t.Errorf("no sample has the type of %s", description.Name)
			}
		}
	}
}
