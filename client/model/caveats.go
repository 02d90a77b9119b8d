package model

import "iter"

// UnverifiedRemedy says how an operator ends Caveats.Unverified.
const UnverifiedRemedy = "Send the tills' control totals of these days to the store's gateway, " +
	"after a replay of the tills' journals if data was lost. " +
	"Totals do not verify the days that the gateway's status lists as unverifiable: " +
	"for unlinked_refund, import the refund's sale under the id that the refund names; " +
	"for unconfirmed_currency, set currency in the chain file."

// Caveats names the stores that qualify a result without making it partial. Each list covers the range and the ranges
// that it is compared with.
type Caveats struct {
	// Unverified holds the stores with a day for which, after a loss, a downtime, a first day or an import, no evidence
	// shows that the figures equal the tills' records. No measure of such a day is exact or bounded.
	Unverified StoreSet
	// UnverifiedDays dates Unverified, ascending by store code and date. Its length is limited, so it has either all
	// days of a store or none. Query.CoverageDetails raises the limit.
	UnverifiedDays []StoreDays
	// UnallocatedReplay holds the stores with a day on which replayed sales lack their hour or category. Comparisons
	// leave out such a day.
	UnallocatedReplay StoreSet
	// LeftOut describes the comparisons of Query.CompareDays and Query.AlsoCompareDays.
	LeftOut [2]LeftOutStores
	// Overdue holds the stores that have released the range, and then stopped while a late sale or a return could still
	// change it. They may hold one. That makes no result inexact, since some stores are offline on any day.
	Overdue StoreSet
}

// LeftOutStores names the stores of which a comparison leaves out a whole day that has sales on either side.
type LeftOutStores struct {
	// Uncompared holds those with a day that is not known well enough for the total or the like-for-like comparison.
	Uncompared StoreSet
	// NotLikeForLike holds those with sales that only the total comparison has, as against a shut or silent day.
	NotLikeForLike StoreSet
}

// AddAll inserts the stores of other.
func (s *LeftOutStores) AddAll(other LeftOutStores) {
	s.Uncompared.AddAll(other.Uncompared)
	s.NotLikeForLike.AddAll(other.NotLikeForLike)
}

// StoreDays is an inclusive range of one store's business dates.
type StoreDays struct {
	Store string `json:"store"`
	From  string `json:"from"`
	To    string `json:"to"`
}

// IterateCaveatSets yields each store set of c with its JSON name, in the order of the binary encodings.
func (c *Caveats) IterateCaveatSets() iter.Seq2[string, *StoreSet] {
	return func(yield func(string, *StoreSet) bool) {
		_ = yield("unverified", &c.Unverified) && yield("unallocated_replay", &c.UnallocatedReplay) &&
			yield("uncompared", &c.LeftOut[0].Uncompared) && yield("not_like_for_like", &c.LeftOut[0].NotLikeForLike) &&
			yield("uncompared_2", &c.LeftOut[1].Uncompared) && yield("not_like_for_like_2", &c.LeftOut[1].NotLikeForLike) &&
			yield("overdue", &c.Overdue)
	}
}
