// Package store is the randomized model of one store with lanes. A real gateway, its mirror, a till's outbox, relays
// and a watcher run in virtual time against the reference join, and the tills' journal is the oracle. Each seed enables
// a random subset of all inputs and faults. journal/decisions/store-model.md has the properties and their limits.
//
//	go test ./test/store -run RandomHistories -first-seed 1000 -seed-count 2000 -timeout 1h -v
//	go test ./test/store -run RandomHistories -first-seed 1234 -seed-count 1 -shrink
//
// -shrink prints a minimal history as JSON. Saved in testdata, it is a regression test.
package store
