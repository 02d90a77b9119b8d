package workload

import (
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// Role is a kind of viewer.
type Role string

// The viewers of a Monday morning.
const (
	StoreManager    Role = "store_manager"
	DistrictManager Role = "district_manager"
	Analyst         Role = "analyst"
	Supplier        Role = "supplier"
	Wallboard       Role = "wallboard"
)

const (
	// AudienceStoreCount is the size of the chain whose viewers audienceRoles estimates.
	AudienceStoreCount = 24000
	// mondayTemplates names the frozen views of all roles. Their today is the first day of the week after StormDay.
	mondayTemplates    = "monday"
	wallboardViewCount = 50
	// A district has from minDistrictStoreCount to districtStoreCount consecutive stores.
	minDistrictStoreCount = 8
	// A custom range of more days than quarterDayCount has a latency target of its own.
	quarterDayCount = 91
	// ExtractInterval separates the extracts, which have at most maxExtractRowCount rows.
	ExtractInterval    = 2 * time.Second
	maxExtractRowCount = 2_000_000
)

type audienceRole struct {
	role                           Role
	viewerCount, newViewsPerSecond float64
}

var audienceRoles = []audienceRole{
	{StoreManager, 10_000, 170}, {DistrictManager, 1000, 30}, {Analyst, 1000, 50}, {Supplier, 500, 25},
	{Wallboard, 2500, 0},
}

// Viewer is a person or a screen with one open dashboard.
type Viewer struct {
	Role Role
	// Index is the viewer's index in Audience.FirstPages.
	Index int
	// firstStore and storeCount are a manager's stores, and category is the rank of a supplier's first category.
	firstStore, storeCount, category int
}

// Audience generates the pages of a Monday morning's viewers.
type Audience struct {
	// FirstPages has the page that each viewer has open at the start.
	FirstPages []*Query

	schedule  *Schedule
	templates map[Role][]pageTemplate
	viewers   map[Role][]*Viewer
	// newViewRates is aligned with audienceRoles, and holds running totals.
	newViewRates []float64
	nextOffset   time.Duration
}

// NewAudience returns scale times the viewers of audienceRoles, and at least one of each role. today must be the first
// day of a week. The audiences of different load machines are independent.
func (m *Model) NewAudience(today cell.Day, scale float64, machineNumber int) *Audience {
	a := &Audience{
		schedule:  &Schedule{model: m, random: m.newRandom(streamViewers, 0, uint64(machineNumber)), today: today},
		templates: map[Role][]pageTemplate{}, viewers: map[Role][]*Viewer{},
	}
	for _, template := range getTemplates(mondayTemplates) {
		a.templates[template.role] = append(a.templates[template.role], template)
	}
	random, totalRate := a.schedule.random, 0.0
	var wallboardPages []*Query
	for _, entry := range audienceRoles {
		totalRate += scale * entry.newViewsPerSecond
		a.newViewRates = append(a.newViewRates, totalRate)
		for index := range int(math.Ceil(scale * entry.viewerCount)) {
			viewer := &Viewer{
				Role: entry.role, Index: len(a.FirstPages), firstStore: random.IntN(m.Stores), storeCount: 1,
				category: a.schedule.sampleZipf(len(m.Categories)),
			}
			if entry.role == DistrictManager {
				viewer.storeCount = minDistrictStoreCount + random.IntN(districtStoreCount-minDistrictStoreCount+1)
			}
			page := a.buildPage(viewer)
			if entry.role == Wallboard {
				wallboardPages = append(wallboardPages, page)
				shared := wallboardPages[index%wallboardViewCount]
				page.View, page.Batch = shared.View, shared.Batch
			}
			a.viewers[entry.role], a.FirstPages = append(a.viewers[entry.role], viewer), append(a.FirstPages, page)
		}
	}
	return a
}

// GetNextView returns the next page with which a viewer replaces the open one. The gaps are exponential.
func (a *Audience) GetNextView() ScheduledQuery {
	random, totalRate := a.schedule.random, a.newViewRates[len(a.newViewRates)-1]
	roleIndex, _ := slices.BinarySearch(a.newViewRates, random.Float64()*totalRate)
	viewers := a.viewers[audienceRoles[roleIndex].role]
	a.nextOffset += time.Duration(random.ExpFloat64() / totalRate * float64(time.Second))
	return ScheduledQuery{a.schedule.assignClient(a.buildPage(viewers[random.IntN(len(viewers))])), a.nextOffset}
}

func (a *Audience) buildPage(viewer *Viewer) *Query {
	s, m, templates := a.schedule, a.schedule.model, a.templates[viewer.Role]
	template := templates[s.random.IntN(len(templates))]
	days := ParseRange(template.queries[0])
	parameters, firstStore := s.samplePageParameters()
	parameters.dayShift = s.today - (m.Catalog.GetWeekStart(StormDay) + cell.DaysPerWeek)
	storeCount, stride := 0, storeStride
	switch viewer.Role {
	case StoreManager, DistrictManager:
		firstStore, storeCount, stride = viewer.firstStore, viewer.storeCount, 1
	case Supplier:
		parameters.category = &m.Catalog.Products[m.Categories[viewer.category]]
	case Analyst:
		if template.isCustom { // The range has a uniform position in the history, or ends yesterday if it is longer.
			parameters.dayShift -= cell.Day(s.random.IntN(max(int(s.today-m.GetFirstDay())-days.CountDays()+1, 1)))
			storeCount = m.sampleListLength(s.random)
		}
	}
	parameters.listStoreIDs = func(placeholders []string) (ids []string) {
		count := len(placeholders)
		if slices.Contains(placeholders, listPlaceholder) {
			count = storeCount
		} else if stride == 1 {
			count = min(count, storeCount)
		}
		for index := range min(count, m.Stores) {
			ids = append(ids, m.Catalog.Stores[(firstStore+index*stride)%m.Stores].ID)
		}
		return ids
	}
	page := m.buildPage(template, parameters)
	page.Viewer, page.IsPolled, page.IsLongCustom = viewer, true, template.isCustom && days.CountDays() > quarterDayCount
	return page
}

// BuildExtract returns extract number index: every store by day, over a uniform number of the history's last days.
func (m *Model) BuildExtract(index int) *Query {
	maxDayCount := max(min(maxExtractRowCount/m.Stores, m.Days), 1)
	dayCount := 1 + m.newRandom(streamViewers, 1, uint64(index)).IntN(maxDayCount)
	return &Query{Kind: Extract, Query: client.Query{
		From: (StormDay - cell.Day(dayCount)).String(), To: (StormDay - 1).String(),
		GroupBy: []string{client.DimensionStore, client.DimensionDay},
	}}
}
