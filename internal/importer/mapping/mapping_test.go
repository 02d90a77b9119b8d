package mapping

import (
	"strings"
	"testing"
)

func TestDerivedFieldsAreNoKeys(t *testing.T) {
	for key, text := range map[string]string{
		"location":   "location: {}",
		"conditions": "rules: [{type: tip, conditions: [{}]}]",
		"rowtype":    "rules: [{type: tip, rowtype: {}}]",
	} {
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("Parse(%q) returned %v, expected an error that names %s", text, err, key)
		}
	}
}
