package chain

import (
	"slices"

	"github.com/storesum/storesum/internal/measures"
)

// ListMeasures returns the measures that queries of the chain have, by measures.ID. It starts with
// measures.Definitions, and no setting adds one yet.
func (*Catalog) ListMeasures() []measures.Definition { return slices.Clone(measures.Definitions[:]) }
