package storetest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/pos"
)

var Categories = []string{"milk", "butter", "bread"}

func PickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// receipt is a transaction with what later ones may still do to it.
type receipt struct {
	*Transaction
	// saleTime is the time of the earliest transaction that a return or void of this one changes.
	saleTime        time.Duration
	returnableLines []pos.Item
	isVoidable      bool
	isReferenced    bool
}

// Tills generates transactions. Each rate is 0 in some histories, since rare combinations are then more likely.
type Tills struct {
	Random    *rand.Rand
	Receipts  []*receipt
	KeyPrefix string

	ReturnRate, VoidRate, exchangeRate, ConflictRate, MalformedRate, couponRate, anonymousRate float64

	maxLineCount, shopperCount int
	HasLaterDayVoids           bool
	// VoidsOldReturns allows the void of a return whose sale has left the window.
	VoidsOldReturns bool
}

func NewTills(random *rand.Rand) *Tills {
	return &Tills{
		Random: random, ReturnRate: PickOne(random, 0, 0.02, 0.15), VoidRate: PickOne(random, 0, 0.05, 0.3, 0.3),
		exchangeRate: PickOne(random, 0, 0.1), ConflictRate: PickOne(random, 0, 0, 0.02),
		MalformedRate: PickOne(random, 0, 0, 0.01), couponRate: PickOne(random, 0, 0.25),
		anonymousRate: PickOne(random, 0, 0.2), maxLineCount: PickOne(random, 1, len(Categories)),
		shopperCount: PickOne(random, 60, 1_000_000), HasLaterDayVoids: random.IntN(4) > 0,
	}
}

func (g *Tills) DrawEvent(rate float64) bool { return g.Random.Float64() < rate }

func (g *Tills) pickRecentReceipt() *receipt {
	return g.Receipts[len(g.Receipts)-1-g.Random.IntN(min(len(g.Receipts), PickOne(g.Random, 3, 15, 60, 250)))]
}

func (g *Tills) addReceipt(kind pos.Type, now time.Duration, original *receipt) *receipt {
	added := &receipt{saleTime: now, isVoidable: kind != pos.Void && g.DrawEvent(2*g.VoidRate), Transaction: &Transaction{
		Key: fmt.Sprint(g.KeyPrefix, "t", len(g.Receipts)), Type: kind, Time: now,
		IsMalformed: g.DrawEvent(g.MalformedRate),
	}}
	if original != nil {
		added.OriginalKey, added.OriginalID, added.saleTime = original.Key, original.GetID(), original.saleTime
		original.isReferenced = true
	} else if !g.DrawEvent(g.anonymousRate) {
		added.Shopper = fmt.Sprint("s", g.Random.IntN(g.shopperCount))
	}
	g.Receipts = append(g.Receipts, added)
	return added
}

// AddBasket adds a sale, or a return without an original. Its lines have distinct categories.
func (g *Tills) AddBasket(kind pos.Type, now time.Duration) *receipt {
	added := g.addReceipt(kind, now, nil)
	firstIndex := PickOne(g.Random, 0, 0, 0, 1, 2, 2)
	for index := range 1 + g.Random.IntN(g.maxLineCount) {
		// Few prices make the cents of different transactions coincide.
		line := pos.Item{Category: Categories[(firstIndex+index)%len(Categories)],
			Units: 1 + g.Random.Int64N(maxChecksum), AmountCents: PickOne[int64](g.Random, 100, 100, 200, 300, 500)}
		if added.Shopper != "" && added.isVoidable {
			line.Units += voidableUnit
		} else if added.Shopper != "" {
			line.Units += permanentUnit
		}
		if kind == pos.Sale && g.DrawEvent(g.couponRate) {
			line.AmountCents = PickOne[int64](g.Random, -100, -400)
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

func (g *Tills) addReturn(now time.Duration, sale *receipt) *receipt {
	added, lineCount := g.addReceipt(pos.Return, now, sale), 1+g.Random.IntN(len(sale.returnableLines))
	added.Lines, sale.returnableLines = sale.returnableLines[:lineCount], sale.returnableLines[lineCount:]
	return added
}

func (g *Tills) addVoid(now time.Duration, original *receipt) *receipt {
	added := g.addReceipt(pos.Void, now, original)
	added.Lines = PickOne(g.Random, nil, original.Lines)
	// The void of a conflict is saved with a suffix, which does not resolve a rejection of its plain id.
	added.IsMalformed = added.IsMalformed && original.ReusedID == ""
	original.returnableLines, original.isVoidable = nil, g.DrawEvent(0.1)
	return added
}

// AddConflict adds a sale with the id of first. Nothing refers to first, and no return to either, since a return means
// the one that arrives first.
func (g *Tills) AddConflict(now time.Duration, first *receipt) *receipt {
	added := g.AddBasket(pos.Sale, now)
	added.ReusedID, added.returnableLines, added.isReferenced, added.IsMalformed = first.Key, nil, true, false
	added.saleTime = first.saleTime
	first.returnableLines, first.isVoidable, first.isReferenced = nil, false, true
	return added
}

// GenerateReceipt returns one transaction, or the two parts of an exchange. The gateway gets them by latestArrival. No
// linked original has left the window by then, since the effect would depend on when its raw data is deleted.
func (g *Tills) GenerateReceipt(now, latestArrival time.Duration) []*Transaction {
	if len(g.Receipts) == 0 {
		return []*Transaction{g.AddBasket(pos.Sale, now).Transaction}
	}
	original, windowStart := g.pickRecentReceipt(), latestArrival-Window
	isRetained := original.saleTime > windowStart ||
		g.VoidsOldReturns && original.Type == pos.Return && original.Time > windowStart
	isReturnable := len(original.returnableLines) > 0 && (isRetained || now-original.Time > Window)
	switch {
	case g.DrawEvent(g.ReturnRate / 8):
		added := g.AddBasket(pos.Return, now)
		added.OriginalID = PickOne(g.Random, "", "other-store-"+added.Key)
		return []*Transaction{added.Transaction}
	case isReturnable && g.DrawEvent(g.ReturnRate):
		return []*Transaction{g.addReturn(now, original).Transaction}
	case isReturnable && g.DrawEvent(g.exchangeRate):
		first, second := g.AddBasket(pos.Sale, now), g.addReturn(now, original)
		second.Key, second.ReceiptKey = first.Key+"/2", first.Key
		first.saleTime, first.isReferenced = second.saleTime, true
		parts := []*Transaction{first.Transaction, second.Transaction}
		if g.DrawEvent(0.2) {
			slices.Reverse(parts)
		}
		return parts
	case !isRetained:
	case original.isVoidable && g.DrawEvent(0.3) && (g.HasLaterDayVoids || GetDay(original.Time) == GetDay(now)):
		return []*Transaction{g.addVoid(now, original).Transaction}
	case original.Type == pos.Sale && !original.isReferenced && !original.IsMalformed && g.DrawEvent(g.ConflictRate):
		return []*Transaction{g.AddConflict(now, original).Transaction}
	}
	return []*Transaction{g.AddBasket(pos.Sale, now).Transaction}
}

func (g *Tills) PickDuration(limit time.Duration) time.Duration {
	return time.Duration(1+g.Random.Int64N(int64(limit/time.Minute))) * time.Minute
}
