package recovery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/pos"
)

var categories = []string{"milk", "butter", "bread"}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// receipt is a transaction with what later ones may still do to it.
type receipt struct {
	*transaction
	// saleTime is the time of the earliest transaction that a return or void of this one changes.
	saleTime        time.Duration
	returnableLines []pos.Item
	isVoidable      bool
	isReferenced    bool
}

// tills generates transactions. Each rate is 0 in some histories, since rare combinations are then more likely.
type tills struct {
	random    *rand.Rand
	receipts  []*receipt
	keyPrefix string

	returnRate, voidRate, exchangeRate, conflictRate, malformedRate, couponRate, anonymousRate float64

	maxLineCount, shopperCount int
	hasLaterDayVoids           bool
	// voidsOldReturns allows the void of a return whose sale has left the window.
	voidsOldReturns bool
}

func newTills(random *rand.Rand) *tills {
	return &tills{
		random: random, returnRate: pickOne(random, 0, 0.02, 0.15), voidRate: pickOne(random, 0, 0.05, 0.3, 0.3),
		exchangeRate: pickOne(random, 0, 0.1), conflictRate: pickOne(random, 0, 0, 0.02),
		malformedRate: pickOne(random, 0, 0, 0.01), couponRate: pickOne(random, 0, 0.25),
		anonymousRate: pickOne(random, 0, 0.2), maxLineCount: pickOne(random, 1, len(categories)),
		shopperCount: pickOne(random, 60, 1_000_000), hasLaterDayVoids: random.IntN(4) > 0,
	}
}

func (g *tills) drawEvent(rate float64) bool { return g.random.Float64() < rate }

func (g *tills) pickRecentReceipt() *receipt {
	return g.receipts[len(g.receipts)-1-g.random.IntN(min(len(g.receipts), pickOne(g.random, 3, 15, 60, 250)))]
}

func (g *tills) addReceipt(kind pos.Type, now time.Duration, original *receipt) *receipt {
	added := &receipt{saleTime: now, isVoidable: kind != pos.Void && g.drawEvent(2*g.voidRate), transaction: &transaction{
		Key: fmt.Sprint(g.keyPrefix, "t", len(g.receipts)), Type: kind, Time: now,
		IsMalformed: g.drawEvent(g.malformedRate),
	}}
	if original != nil {
		added.OriginalKey, added.OriginalID, added.saleTime = original.Key, original.getID(), original.saleTime
		original.isReferenced = true
	} else if !g.drawEvent(g.anonymousRate) {
		added.Shopper = fmt.Sprint("s", g.random.IntN(g.shopperCount))
	}
	g.receipts = append(g.receipts, added)
	return added
}

// addBasket adds a sale, or a return without an original. Its lines have distinct categories.
func (g *tills) addBasket(kind pos.Type, now time.Duration) *receipt {
	added := g.addReceipt(kind, now, nil)
	firstIndex := pickOne(g.random, 0, 0, 0, 1, 2, 2)
	for index := range 1 + g.random.IntN(g.maxLineCount) {
		// Few prices make the cents of different transactions coincide.
		line := pos.Item{Category: categories[(firstIndex+index)%len(categories)],
			Units: 1 + g.random.Int64N(maxChecksum), AmountCents: pickOne[int64](g.random, 100, 100, 200, 300, 500)}
		if added.Shopper != "" && added.isVoidable {
			line.Units += voidableUnit
		} else if added.Shopper != "" {
			line.Units += permanentUnit
		}
		if kind == pos.Sale && g.drawEvent(g.couponRate) {
			line.AmountCents = pickOne[int64](g.random, -100, -400)
		} else if kind == pos.Sale {
			added.returnableLines = append(added.returnableLines, line)
		}
		added.Lines = append(added.Lines, line)
	}
	if added.isVoidable && len(added.returnableLines) < len(added.Lines) {
		added.returnableLines = nil // Its returns could exceed its total, and its void then refunds no whole lines.
	}
	return added
}

func (g *tills) addReturn(now time.Duration, sale *receipt) *receipt {
	added, lineCount := g.addReceipt(pos.Return, now, sale), 1+g.random.IntN(len(sale.returnableLines))
	added.Lines, sale.returnableLines = sale.returnableLines[:lineCount], sale.returnableLines[lineCount:]
	return added
}

func (g *tills) addVoid(now time.Duration, original *receipt) *receipt {
	added := g.addReceipt(pos.Void, now, original)
	added.Lines = pickOne(g.random, nil, original.Lines)
	// The void of a conflict is saved with a suffix, which does not resolve a rejection of its plain id.
	added.IsMalformed = added.IsMalformed && original.ReusedID == ""
	original.returnableLines, original.isVoidable = nil, g.drawEvent(0.1)
	return added
}

// addConflict adds a sale with the id of first. Nothing refers to first, and no return to either, since a return means
// the one that arrives first.
func (g *tills) addConflict(now time.Duration, first *receipt) *receipt {
	added := g.addBasket(pos.Sale, now)
	added.ReusedID, added.returnableLines, added.isReferenced, added.IsMalformed = first.Key, nil, true, false
	added.saleTime = first.saleTime
	first.returnableLines, first.isVoidable, first.isReferenced = nil, false, true
	return added
}

// generateReceipt returns one transaction, or the two parts of an exchange. The gateway gets them by latestArrival. No
// linked original has left the window by then, since the effect would depend on when its raw data is deleted.
func (g *tills) generateReceipt(now, latestArrival time.Duration) []*transaction {
	if len(g.receipts) == 0 {
		return []*transaction{g.addBasket(pos.Sale, now).transaction}
	}
	original, windowStart := g.pickRecentReceipt(), latestArrival-window
	isRetained := original.saleTime > windowStart ||
		g.voidsOldReturns && original.Type == pos.Return && original.Time > windowStart
	isReturnable := len(original.returnableLines) > 0 && (isRetained || now-original.Time > window)
	switch {
	case g.drawEvent(g.returnRate / 8):
		added := g.addBasket(pos.Return, now)
		added.OriginalID = pickOne(g.random, "", "other-store-"+added.Key)
		return []*transaction{added.transaction}
	case isReturnable && g.drawEvent(g.returnRate):
		return []*transaction{g.addReturn(now, original).transaction}
	case isReturnable && g.drawEvent(g.exchangeRate):
		first, second := g.addBasket(pos.Sale, now), g.addReturn(now, original)
		second.Key, second.ReceiptKey = first.Key+"/2", first.Key
		first.saleTime, first.isReferenced = second.saleTime, true
		parts := []*transaction{first.transaction, second.transaction}
		if g.drawEvent(0.2) {
			slices.Reverse(parts)
		}
		return parts
	case !isRetained:
	case original.isVoidable && g.drawEvent(0.3) && (g.hasLaterDayVoids || getDay(original.Time) == getDay(now)):
		return []*transaction{g.addVoid(now, original).transaction}
	case original.Type == pos.Sale && !original.isReferenced && !original.IsMalformed && g.drawEvent(g.conflictRate):
		return []*transaction{g.addConflict(now, original).transaction}
	}
	return []*transaction{g.addBasket(pos.Sale, now).transaction}
}
