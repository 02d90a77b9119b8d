package register

import (
	"slices"

	"github.com/storesum/storesum/internal/chain/signed"
)

func isFork(installed, other *signed.Snapshot) bool {
	return installed != nil && !installed.Contains(other.HeadHash()) && !other.Contains(installed.HeadHash())
}

func (c Content) hasRecordedFork(snapshot *signed.Snapshot) bool {
	return isFork(c.Snapshot, snapshot) &&
		slices.ContainsFunc(c.Forks, func(fork *signed.Snapshot) bool { return fork.Includes(snapshot) })
}

func dropMergedForks(forks []*signed.Snapshot, value *Value) []*signed.Snapshot {
	return slices.DeleteFunc(slices.Clone(forks), func(fork *signed.Snapshot) bool {
		return value.Snapshot.Contains(fork.HeadHash())
	})
}

// recordFork joins snapshot with the recorded fork of its branch. Its revocations apply even if the disk fails.
func (r *Register) recordFork(snapshot *signed.Snapshot) error {
	if r.content.hasRecordedFork(snapshot) {
		return nil
	}
	var forks []*signed.Snapshot
	for _, fork := range r.content.Forks {
		if joined, err := signed.Join(fork, snapshot); err == nil {
			snapshot = joined
		} else {
			forks = append(forks, fork)
		}
	}
	forks = append(forks, snapshot)
	_ = r.logError("a holder of the catalog has another branch", signed.ErrFork, "header", snapshot.HeadHash())
	_ = r.logError("cannot save the catalog's forks", r.writeFile(forksFile, listUpdates(forks)))
	return r.setContent(Content{r.content.Value, forks})
}
