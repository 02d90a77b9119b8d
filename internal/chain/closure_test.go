package chain

import (
	"testing"
)

func TestClosureListWithoutAValueIsAnError(t *testing.T) {
	for _, key := range []string{"stores", "regions"} {
		_, err := compileText(exampleFile+"closures:\n  - from: 2027-01-05\n    "+key+":\n", nil)
		expectError(t, err, "closures[0]."+key+": has no value")
	}
}
