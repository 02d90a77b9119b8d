package chain

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// An older output directory can give one code to the rest of another department.
func TestProductDigestsTellFoldedProductsApart(t *testing.T) {
	if knownbug.ExpectFailure(t, `equal digests for different members`) {
		return
	}
	original := mustCompile(t, exampleFile, nil)
	a := mustCompile(t, editExample("milk, department: dairy", "milk, department: bakery"), original)
	b := mustCompile(t, editExample("eggs, department: dairy", "eggs, department: bakery"), original)
	hasSameMembers := func(x, y Product) bool { return slices.Equal(x.Members, y.Members) }
	if slices.Equal(a.ListProductDigests(), b.ListProductDigests()) &&
		!slices.EqualFunc(a.Products, b.Products, hasSameMembers) {
		t.Error("two catalogs have equal digests for different members")
	}
}
