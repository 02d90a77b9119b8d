package layout

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

var (
	expectedFailurePattern = regexp.MustCompile(`(?m)^\t+if knownbug\.ExpectFailure\(`)
	tableRowPattern        = regexp.MustCompile(`(?m)^\|.*$`)
)

// findMarkedTests returns the set of tests that call knownbug.ExpectFailure, each as "package.TestName".
func findMarkedTests(t *testing.T) map[string]bool {
	t.Helper()
	isMarked := map[string]bool{}
	for path, source := range readSourceFiles(t, ".go") {
		for _, mark := range expectedFailurePattern.FindAllIndex(source, -1) {
			declarations := testDeclarationPattern.FindAllSubmatch(source[:mark[0]], -1)
			if len(declarations) == 0 {
				t.Fatalf("%s calls knownbug.ExpectFailure outside a test function", path)
			}
			testName := string(declarations[len(declarations)-1][1])
			isMarked[filepath.Base(filepath.Dir(path))+"."+testName] = true
		}
	}
	return isMarked
}

func TestKnownIssuesListExactlyTheMarkedTests(t *testing.T) {
	markdown, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	isMarked, isListed := findMarkedTests(t), map[string]bool{}
	for _, row := range tableRowPattern.FindAllString(string(markdown), -1) {
		for _, match := range testReferencePattern.FindAllStringSubmatch(row, -1) {
			isListed[match[1]] = true
			if !isMarked[match[1]] {
				t.Errorf("known-issues.md lists %s, which does not call knownbug.ExpectFailure", match[1])
			}
		}
	}
	for testName := range isMarked {
		if !isListed[testName] {
			t.Errorf("%s calls knownbug.ExpectFailure, and has no row in known-issues.md", testName)
		}
	}
}
