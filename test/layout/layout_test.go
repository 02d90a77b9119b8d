// Package layout checks the import rules between the store tier, the central tier and the tools.
package layout

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const internalPrefix = "github.com/storesum/storesum/internal/"

// The gateway tier holds every type of a raw transaction, so the first rule keeps them out of central code.
func TestTiersDoNotImportEachOtherOrTools(t *testing.T) {
	sharedRule := []string{"gateway", "aggregator", "operator", "tools"}
	forbiddenByTree := map[string][]string{
		"aggregator": {"gateway", "importer", "tools"},
		"gateway":    {"aggregator", "importer", "operator", "tools"},
		"receiptid":  {"gateway", "aggregator", "importer", "operator", "tools"},
		"importer":   {"aggregator", "operator", "tools"},
		"operator":   {"gateway", "tools"},
		"cell":       sharedRule,
		"crdt":       sharedRule,
		"chain":      sharedRule,
		"wire":       sharedRule,
		"vfs":        sharedRule,
		"bundle":     sharedRule,
		"calendar":   sharedRule,
		"txlog":      sharedRule,
		"pki":        sharedRule,
		"transport":  sharedRule,
		"httpapi":    sharedRule,
	}
	for tree, forbiddenTrees := range forbiddenByTree {
		command := exec.CommandContext(t.Context(), "go", "list", "-deps", internalPrefix+tree+"/...")
		command.Stderr = os.Stderr
		output, err := command.Output()
		if err != nil {
			t.Fatalf("list the dependencies of %s: %v", tree, err)
		}
		for dependency := range strings.FieldsSeq(string(output)) {
			for _, forbidden := range forbiddenTrees {
				if strings.HasPrefix(dependency+"/", internalPrefix+forbidden+"/") {
					t.Errorf("%s depends on %s", tree, dependency)
				}
			}
		}
	}
}
