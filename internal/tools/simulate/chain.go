// Package simulate generates seeded synthetic chains and till transactions. The same Options always
// give the same data.
package simulate

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/storesum/storesum/internal/calendar"
)

// Profile selects the kind of baskets.
type Profile string

const (
	// Reference has 85% identified shoppers, few popular categories and no negative line. The storm benchmark and the
	// fault tests use it, so its output must not change. It is the default.
	Reference Profile = "reference"
	// Grocery follows real baskets: 60% identified shoppers, a flat popularity curve, one large department, coupons that
	// can exceed their line, and stores of 800 to 16,700 baskets a day unless Options.BasketsPerDay is set.
	Grocery Profile = "grocery"
)

// Options configures NewChain. A zero field selects its default.
type Options struct {
	Seed    uint64
	Profile Profile
	// HasCouponCategory books the coupons of Grocery in CouponCategory, and not in that of their line.
	HasCouponCategory bool
	// StoreCount defaults to 1.
	StoreCount int
	// BasketsPerDay is the mean over stores and weekdays, default 3,000. A chain of one store has exactly this mean.
	BasketsPerDay int
	// IdentifiedShare is the fraction of baskets with a shopper id, by default that of the Profile.
	// A negative value makes every basket anonymous.
	IdentifiedShare float64
	// VeryLateShare is the fraction of sales that are uploaded up to 72 hours late, beside the usual late uploads.
	VeryLateShare float64
	// HasEqualStores gives every store the mean BasketsPerDay.
	HasEqualStores bool
}

// DefaultIdentifiedShare is the default of Options.IdentifiedShare under Reference.
const DefaultIdentifiedShare = 0.85

// storeSizeSigma is the standard deviation of the logarithm of a store's size.
const storeSizeSigma = 0.55

// storesPerRegion is the region size at which a chain gains another region, up to len(regions).
const storesPerRegion = 3

// Region is a set of stores in one time zone.
type Region struct{ ID, Name, TimeZone string }

// regions includes zones without daylight saving time and with a half-hour offset.
var regions = []Region{
	{"northeast", "Northeast", "America/New_York"}, {"midwest", "Midwest", "America/Chicago"},
	{"pacific", "Pacific", "America/Los_Angeles"}, {"mountain", "Mountain", "America/Denver"},
	{"southeast", "Southeast", "America/New_York"}, {"southwest", "Southwest", "America/Phoenix"},
	{"gulf", "Gulf Coast", "America/Chicago"}, {"newfoundland", "Newfoundland", "America/St_Johns"},
}

var (
	streetNames = []string{
		"Oak", "Maple", "Cedar", "Lake", "River", "Hill", "Harbor", "Union", "Mill", "Spring", "Grove",
	}
	streetSuffixes = []string{"Street", "Avenue", "Park", "Square", "Crossing", "Plaza", "Heights"}
)

// Store is one simulated store. Its business day starts at local midnight.
type Store struct {
	ID, Name, Region string
	Location         *time.Location
	// BasketsPerDay is the store's mean over weekdays.
	BasketsPerDay float64
}

// Chain is an immutable simulated chain. Its methods are safe for concurrent use.
type Chain struct {
	Regions     []Region
	Stores      []Store
	Departments []Department
	// Categories has 500 entries, in descending order of popularity, and then any CouponCategory.
	Categories []Category
	// DemandChanges applies under Grocery. Set it before generating any sale.
	DemandChanges []DemandChange

	profile              Profile
	hasCouponCategory    bool
	seed                 uint64
	identifiedShare      float64
	veryLateShare        float64
	categoryDistribution distribution
}

// NewChain builds the chain that options describes. Store i belongs to region i modulo len(Regions).
func NewChain(options Options) *Chain {
	storeCount := max(options.StoreCount, 1)
	c := &Chain{
		Regions:           regions[:min((storeCount+storesPerRegion-1)/storesPerRegion, len(regions))],
		seed:              options.Seed,
		profile:           options.Profile,
		hasCouponCategory: options.HasCouponCategory,
		veryLateShare:     options.VeryLateShare,
		identifiedShare:   cmp.Or(options.IdentifiedShare, DefaultIdentifiedShare),
	}
	c.Departments, c.Categories = buildAssortment(c.profile)
	if c.profile == Grocery {
		c.identifiedShare = cmp.Or(options.IdentifiedShare, groceryIdentifiedShare)
	}
	if c.hasCouponCategory {
		c.Departments = append(c.Departments, Department{CouponCategory, "Coupons"})
		c.Categories = append(c.Categories, Category{ID: CouponCategory, Name: "Coupons", Department: CouponCategory})
	}
	lineShares := make([]float64, len(c.Categories))
	for index, category := range c.Categories {
		lineShares[index] = category.LineShare
	}
	c.categoryDistribution = newDistribution(lineShares)

	locations := make([]*time.Location, len(c.Regions))
	for index, region := range c.Regions {
		location, err := calendar.LoadLocation(region.TimeZone)
		if err != nil {
			panic(err) // The zone database is embedded.
		}
		locations[index] = location
	}
	random := rand.New(rand.NewPCG(options.Seed, math.MaxUint64))
	var sizeSum float64
	for index := range storeCount {
		size := math.Exp(storeSizeSigma * random.NormFloat64())
		if options.HasEqualStores {
			size = 1
		}
		sizeSum += size
		street, suffix := streetNames[index%len(streetNames)], streetSuffixes[index%len(streetSuffixes)]
		c.Stores = append(c.Stores, Store{
			ID:            fmt.Sprintf("S%04d", index+1),
			Name:          fmt.Sprintf("%s %s %d", street, suffix, index+1),
			Region:        c.Regions[index%len(c.Regions)].ID,
			Location:      locations[index%len(c.Regions)],
			BasketsPerDay: size,
		})
	}
	for index := range c.Stores {
		c.Stores[index].BasketsPerDay *= float64(cmp.Or(options.BasketsPerDay, 3000)*storeCount) / sizeSum
		if c.profile == Grocery && options.BasketsPerDay == 0 && !options.HasEqualStores {
			c.Stores[index].BasketsPerDay = groceryStoreSizes[index%len(groceryStoreSizes)]
		}
	}
	return c
}
