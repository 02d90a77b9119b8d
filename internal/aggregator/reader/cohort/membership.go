package cohort

import (
	"encoding/binary"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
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

// division is how a membership divides a selection. Each list is nil unless all of its sets are unions of cohorts.
type division struct {
	membership *membership
	// byClass has a set for each layout.StoreClass, byGroup one for each store group, and total a single one.
	byClass, byGroup, total []Set
	// calendars has those of the classes.
	calendars []*layout.Calendar
}

// getDivision returns the division of selection, which is of l.
func (m *membership) getDivision(l *layout.Layout, selection *layout.Selection) *division {
	d, _ := selection.Cohorts.Load().(*division)
	if d != nil && d.membership == m {
		return d
	}
	d = &division{membership: m}
	d.total = m.divideSelection(l, selection, func(class layout.StoreClass) layout.StoreClass {
		if !slices.Contains(d.calendars, class.Calendar) {
			d.calendars = append(d.calendars, class.Calendar)
		}
		return layout.StoreClass{}
	})
	if d.total != nil {
		d.byClass = m.divideSelection(l, selection, func(class layout.StoreClass) layout.StoreClass { return class })
		d.byGroup = m.divideSelection(l, selection, func(class layout.StoreClass) layout.StoreClass {
			return layout.StoreClass{Group: class.Group, Calendar: d.calendars[0]}
		})
	}
	selection.Cohorts.Store(d)
	return d
}

// hasSameLabels reports whether all of the division's calendars label the hours of days alike.
func (d *division) hasSameLabels(days cell.DayRange, hasUTCHours bool) bool {
	for day := days.First; day <= days.Last && len(d.calendars) > 1; day++ {
		first := d.calendars[0].GetHours(day)
		for _, calendar := range d.calendars[1:] {
			if hours := calendar.GetHours(day); hours.LocalStart != first.LocalStart ||
				hasUTCHours && hours.UTCStart != first.UTCStart {
				return false
			}
		}
	}
	return true
}

// divideSelection returns a set for each result of mapClass, or nil.
func (m *membership) divideSelection(
	l *layout.Layout, selection *layout.Selection, mapClass func(layout.StoreClass) layout.StoreClass,
) (sets []Set) {
	var storeCounts [][]int // By set and by class of m.
	for _, shard := range selection.Shards {
		for _, selected := range shard.Classes {
			class := mapClass(selected.StoreClass)
			position := slices.IndexFunc(sets, func(set Set) bool { return set.Class == class })
			if position < 0 && len(sets) > len(m.cohorts) {
				return nil
			} else if position < 0 {
				position = len(sets)
				sets, storeCounts = append(sets, Set{Class: class}), append(storeCounts, make([]int, len(m.classSizes)))
			}
			for index := range selected.Stores.IterateStores {
				if code := l.Shards[shard.Code].Stores[index]; int(code) < len(m.storeClasses) {
					storeCounts[position][m.storeClasses[code]]++
				}
			}
		}
	}
	for position, counts := range storeCounts {
		sets[position].cohorts = m.coverClasses(counts)
		if sets[position].cohorts == nil {
			return nil
		}
	}
	return sets
}

// coverClasses returns disjoint cohorts whose union has counts stores of each class, or nil. It prefers those with
// series, and then the fewest.
func (m *membership) coverClasses(counts []int) (best []int) {
	var classes sums.Bitmap
	for class, count := range counts {
		if count != 0 && count != m.classSizes[class] {
			return nil
		} else if count != 0 {
			classes.Add(class)
		}
	}
	getCost := func(cohorts []int) int {
		lacksSeries := slices.ContainsFunc(cohorts, func(cohort int) bool { return !m.cohorts[cohort].HasSeries })
		return len(cohorts) + convertToInt(lacksSeries)*len(m.cohorts)
	}
	for first := range m.cohorts {
		if cohorts := m.coverFrom(first, classes); cohorts != nil && (best == nil || getCost(cohorts) < getCost(best)) {
			best = cohorts
		}
	}
	return best
}

// coverFrom takes each cohort from first on that has only remaining classes. It returns nil if any remain.
func (m *membership) coverFrom(first int, classes sums.Bitmap) []int {
	cohorts, remaining := []int{}, slices.Clone(classes)
	for cohort := first; cohort < len(m.cohorts); cohort++ {
		if remaining.ContainsAll(m.cohortClasses[cohort]) {
			cohorts = append(cohorts, cohort)
			for word, members := range m.cohortClasses[cohort] {
				remaining[word] &^= members
			}
		}
	}
	if remaining.Count() > 0 {
		return nil
	}
	return cohorts
}
