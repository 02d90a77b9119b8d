package chainfile

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestGatewaySuccessorKeepsRevocationsAndProductCodes(t *testing.T) {
	original := mustCompile(t, exampleFile, nil)
	lost, next := original.Clone(), original.Clone()
	lost.Revision, lost.RevokedSerials = 2, []string{"a1"}
	lost.Regions = append(lost.Regions, chain.Named{ID: "islands"})
	lost.Placement.Number++
	next.Revision, next.RevokedSerials = 3, []string{"b2"}
	successor, err := lost.ForStore(0).BuildGatewaySuccessor(next.ForStore(0))
	if err != nil || !slices.Equal(successor.RevokedSerials, []string{"b2", "a1"}) {
		t.Errorf("the revoked serials are %v, and the error is %v", successor.RevokedSerials, err)
	}
	moved := mustCompile(t, editExample("milk, department: dairy", "milk, department: bakery"), original)
	_, err = moved.ForStore(0).BuildGatewaySuccessor(next.ForStore(0))
	expectError(t, err, "lost its id")
}
