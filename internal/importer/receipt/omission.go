package receipt

import "slices"

// The reasons in Report.Skipped that several readers give.
const (
	ReasonOtherStore  = "records of other stores"
	ReasonVoidedLine  = "voided or cancelled lines"
	ReasonCancelled   = "cancelled or suspended transactions"
	ReasonIncludedTax = "taxes included in prices"
)

// Omission sums what an import leaves out for one reason.
type Omission struct {
	Reason      string
	Count       int
	AmountCents int64
}

// Omissions has one element for each reason. A file or receipt has few.
type Omissions []Omission

func (o *Omissions) Add(added ...Omission) {
	for _, next := range added {
		index := slices.IndexFunc(*o, func(known Omission) bool { return known.Reason == next.Reason })
		if index < 0 {
			*o = append(*o, next)
			continue
		}
		(*o)[index].Count += next.Count
		(*o)[index].AmountCents += next.AmountCents
	}
}

// AddOmission counts one record or amount that is left out.
func (o *Omissions) AddOmission(reason string, amountCents int64) {
	o.Add(Omission{reason, 1, amountCents})
}
