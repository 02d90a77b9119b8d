package server

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/changes"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

// serveChanges answers one page of the change feed.
func (h *handler) serveChanges(e *exchange) error {
	cursor, pageBytes, err := e.readChangesParameters()
	if err != nil {
		return err
	}
	c := e.getCaller()
	page, err := h.Changes.ReadPage(e.request.Context(), e.reservation, c.GetScope(), cursor, pageBytes)
	if err != nil {
		return err
	}
	// A node learns of a revocation or a narrower scope no later than in its round of probes.
	if revision := c.GetScope().Catalog.Revision; revision != page.Revision || revision != h.Node.GetCatalog().Revision {
		return refusal.New(refusal.Unavailable, "chain revision %d was replaced during the request; retry", revision)
	}
	c.record.RowCount = page.RowCount
	content := reply{mediaType: model.ChangesMediaType, class: budget.Bulk}
	content.header = http.Header{"Cache-Control": {"no-store"}}
	content.encode = func(writer io.Writer) (err error) {
		for index := 0; index < len(page.Parts) && err == nil; index++ {
			_, err = writer.Write(page.Parts[index])
		}
		return err
	}
	if strings.Contains(e.request.Header.Get("Accept"), model.ChangesMediaType) {
		content.needsLength = true
		return e.writeReply(content)
	}
	const decodedRowBytes = 64
	if err := e.reservation.ReserveStreamBytes(decodedRowBytes * page.RowCount); err != nil {
		return err
	}
	content.mediaType, content.encode = jsonMediaType, func(writer io.Writer) error {
		decoded, err := model.DecodeChanges(slices.Concat(page.Parts...))
		if err != nil {
			return err
		}
		return json.MarshalWrite(writer, decoded, jsonv1.DefaultOptionsV1())
	}
	return e.writeReply(content)
}

// readChangesParameters reads the URL's parameters, and those of a POST's form.
func (e *exchange) readChangesParameters() (cursor string, pageBytes int, err error) {
	const copyCount = 3
	body, err := e.readBody(changes.MaxCursorBytes, copyCount)
	if err != nil {
		return "", 0, err
	}
	parameters, err := url.ParseQuery(e.request.URL.RawQuery + "&" + string(body))
	if err != nil {
		return "", 0, httpapi.NewInvalidError("the parameters are malformed: %.100v", err)
	}
	for name, values := range parameters {
		switch {
		case len(values) > 1:
			return "", 0, httpapi.NewInvalidError("parameter %.40q is repeated", name)
		case name == "cursor":
			cursor = values[0]
		case name != "page_bytes":
			return "", 0, httpapi.NewInvalidError("parameter %.40q is unknown; use cursor and page_bytes", name)
		default:
			pageBytes, err = strconv.Atoi(values[0])
			if err != nil || pageBytes < 1 {
				return "", 0, httpapi.NewInvalidError("page_bytes is %.40q; expected a positive integer", values[0])
			}
		}
	}
	return cursor, pageBytes, nil
}
