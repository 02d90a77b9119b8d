package chain

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestClosureListWithoutAValueIsAnError(t *testing.T) {
	if knownbug.ExpectFailure(t, `error = <nil>`) {
		return
	}
	for _, key := range []string{"stores", "regions"} {
		_, err := compileText(exampleFile+"closures:\n  - from: 2027-01-05\n    "+key+":\n", nil)
		expectError(t, err, "closures[0]."+key+": has no value")
	}
}
