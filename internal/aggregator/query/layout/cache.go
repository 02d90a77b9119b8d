package layout

import "github.com/storesum/storesum/internal/memo"

// Cache holds immutable parts of plans, which depend only on the catalog and on their key.
type Cache[T any] = memo.Cache[T]
