package gateway

// A till can number the checks of one table 105 and 105/2, which are also the ids of the parts of one receipt. An
// import compares its files with the recorded ids, and saves such a check as 105/2~. A watcher cannot list those ids,
// so the gateway does the same for its lines.

import (
	"cmp"
	"strings"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/receiptid"
)

// markSplitReceipt gives line, if it is a watcher's, the ids under which it and its original are or will be saved.
func (e *engine) markSplitReceipt(line *pos.Line) (err error) {
	if !line.HasDerivedID || line.Err != nil {
		return nil
	}
	isSaved := func(id string, isMatch func(*link.Record) bool) bool {
		saved, lookupErr := e.links.FindTransaction(id)
		err = cmp.Or(err, lookupErr)
		return saved != nil && (isMatch == nil || isMatch(saved))
	}
	hasSameTime := func(r *link.Record) bool { return r.Time == line.Time.Unix() }
	// A saved return with the line's id and time can be a real part of the other receipt.
	isSameReceipt := func(r *link.Record) bool {
		return r.Kind == link.KindSale || e.shoppers.hasSameContent(r, e.shoppers.hashTransaction(line.Transaction))
	}
	switch baseID := receiptid.GetBaseID(line.ID); {
	case baseID == "":
	case !line.StartsReceipt:
		if receiptid.GetBaseID(baseID) != "" && isSaved(baseID+receiptid.SplitMark, hasSameTime) {
			line.ID = baseID + receiptid.SplitMark + strings.TrimPrefix(line.ID, baseID)
		}
	case isSaved(line.ID+receiptid.SplitMark, nil), isSaved(baseID, hasSameTime) && !isSaved(line.ID, isSameReceipt):
		line.ID += receiptid.SplitMark
	}
	if receiptid.GetBaseID(line.OriginalID) != "" && isSaved(line.OriginalID+receiptid.SplitMark, nil) {
		line.OriginalID += receiptid.SplitMark
	}
	return err
}

// checkVoidOfSplitReceipt rejects a watcher's void if it would also cancel a receipt that has no mark, because it
// arrived before the one that the void names. A later part of a watched receipt is never a sale, and follows
// the first.
func (e *engine) checkVoidOfSplitReceipt(void *link.Record) error {
	if !void.IsWatched || void.SuffixBytes > 0 || void.Kind != link.KindVoid {
		return nil
	}
	split, err := e.links.FindOriginal(receiptid.FormatPartID(void.OriginalID, 1))
	if split == nil {
		return err
	}
	original, err := e.links.FindOriginal(void.OriginalID)
	if original == nil || original.Time != split.Time ||
		split.Kind != link.KindSale && split.Sequence > original.Sequence {
		return err
	}
	rejected := newRejection(CodeConflict, "the void would also cancel receipt %q; send it as a return instead", split.ID)
	rejected.originalDay = original.Day
	return rejected
}
