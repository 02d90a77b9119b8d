// Package storetest is what the randomized tests of a store share: tills that generate transactions, an oracle of their
// effects, a central tier with the reference join, the checks of a version, and a runner of seeds. A check fails by a
// panic, which CatchFailure returns as an error.
package storetest
