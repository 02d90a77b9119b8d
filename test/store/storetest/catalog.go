package storetest

import (
	"sync"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

var GetCatalog = sync.OnceValue(func() *chain.Catalog {
	catalog := RequireValue(chainfile.Compile(&chainfile.File{
		Regions:     []chain.Named{{ID: "north"}},
		Stores:      []chainfile.FileStore{{ID: "S1", Region: "north", TimeZone: "UTC"}},
		Departments: []chain.Named{{ID: "dairy"}, {ID: "bakery"}},
		Categories: []chainfile.FileCategory{
			{ID: "milk", Department: "dairy"}, {ID: "butter", Department: "dairy"}, {ID: "bread", Department: "bakery"},
		},
		Aggregators: []chainfile.FileAggregator{{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}},

		CorrectionWindowDays: WindowDays,
	}, nil))
	catalog.ChainID = "test"
	return catalog.ForStore(0)
})
