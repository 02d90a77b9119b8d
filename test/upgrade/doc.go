// Package upgrade tests docs/upgrading.md on real processes, starting from each released commit.
package upgrade
