package receipt

// A rejected record can be a refund, which would revise the day of its sale. What is readable of its links only adds
// days to a gap.

import (
	"bytes"
	"encoding/json"
	"regexp"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/importer/mapping"
)

var (
	jsonIDPattern   = regexp.MustCompile(`"id"\s*:`)
	jsonTypePattern = regexp.MustCompile(`"type"\s*:\s*"(sale|return|void)"`)
	// jsonOriginalPattern captures the value if it is a whole string, or null.
	jsonOriginalPattern = regexp.MustCompile(`"original_id"\s*(?::\s*("(?:[^"\\]|\\.)*"|null)\s*(?:[,}]|$))?`)
	// jsonRestartPattern matches an object that starts where no value can, as after a torn write.
	jsonRestartPattern = regexp.MustCompile(`[^\[,:\s]\s*\{`)
)

// MalformedMark starts a line of a journal that a reader must reject alone.
const MalformedMark = "?"

// UnknownLink stands for a record whose type is unreadable.
var UnknownLink = TillLine{Kind: mapping.KindVoid}

// AddLink notes what line voids or returns.
func (e *Entry) AddLink(line TillLine) {
	isVoid := line.Kind == mapping.KindVoid
	if line.OriginalID != "" {
		e.OriginalIDs = append(e.OriginalIDs, line.OriginalID)
	}
	e.CanBeVoid = e.CanBeVoid || isVoid
	e.LacksOriginal = e.LacksOriginal || line.OriginalID == "" && (isVoid || line.HasUnreadableLink)
}

// estimateJSONLinks returns the links of a rejected line, which can be the remains of several transactions.
func estimateJSONLinks(text []byte) (links []TillLine) {
	if !bytes.ContainsAny(text, "{}\"\x00") {
		return nil
	}
	types, kind, refundCount := jsonTypePattern.FindAllSubmatch(text, -1), mapping.KindReturn, 0
	isWhole := json.Valid(text)
	hasAllTypes := len(types) > 0 && (isWhole ||
		len(types) >= max(len(jsonIDPattern.FindAll(text, -1)), 1+len(jsonRestartPattern.FindAll(text, -1))))
	for _, match := range types {
		if name := string(match[1]); name != client.TypeSale {
			kind, refundCount = max(kind, TransactionKinds[name]), refundCount+1
		}
	}
	if !hasAllTypes || refundCount == 0 {
		kind = mapping.KindVoid
	}
	for _, match := range jsonOriginalPattern.FindAllSubmatch(text, -1) {
		link := TillLine{Kind: kind}
		link.HasUnreadableLink = json.Unmarshal(match[1], &link.OriginalID) != nil
		if link.OriginalID != "" || link.HasUnreadableLink {
			links = append(links, link)
		}
	}
	// A whole return can have no original.
	if len(links) < refundCount && (!isWhole || kind == mapping.KindVoid) || !isWhole && !hasAllTypes {
		links = append(links, TillLine{Kind: kind, HasUnreadableLink: true})
	}
	return links
}
