// Package recovery is a property test of the gateway's recovery from a lost, old or damaged disk. It runs seeded
// histories on the real engine and sync protocol, with an in-memory disk and a manual clock, and compares each version
// that reaches the central tier with an independent oracle. It uses only the gateway's exported interface.
//
//	go test ./test/recovery -run Histories -first-seed 1000 -seed-count 10000 -timeout 1h -v
//	go test ./test/recovery -run Histories -first-seed 1234 -seed-count 1 -shrink
package recovery
