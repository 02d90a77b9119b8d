package inspect

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestStatusNamesBothEndsOfAStalledTransfer(t *testing.T) {
	report := StatusReport{Aggregators: []NodeStatus{{Status: json.RawMessage(`{"node": "a", "ready": true, "peers": [
		{"id": "b", "responsive": true}, {"id": "c", "responsive": true, "transfer_stalled": true}]}`)}}}
	var output strings.Builder
	unhealthyCount := report.WriteTable(&output)
	if unhealthyCount != 1 || !strings.Contains(output.String(), "a: its bulk data does not reach c,") {
		t.Errorf("unhealthy_count=%d, expected 1 and a warning in:\n%s", unhealthyCount, output.String())
	}
}
