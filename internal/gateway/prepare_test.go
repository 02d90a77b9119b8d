package gateway

import (
	"reflect"
	"testing"

	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/pos"
)

func TestPreparedHashesEqualThoseOfTheEngine(t *testing.T) {
	key, ids := []byte("key"), []string{"ada", "Ada", "STORED", " 007 ", "1.2E+15"}
	hasher := newShopperHasher(key, nil)
	hasher.startHashes = map[basket.Shopper]bool{hasher.hashShopper("STORED"): true}
	lines := make([]pos.Line, minPreparedLineCount)
	for index := range lines {
		lines[index].ShopperID = ids[index%len(ids)]
	}
	prepared := (&preparer{key: key}).prepareLines(lines)
	for index, line := range lines {
		actual, expected := line.Transaction, hasher.hashTransaction(line.Transaction)
		hasher.replaceShopperID(&actual, prepared[index].hashes)
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("shopper id %q gives %+v, expected %+v", line.ShopperID, actual, expected)
		}
	}
}
