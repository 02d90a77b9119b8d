// Package cases injects named faults into real aggregator and gateway processes. docs/internals/promises.md maps each
// promise to its tests.
package cases
