// Package checker is a black-box test of storesum's promises; see docs/internals/fault-checker.md.
//
// It records what tills, analysts and the sync protocol send and receive while real processes fail, and then checks
// that history against its own model. It was written from the documentation alone. It imports only the process
// harness, the certificate loader and the generated message types, and must stay independent of the other packages.
package checker
