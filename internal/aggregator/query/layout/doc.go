// Package layout holds what queries derive from one catalog: the dictionaries of ids, each store's shard and calendar,
// the dimensions, and the schemas of the sums. A Scope holds the days of one query and its Selection of stores.
//
// All queries of a chain revision share these values, so callers must not modify them. A store has a code, which
// indexes the catalog, and a store index, which is its position in its shard.
package layout
