// Package upgrade tests docs/operators/upgrading.md on real processes, starting from each released commit.
package upgrade
