package audit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/storesum/storesum/client/model"
)

func TestLargeRequestsDisplaceNoLine(t *testing.T) {
	const requestBytes, requestCount = 60_000, 400
	for name, textBytes := range map[string]int{"padded": 1, "long": requestBytes} {
		log := NewLog(t.TempDir(), nil)
		for index := range requestCount {
			record := buildRecord("ann", 0, model.Query{Range: fmt.Sprint(index, strings.Repeat("x", textBytes))})
			record.RequestBytes = requestBytes
			log.Append(record)
		}
		log.Append(buildRecord("bob", 0, model.Query{Range: "today"}))
		lines := flushAndReadLines(t, log)
		if len(lines) != requestCount+1 {
			t.Fatalf("%s: the log has %d lines, expected %d", name, len(lines), requestCount+1)
		}
		if last := lines[requestCount]; last.Token != "bob" || last.Queries == nil {
			t.Errorf("%s: the last line has token %s and queries %s", name, last.Token, last.Queries)
		}
	}
}
