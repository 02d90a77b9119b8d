package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	dependencyDirectories = []string{"node_modules", "uplot"}
	generatedMarker       = regexp.MustCompile(`(?m)^// Code generated .* DO NOT EDIT\.$`)
)

// readSourceFiles returns, by path, the repository's hand-written files that have one of the extensions.
func readSourceFiles(t *testing.T, extensions ...string) map[string][]byte {
	t.Helper()
	const root = "../.."
	sourceByPath := map[string][]byte{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		isExcluded := strings.HasPrefix(entry.Name(), ".") || slices.Contains(dependencyDirectories, entry.Name())
		if entry.IsDir() && isExcluded {
			return fs.SkipDir
		}
		if !slices.Contains(extensions, filepath.Ext(path)) {
			return nil
		}
		source, err := os.ReadFile(path)
		if !generatedMarker.Match(source) {
			sourceByPath[path] = source
		}
		return err
	})
	if err != nil || len(sourceByPath) == 0 {
		t.Fatalf("read %d source files: %v", len(sourceByPath), err)
	}
	return sourceByPath
}

// A header may declare variables, whose scope ends with the statement. Any other effect is easy to overlook there.
func TestIfAndSwitchHeadersOnlyDeclare(t *testing.T) {
	fileSet := token.NewFileSet()
	for path, source := range readSourceFiles(t, ".go") {
		file, err := parser.ParseFile(fileSet, path, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			var initializer ast.Stmt
			switch statement := node.(type) {
			case *ast.IfStmt:
				initializer = statement.Init
			case *ast.SwitchStmt:
				initializer = statement.Init
			case *ast.TypeSwitchStmt:
				initializer = statement.Init
			}
			assignment, isAssignment := initializer.(*ast.AssignStmt)
			if initializer != nil && (!isAssignment || assignment.Tok != token.DEFINE) {
				t.Errorf("%s: move the mutation out of the header", fileSet.Position(initializer.Pos()))
			}
		}
	}
}
