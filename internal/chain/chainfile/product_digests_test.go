package chainfile

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

// An older output directory can give one code to the rest of another department.
func TestProductDigestsTellFoldedProductsApart(t *testing.T) {
	original := mustCompile(t, exampleFile, nil)
	a := mustCompile(t, editExample("milk, department: dairy", "milk, department: bakery"), original)
	b := mustCompile(t, editExample("eggs, department: dairy", "eggs, department: bakery"), original)
	hasSameMembers := func(x, y chain.Product) bool { return slices.Equal(x.Members, y.Members) }
	if slices.Equal(a.ListProductDigests(), b.ListProductDigests()) &&
		!slices.EqualFunc(a.Products, b.Products, hasSameMembers) {
		t.Error("two catalogs have equal digests for different members")
	}
}

func TestLaterRevisionExtendsTheProductDigests(t *testing.T) {
	catalog := mustCompile(t, exampleFile, nil)
	moved := editExample("milk, department: dairy", "milk, department: bakery")
	for _, text := range []string{editExample("milk, department", "kefir, department"), exampleFile, moved} {
		digests := catalog.ListProductDigests()
		catalog = mustCompile(t, text, catalog)
		if !slices.Equal(catalog.ListProductDigests()[:len(digests)], digests) {
			t.Errorf("revision %d changes the digest of earlier products", catalog.Revision)
		}
	}
}
