package checker

import "testing"

func TestNoRevisionMayHaveTwoContents(t *testing.T) {
	for revision, expectedCount := range map[uint64]int{17: 1, 18: 1} {
		log := &revisionLog{Contents: []revisionContent{{Revision: revision, Digest: 1}}, Edits: []ackedEdit{{Revision: 17}}}
		log.Contents = append(log.Contents, revisionContent{Revision: revision, Digest: 2})
		report := NewReport()
		log.checkRevisions(report)
		if count := report.violationCounts[checkCatalog]; count != expectedCount {
			t.Errorf("revision %d: %d violations, expected %d", revision, count, expectedCount)
		}
	}
}
