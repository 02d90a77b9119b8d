package export

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
)

// This file finds the stores and the days behind each row.

// getStoreLabel returns a store's label in a dimension, which is empty for null, or false if stores have none in it.
func (b *readableBuilder) getStoreLabel(dimension string, store *coveredStore) (string, bool) {
	switch dimension {
	case model.DimensionStore:
		return store.ID, true
	case model.DimensionRegion:
		return b.catalog.Regions[store.Region].ID, true
	case model.DimensionStoreGroup:
		for _, group := range b.catalog.StoreGroups {
			_, isMember := slices.BinarySearch(group.Stores, store.Code)
			if isMember && slices.Contains(b.query.Filter.StoreGroup, group.ID) {
				return group.ID, true
			}
		}
		return "", true
	}
	name, isAttribute := strings.CutPrefix(dimension, model.DimensionAttributePrefix)
	return store.Attributes[name], isAttribute
}

// labelIndex selects the stores or the days of a row. A member is an index into one of those lists.
type labelIndex struct {
	dimensions []*model.DimensionColumn
	// members holds, for each of dimensions, the ascending members by label. The empty label stands for null.
	members []map[string][]int
}

// addDimension adds a dimension in which listLabels gives the labels of a member, unless it gives none.
func (x *labelIndex) addDimension(dimension *model.DimensionColumn, memberCount int, listLabels func(int) []string) {
	members := map[string][]int{}
	for member := range memberCount {
		for _, label := range listLabels(member) {
			members[label] = append(members[label], member)
		}
	}
	if len(members) > 0 {
		x.dimensions, x.members = append(x.dimensions, dimension), append(x.members, members)
	}
}

func (x *labelIndex) appendKey(key []byte, rowIndex int) []byte {
	for _, dimension := range x.dimensions {
		key = binary.LittleEndian.AppendUint32(key, dimension.Codes[rowIndex])
	}
	return key
}

// selectMembers returns the members that have a row's labels. A null selects all, unless matchesNull is set.
func selectMembers[Member any](x *labelIndex, all []Member, rowIndex int, matchesNull bool) (selected []Member) {
	var lists [][]int
	for index, dimension := range x.dimensions {
		if label, hasLabel := dimension.GetLabel(rowIndex); hasLabel || matchesNull {
			lists = append(lists, x.members[index][label])
		}
	}
	if len(lists) == 0 {
		return all
	}
	for _, member := range slices.MinFunc(lists, func(a, b []int) int { return len(a) - len(b) }) {
		lacksMember := func(list []int) bool {
			_, found := slices.BinarySearch(list, member)
			return !found
		}
		if !slices.ContainsFunc(lists, lacksMember) {
			selected = append(selected, all[member])
		}
	}
	return selected
}

// findDaysNearHours returns the business days that can have one of a dimension's labels, if those are hours. A time
// zone and a day's start hour each shift a date by at most one day.
func findDaysNearHours(dimension *model.DimensionColumn) map[cell.Day]bool {
	if dimension.Name != model.DimensionHour && dimension.Name != model.DimensionUTCHour {
		return nil
	}
	isNear := map[cell.Day]bool{}
	for _, label := range dimension.Labels {
		date, _, _ := strings.Cut(label, "T")
		instant, _ := time.Parse(time.DateOnly, date) // The engine has formatted it.
		for offset := cell.Day(-2); offset <= 1; offset++ {
			isNear[cell.GetDay(instant)+offset] = true
		}
	}
	return isNear
}

// listDayLabels returns the labels that a business day has in a dimension, in any of the stores. It lists hours only
// with isNearHours, so that they cost what the rows cost, whatever the range.
func (b *readableBuilder) listDayLabels(dimension string, day cell.Day, isNearHours bool) (labels []string) {
	if label, isDaily := layout.FormatDayLabel(b.catalog, dimension, day); isDaily {
		return []string{label}
	}
	if !isNearHours {
		return nil
	}
	isListed := map[[2]int64]bool{}
	for _, store := range b.stores {
		start, end := store.Calendar.GetDayBounds(day)
		location := store.Calendar.GetLocation(day)
		key := [2]int64{start.Unix(), int64(start.In(location).Hour())}
		for instant := start; instant.Before(end) && !isListed[key]; instant = instant.Add(time.Hour) {
			if dimension == model.DimensionHour {
				labels = append(labels, instant.In(location).Format(timeLayouts[typeLocalTime]))
			} else {
				labels = append(labels, instant.UTC().Format(timeLayouts[typeUTCTime]))
			}
		}
		isListed[key] = true
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

// getRowSlot returns the local hour of a row, or cell.NoSlot.
func (b *readableBuilder) getRowSlot(rowIndex int) cell.Slot {
	for _, dimension := range b.dimensions {
		label, hasLabel := dimension.GetLabel(rowIndex)
		if hasLabel && (dimension.Name == model.DimensionHour || dimension.Name == model.DimensionHourOfDay) {
			hour, _ := strconv.Atoi(label[strings.IndexByte(label, 'T')+1:]) // The engine has formatted it.
			return cell.Slot(hour)
		}
	}
	return cell.NoSlot
}

// maxCachedCoverages bounds the memory of listRowCoverages for a result by store and hour.
const maxCachedCoverages = 1 << 16

// listRowCoverages returns the coverage of each row. Equal ones share a pointer.
func (b *readableBuilder) listRowCoverages() []*rowCoverage {
	var days []cell.Day
	for r := parseDayRange(b.result.From, b.result.To); r.First <= r.Last; r.First++ {
		days = append(days, r.First)
	}
	var storeIndex, dayIndex labelIndex
	for index := range b.dimensions {
		dimension := &b.dimensions[index]
		storeIndex.addDimension(dimension, len(b.stores), func(member int) []string {
			if label, hasLabel := b.getStoreLabel(dimension.Name, b.stores[member]); hasLabel {
				return []string{label}
			}
			return nil
		})
		isNearHours := findDaysNearHours(dimension)
		dayIndex.addDimension(dimension, len(days), func(member int) []string {
			return b.listDayLabels(dimension.Name, days[member], isNearHours[days[member]])
		})
	}
	rows := make([]*rowCoverage, b.rowCount)
	cache, distinct := map[string]*rowCoverage{}, map[rowCoverage]*rowCoverage{}
	var key []byte
	for rowIndex := range rows {
		if rowIndex == b.result.RowCount || len(cache) == maxCachedCoverages {
			clear(cache) // After the result's rows, a null attribute means every store.
		}
		slot := b.getRowSlot(rowIndex)
		key = dayIndex.appendKey(storeIndex.appendKey(append(key[:0], byte(slot)), rowIndex), rowIndex)
		rows[rowIndex] = cache[string(key)]
		if rows[rowIndex] != nil {
			continue
		}
		stores := selectMembers(&storeIndex, b.stores, rowIndex, rowIndex < b.result.RowCount)
		rowDays := selectMembers(&dayIndex, days, rowIndex, false)
		if len(rowDays) == 0 { // A clock change by less than an hour gives labels that listDayLabels lacks.
			rowDays = days
		}
		coverage := b.computeRowCoverage(stores, rowDays, slot)
		if distinct[coverage] == nil {
			distinct[coverage] = new(coverage)
		}
		rows[rowIndex], cache[string(key)] = distinct[coverage], distinct[coverage]
	}
	return rows
}
