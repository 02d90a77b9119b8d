package chain

import (
	"fmt"
)

// Grant selects the stores that a caller may see: those that are now in Regions, and Stores. Both list ids. The zero
// value selects the whole chain.
type Grant struct {
	Regions []string `json:"regions,omitempty" yaml:"regions,omitempty"`
	Stores  []string `json:"stores,omitempty" yaml:"stores,omitempty"`
}

// IsWholeChain reports whether the grant has no limit.
func (g Grant) IsWholeChain() bool { return len(g.Regions)+len(g.Stores) == 0 }

// CheckIDs returns an error if the grant has an id that index lacks.
func (g Grant) CheckIDs(index *Index) error {
	for _, id := range g.Regions {
		if _, found := index.Regions[id]; !found {
			return fmt.Errorf("has the unknown region %q", id)
		}
	}
	for _, id := range g.Stores {
		if _, found := index.Stores[id]; !found {
			return fmt.Errorf("has the unknown store %q", id)
		}
	}
	return nil
}
