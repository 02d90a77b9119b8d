package layout

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	relativeLinkPattern      = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]+))?\)`)
	headingPattern           = regexp.MustCompile(`(?m)^#+ (.+)$`)
	anchorPunctuationPattern = regexp.MustCompile(`[^\w -]`)
	testReferencePattern     = regexp.MustCompile("`((?:\\w+\\.)?(?:Test|Fuzz|Benchmark)[A-Z]\\w*)`")
	testDeclarationPattern   = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
	runbookAnnotationPattern = regexp.MustCompile(`runbook: docs/operators/runbook\.md#(\S+)`)
)

// listAnchors returns the URL fragments that GitHub derives from the headings of markdown.
func listAnchors(markdown []byte) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(string(markdown), -1) {
		heading := anchorPunctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(heading, " ", "-"))
	}
	return anchors
}

func TestMarkdownLinksResolve(t *testing.T) {
	markdownByPath := readSourceFiles(t, ".md")
	for path, markdown := range markdownByPath {
		for _, match := range relativeLinkPattern.FindAllStringSubmatch(string(markdown), -1) {
			relativePath, anchor := match[1], match[2]
			targetPath := path
			if relativePath != "" {
				targetPath = filepath.Join(filepath.Dir(path), relativePath)
			}
			if _, err := os.Stat(targetPath); err != nil {
				t.Errorf("%s has a broken link: %v", path, err)
			} else if anchor != "" && !slices.Contains(listAnchors(markdownByPath[targetPath]), anchor) {
				t.Errorf("%s links to anchor %q, which is no heading of %s", path, anchor, targetPath)
			}
		}
	}
}

// The journal is exempt, because it also describes tests that were replaced.
func TestDocumentedTestsExist(t *testing.T) {
	isDeclared := map[string]bool{}
	for path, source := range readSourceFiles(t, ".go") {
		packageName := filepath.Base(filepath.Dir(path))
		for _, match := range testDeclarationPattern.FindAllStringSubmatch(string(source), -1) {
			isDeclared[match[1]] = true
			isDeclared[packageName+"."+match[1]] = true
		}
	}
	for path, markdown := range readSourceFiles(t, ".md") {
		if strings.Contains(path, "/journal/") {
			continue
		}
		for _, match := range testReferencePattern.FindAllStringSubmatch(string(markdown), -1) {
			if !isDeclared[match[1]] {
				t.Errorf("%s names %s, which is not declared", path, match[1])
			}
		}
	}
}

// A link to a directory, such as the formats, lists its pages too.
func TestManualIndexListsEveryPage(t *testing.T) {
	const manualDirectory, indexPath = "../../docs/", "../../docs/README.md"
	markdownByPath := readSourceFiles(t, ".md")
	isListed := map[string]bool{indexPath: true}
	for _, match := range relativeLinkPattern.FindAllStringSubmatch(string(markdownByPath[indexPath]), -1) {
		isListed[filepath.Join(manualDirectory, match[1])] = true
	}
	for path := range markdownByPath {
		if strings.HasPrefix(path, manualDirectory) && !isListed[path] && !isListed[filepath.Dir(path)] {
			t.Errorf("%s has no link to %s", indexPath, path)
		}
	}
}

func TestEveryAlertLeadsToARunbookEntry(t *testing.T) {
	sourceByPath := readSourceFiles(t, ".md", ".yml")
	sectionByAnchor := map[string]string{}
	for section := range strings.SplitSeq(string(sourceByPath["../../docs/operators/runbook.md"]), "\n## ") {
		sectionByAnchor[listAnchors([]byte("## " + section))[0]] = section
	}
	rules := strings.Split(string(sourceByPath["../../deploy/alerts.yml"]), "- alert: ")[1:]
	if len(rules) == 0 {
		t.Fatal("deploy/alerts.yml has no alert")
	}
	for _, rule := range rules {
		name, _, _ := strings.Cut(rule, "\n")
		match := runbookAnnotationPattern.FindStringSubmatch(rule)
		if match == nil || !strings.Contains(sectionByAnchor[match[1]], "`"+name+"`") {
			t.Errorf("alert %s needs an annotation \"runbook: docs/operators/runbook.md#SECTION\", "+
				"and that section must name it", name)
		}
	}
}
