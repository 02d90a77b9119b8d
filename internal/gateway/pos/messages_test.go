package pos

import (
	"fmt"
	"strings"
	"testing"
)

// A till can put a shopper id into any field, and the gateway saves the message.
func TestNoErrorQuotesAValue(t *testing.T) {
	const secret = "ann@example.com"
	for _, field := range []string{"id", "type", "time", "original_id", "shopper", "currency", "lines"} {
		for _, value := range []string{secret, strings.Repeat(secret, 100)} {
			fields := map[string]string{
				"id": `"1"`, "type": `"sale"`, "time": `"2027-01-07T10:00:00Z"`,
				"lines": `[{"category":"a","units":1,"amount_cents":1}]`,
				field:   `"` + value + `"`,
			}
			line := `{"other":0`
			for name, text := range fields {
				line += fmt.Sprintf(",%q:%s", name, text)
			}
			if _, err := Parse([]byte(line + "}")); err != nil && strings.Contains(err.Error(), secret) {
				t.Errorf("the error for %s is %v", field, err)
			}
		}
	}
}
