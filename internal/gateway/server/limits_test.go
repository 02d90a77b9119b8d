package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/gateway/pos"
)

func TestTransactionIsAcceptedAtEachLimitAndRejectedPastIt(t *testing.T) {
	const item = `{"category":"milk","units":1,"amount_cents":1}`
	formatReturn := func(fields string) string {
		return `{"type":"return","time":"2027-01-07T15:00:00-06:00",` + fields + "}"
	}
	formatText := func(format string) func(int) string {
		return func(size int) string { return formatReturn(fmt.Sprintf(format, strings.Repeat("x", size))) }
	}
	for _, test := range []struct {
		name       string
		limit      int
		formatLine func(size int) string
	}{
		{"id", pos.MaxIDBytes, formatText(`"id":%q,"lines":[` + item + "]")},
		{"original_id", pos.MaxIDBytes, formatText(`"id":"a","original_id":%q,"lines":[` + item + "]")},
		{"shopper", pos.MaxShopperBytes, formatText(`"id":"a","shopper":%q,"lines":[` + item + "]")},
		{"category", pos.MaxCategoryBytes, formatText(`"id":"a","lines":[{"category":%q,"units":1,"amount_cents":1}]`)},
		{"lines", pos.MaxItemCount, func(count int) string {
			return formatReturn(`"id":"a","lines":[` + strings.Repeat(item+",", count-1) + item + "]")
		}},
		{"amount_cents", pos.MaxItemMagnitude, func(amount int) string {
			return formatReturn(fmt.Sprintf(`"id":"a","lines":[{"category":"milk","units":1,"amount_cents":%d}]`, amount))
		}},
		{"line bytes", pos.MaxLineBytes, func(size int) string {
			line := formatReturn(`"id":"a","lines":[` + item + "]")
			return "{" + strings.Repeat(" ", size-len(line)) + line[1:]
		}},
	} {
		s := newTestServer(t)
		for excess, expected := range map[int]string{0: `"accepted":1`, 1: `"code":"invalid"`} {
			_, reply := s.call("pos", transactionsPattern, strings.NewReader(test.formatLine(test.limit+excess)))
			if !strings.Contains(reply, expected) {
				t.Errorf("%s of %d gave %.200s", test.name, test.limit+excess, reply)
			}
		}
	}
}

func TestEachBodyIsReadAtItsLimitAndRefusedPastIt(t *testing.T) {
	s := newTestServer(t)
	for _, pattern := range s.listPatterns() {
		if !strings.HasPrefix(pattern, "POST ") || pattern == "POST /v1/settle" {
			continue
		}
		limit := maxCommandBytes
		if pattern == transactionsPattern {
			limit = MaxBatchBytes
		}
		for excess, isTooLarge := range []bool{false, true} {
			status, _ := s.call("admin", pattern, strings.NewReader("{}"+strings.Repeat(" ", limit+excess-2)))
			if status >= 500 || (status == http.StatusRequestEntityTooLarge) != isTooLarge {
				t.Errorf("%s with %d bytes has status %d", pattern, limit+excess, status)
			}
		}
	}
}
