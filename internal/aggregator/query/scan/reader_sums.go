package scan

import (
	"errors"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
)

// ErrDeclined leaves a group to the next Part, and then to the owners.
var ErrDeclined = errors.New("the reader does not have the group's sums")

// ReaderSums is the pinned view of one reader.Part. The coordinator calls it on the request's goroutine, with an
// interactive permit, and sends the groups that every Part declines to the owners. Many requests can share one view.
type ReaderSums interface {
	// CanScanGroup reports whether ScanGroup gives exactly the owners' sums of all of the group's stores, in about a
	// millisecond or less. It is false if a plan may fail Plan.CheckRetention.
	CanScanGroup(g *Group, input *ReaderInput) bool
	// ScanGroup adds those sums to the tables of s, which are empty. After ErrDeclined the tables are discarded.
	ScanGroup(s *Scanner, input *ReaderInput) error
	// AddLeftOutStores is Plan.AddLeftOutStores for every shard of p, which has a comparison. leftOut is empty, and stays
	// so if it returns false.
	AddLeftOutStores(p *Plan, input *ReaderInput, leftOut *[2]model.LeftOutStores) bool
}

// ReaderInput says which state of the chain one request answers from. It is valid only during a call.
type ReaderInput struct {
	// Cuts is indexed by shard. It is zero for a shard that the request does not read, or that is wholly in Unavailable.
	Cuts []cut.ID
	// Unavailable has the selected stores that the answer omits. It can have more than the cuts mark as unavailable.
	Unavailable model.StoreSet
	// ReleasedThrough holds ShardInput.ReleasedThrough by shard.
	ReleasedThrough [][]int64
	// Sums lists the views of all Parts, so that one of them can use another.
	Sums []ReaderSums
}

// HasCuts reports whether labels, which is indexed by shard, has the request's cut of each shard that p selects.
func (in *ReaderInput) HasCuts(p *Plan, labels []cut.ID) bool {
	for _, stores := range p.Selection.Shards {
		if id := in.Cuts[stores.Code]; id == (cut.ID{}) || int(stores.Code) >= len(labels) || labels[stores.Code] != id {
			return false
		}
	}
	return true
}
