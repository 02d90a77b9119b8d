package gateway

// A large batch has its shoppers hashed and its categories resolved before it takes the gateway's mutex, so that
// requests do that in parallel. See journal/decisions/gateway-ingest-speed.md.

import (
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// minPreparedLineCount repays the set-up of an HMAC.
const minPreparedLineCount = 16

// preparer has the inputs of a preparation, which is valid while the engine has the same. It is immutable.
type preparer struct {
	index  *chain.Index
	hasher *shopperHasher // Only its identity is used.
	key    []byte
}

// preparedLine is zero where the engine must do the work itself.
type preparedLine struct {
	hashes spellingHashes
	lines  []basket.Line
}

func (p *preparer) prepareLines(lines []pos.Line) []preparedLine {
	if p == nil || len(lines) < minPreparedLineCount {
		return nil
	}
	itemCount := 0
	for index := range lines {
		itemCount += len(lines[index].Items)
	}
	hasher, prepared := newShopperHasher(p.key, nil), make([]preparedLine, len(lines))
	resolved := make([]basket.Line, 0, itemCount)
	for index := range lines {
		line, start := &lines[index], len(resolved)
		if line.ShopperID != "" {
			prepared[index].hashes = hasher.hashSpellings(line.ShopperID)
		}
		resolved = appendResolvedLines(resolved, p.index, line.Items)
		prepared[index].lines = resolved[start:]
	}
	return prepared
}

func appendResolvedLines(lines []basket.Line, index *chain.Index, items []pos.Item) []basket.Line {
	for _, item := range items {
		category := index.ResolveCategory(item.Category)
		lines = append(lines, basket.Line{Category: category, Units: item.Units, AmountCents: item.AmountCents})
	}
	return lines
}

// refreshPreparer returns the engine's preparer, or nil while a hash depends on the fold's state.
func (e *engine) refreshPreparer() *preparer {
	current := e.preparer.Load()
	if len(e.shoppers.previousHashes) > 0 {
		current = nil
	} else if current == nil || current.index != e.index || current.hasher != e.shoppers {
		current = &preparer{e.index, e.shoppers, e.state.ShopperKey}
	}
	e.preparer.Store(current)
	return current
}
