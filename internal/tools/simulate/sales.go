package simulate

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

const (
	laneCount = 8
	// dailyNoiseSigma is the standard deviation of the logarithm of a store-day's basket count.
	dailyNoiseSigma = 0.04
	// A store has shoppersPerDailyBasket shoppers for each basket of its mean day. A shopper's index is a
	// uniform variate raised to shopperSkew, so low indexes shop several times a day.
	shoppersPerDailyBasket = 5
	shopperSkew            = 1.5
	// couponRate and voidedLineRate are probabilities per line.
	couponRate     = 0.01
	voidedLineRate = 0.004
)

// The random streams of one store-day.
const (
	streamSales = iota
	streamEvents
	streamReturnedLines
	streamStoreMix
	streamDaypartMix
)

func (c *Chain) newRandom(storeIndex int, day cell.Day, stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(c.seed, uint64(storeIndex)<<32|uint64(day)<<8|stream))
}

// GenerateSales returns the sales of one store on one local date, ascending by Time, with coupons and
// voided lines. The weekday and a small random factor scale the store's mean basket count.
// Use a Feed for returns, voids, late uploads and duplicates.
func (c *Chain) GenerateSales(storeIndex int, day cell.Day) []Transaction {
	random := c.newRandom(storeIndex, day, streamSales)
	factor := weekdayFactors[day.Time().Weekday()] * math.Exp(dailyNoiseSigma*random.NormFloat64())
	return c.generateSales(random, storeIndex, day, int(math.Round(c.Stores[storeIndex].BasketsPerDay*factor)))
}

// GenerateExactSales is GenerateSales with exactly basketCount sales.
func (c *Chain) GenerateExactSales(storeIndex int, day cell.Day, basketCount int) []Transaction {
	return c.generateSales(c.newRandom(storeIndex, day, streamSales), storeIndex, day, basketCount)
}

func (c *Chain) generateSales(random *rand.Rand, storeIndex int, day cell.Day, basketCount int) []Transaction {
	store := &c.Stores[storeIndex]
	instants := make([]time.Time, basketCount)
	for index := range instants {
		instants[index] = sampleInstant(random, store, day)
	}
	slices.SortFunc(instants, time.Time.Compare)
	sampleLines := func(int) []Line { return c.sampleLines(random) }
	if c.profile == Grocery {
		mix := c.buildLineMix(storeIndex, day)
		sampleLines = func(hour int) []Line { return c.sampleGroceryLines(random, mix[hour]) }
	}
	date := day.Time().Format("-20060102-")
	sales := make([]Transaction, basketCount)
	for index, instant := range instants {
		sales[index] = Transaction{client.Transaction{
			ID:      "lane" + strconv.Itoa(1+random.IntN(laneCount)) + date + strconv.Itoa(index+1),
			Type:    client.TypeSale,
			Time:    instant,
			Shopper: c.sampleShopper(random, store),
			Lines:   sampleLines(instant.Hour()),
		}, instant}
	}
	return sales
}

// GetDayStart returns the store's midnight at the start of day.
func (s *Store) GetDayStart(day cell.Day) time.Time { return s.getInstant(day, 0, 0) }

func (s *Store) getInstant(day cell.Day, hour, second int) time.Time {
	year, month, dayOfMonth := day.Time().Date()
	return time.Date(year, month, dayOfMonth, hour, 0, second, 0, s.Location)
}

func sampleInstant(random *rand.Rand, store *Store, day cell.Day) time.Time {
	return store.getInstant(day, hourDistribution.sampleIndex(random), random.IntN(3600))
}

func (c *Chain) sampleShopper(random *rand.Rand, store *Store) string {
	if random.Float64() >= c.identifiedShare {
		return ""
	}
	shopperIndex := int(shoppersPerDailyBasket * store.BasketsPerDay * math.Pow(random.Float64(), shopperSkew))
	return "L-" + store.ID + "-" + strconv.Itoa(shopperIndex)
}

func (c *Chain) sampleLines(random *rand.Rand) []Line {
	itemCount := 1 + basketSizeDistribution.sampleIndex(random)
	lines := make([]Line, 0, itemCount+1)
	for range itemCount {
		category := &c.Categories[c.categoryDistribution.sampleIndex(random)]
		units := int64(1 + unitDistribution.sampleIndex(random))
		priceCents := category.PriceCents/2 + random.Int64N(category.PriceCents)
		line := Line{Category: category.ID, Units: units, AmountCents: units * priceCents}
		lines = append(lines, line)
		switch variate := random.Float64(); {
		case variate < couponRate:
			lines = append(lines, Line{Category: line.Category, AmountCents: -line.AmountCents / 5})
		case variate < couponRate+voidedLineRate:
			lines = append(lines, reverseLine(line))
		}
	}
	return lines
}

func reverseLine(line Line) Line {
	return Line{Category: line.Category, Units: -line.Units, AmountCents: -line.AmountCents}
}
