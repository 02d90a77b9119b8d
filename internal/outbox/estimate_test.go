package outbox

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/lane"
)

func TestEntryWithoutAConfirmationGivesItsArrivalAsAnEstimate(t *testing.T) {
	actual := newFixture(t, 0).listConfirmations([]Entry{{Writer: 7, Time: 1_800_000_000}}, "1")
	if expected := []lane.Confirmation{{Time: 1_800_000_000, IsEstimate: true}}; !slices.Equal(actual, expected) {
		t.Errorf("the confirmations are %+v, expected %+v", actual, expected)
	}
}
