package cohort

import (
	"encoding/binary"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// membership says which cohorts each store is in. A class has the stores that are in the same cohorts. It is immutable.
type membership struct {
	cohorts []layout.Cohort
	// storeClasses is indexed by store code. No sums include a later store.
	storeClasses []int32
	// classCohorts and classSizes are indexed by class, and cohortClasses by cohort.
	classCohorts, cohortClasses []sums.Bitmap
	classSizes                  []int
}

func newMembership(cohorts []layout.Cohort, storeCount int) *membership {
	m := &membership{cohorts: cohorts, cohortClasses: make([]sums.Bitmap, len(cohorts))}
	wordCount := (len(cohorts) + 63) / 64
	words := make(sums.Bitmap, storeCount*wordCount)
	for index, cohort := range cohorts {
		for _, code := range cohort.Stores {
			words[int(code)*wordCount+index/64] |= 1 << (index % 64)
		}
	}
	classes, key := map[string]int32{}, []byte{}
	for code := range storeCount {
		storeCohorts := words[code*wordCount:][:wordCount]
		key, _ = binary.Append(key[:0], binary.LittleEndian, []uint64(storeCohorts)) // The type has a fixed size.
		class, found := classes[string(key)]
		if !found {
			class = int32(len(m.classCohorts))
			classes[string(key)] = class
			m.classCohorts, m.classSizes = append(m.classCohorts, slices.Clone(storeCohorts)), append(m.classSizes, 0)
			for cohort := range storeCohorts.IterateStores {
				m.cohortClasses[cohort].Add(int(class))
			}
		}
		m.storeClasses = append(m.storeClasses, class)
		m.classSizes[class]++
	}
	return m
}

// addStores returns m with the later stores of c, each in the cohorts whose names it has there.
func (m *membership) addStores(c *catalog) *membership {
	if len(c.StoreLayouts) <= len(m.storeClasses) {
		return m
	}
	cohorts := slices.Clone(m.cohorts)
	for index, cohort := range cohorts {
		for _, current := range c.listCohorts() {
			if current.Name == cohort.Name {
				first, _ := slices.BinarySearch(current.Stores, chain.StoreCode(len(m.storeClasses)))
				cohorts[index].Stores = slices.Concat(cohort.Stores, current.Stores[first:])
			}
		}
	}
	return newMembership(cohorts, len(c.StoreLayouts))
}

// includes reports whether m serves every read that other does.
func (m *membership) includes(other *membership) bool {
	return !slices.ContainsFunc(other.cohorts, func(expected layout.Cohort) bool {
		return !slices.ContainsFunc(m.cohorts, func(c layout.Cohort) bool {
			return (c.HasSeries || !expected.HasSeries) && (c.HasProducts || !expected.HasProducts) &&
				slices.Equal(c.Stores, expected.Stores)
		})
	})
}

// findCohorts returns the cohorts that have all of stores, and adds those that have only some to divided. That happens
// if the sealer has other cohorts than m.
func (m *membership) findCohorts(stores []chain.StoreCode, divided *sums.Bitmap) (cohorts sums.Bitmap) {
	for position, code := range stores {
		if int(code) >= len(m.storeClasses) {
			*divided = sums.AppendFirstIndexes(nil, len(m.cohorts))
			return nil
		}
		storeCohorts := m.classCohorts[m.storeClasses[code]]
		if position == 0 {
			cohorts = storeCohorts
		}
		for cohort := 0; cohort < len(m.cohorts) && !slices.Equal(cohorts, storeCohorts); cohort++ {
			if cohorts.Contains(cohort) != storeCohorts.Contains(cohort) {
				*divided = slices.Clone(*divided) // Earlier views share it.
				divided.Add(cohort)
			}
		}
	}
	return cohorts
}

// Set is the selected stores of one layout.StoreClass, as disjoint cohorts.
type Set struct {
	Class   layout.StoreClass
	cohorts []int
}

// HasSameStores reports whether two sets of one View have the same cohorts.
func (s Set) HasSameStores(other Set) bool { return slices.Equal(s.cohorts, other.cohorts) }

// division is how a membership divides a selection.
type division struct {
	membership *membership
	// sets is nil unless each is a union of cohorts. total is nil unless the whole selection is one.
	sets  []Set
	total []int
}

// getDivision returns the division of selection, which is of l.
func (m *membership) getDivision(l *layout.Layout, selection *layout.Selection) *division {
	d, _ := selection.Cohorts.Load().(*division)
	if d == nil || d.membership != m {
		d = m.divideSelection(l, selection)
		selection.Cohorts.Store(d)
	}
	return d
}

func (m *membership) divideSelection(l *layout.Layout, selection *layout.Selection) *division {
	d := &division{membership: m}
	totalCounts := make([]int, len(m.classSizes))
	var setCounts [][]int
	isDivisible := true
	for _, shard := range selection.Shards {
		for _, class := range shard.Classes {
			position := slices.IndexFunc(d.sets, func(set Set) bool { return set.Class == class.StoreClass })
			if isDivisible = isDivisible && (position >= 0 || len(d.sets) < len(m.cohorts)); !isDivisible {
				d.sets, setCounts = nil, nil
			} else if position < 0 {
				position = len(d.sets)
				d.sets, setCounts = append(d.sets, Set{Class: class.StoreClass}), append(setCounts, make([]int, len(totalCounts)))
			}
			for index := range class.Stores.IterateStores {
				if code := l.Shards[shard.Code].Stores[index]; int(code) < len(m.storeClasses) {
					totalCounts[m.storeClasses[code]]++
					if isDivisible {
						setCounts[position][m.storeClasses[code]]++
					}
				}
			}
		}
	}
	d.total = m.coverClasses(totalCounts)
	for position, counts := range setCounts {
		if d.sets[position].cohorts = m.coverClasses(counts); d.sets[position].cohorts == nil {
			d.sets = nil
			break
		}
	}
	return d
}

// coverClasses returns disjoint cohorts whose union has counts stores of each class, or nil.
func (m *membership) coverClasses(counts []int) []int {
	remainingCount := 0
	for class, count := range counts {
		if count != 0 && count != m.classSizes[class] {
			return nil
		}
		remainingCount += min(count, 1)
	}
	cohorts := []int{}
	for _, minCount := range [...]int{remainingCount, 1} { // A single cohort comes first.
		for cohort, classes := range m.cohortClasses {
			isContained := classes.Count() >= max(minCount, 1)
			for class := range classes.IterateStores {
				isContained = isContained && counts[class] > 0
			}
			if !isContained {
				continue
			}
			cohorts, remainingCount = append(cohorts, cohort), remainingCount-classes.Count()
			for class := range classes.IterateStores {
				counts[class] = 0
			}
		}
	}
	if remainingCount > 0 {
		return nil
	}
	return cohorts
}
