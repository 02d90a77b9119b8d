package measures

import (
	"strings"
	"testing"
)

func TestDefinitionsAreWellFormed(t *testing.T) {
	for id := range Count {
		definition := Definitions[id]
		if foundID, found := FindByName(definition.Name); !found || foundID != id || definition.Label == "" {
			t.Errorf("measure %d has the name %q and the label %q; expected a distinct name and a label",
				id, definition.Name, definition.Label)
		}
		// Clients and plain exports derive the unit from the name.
		if strings.HasSuffix(definition.Name, "_cents") != (definition.Unit == UnitMoney) ||
			strings.HasSuffix(definition.Name, "_bp") != (definition.Unit == UnitRate) {
			t.Errorf("the suffix of %s does not match its unit %q", definition.Name, definition.Unit)
		}
		if (definition.Source == SourceNone) != (definition.Grain == GrainNone) ||
			(definition.Kind == KindCellSum) == (definition.Bounds == BoundsExact) {
			t.Errorf("the source, grain and bound rule of %s do not match its kind %d", definition.Name, definition.Kind)
		}
		operands := definition.Operands
		isDerived := definition.Kind == KindDifference || definition.Kind == KindRatio
		if isDerived && (len(operands) != 2 || max(operands[0], operands[1]) >= id) || !isDerived && operands != nil {
			t.Errorf("%s has the operands %v, which its kind %d does not allow", definition.Name, operands, definition.Kind)
		}
	}
}
