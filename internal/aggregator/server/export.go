package server

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/queryflags"
)

// answerExport sends the readable layout.
func (h *handler) answerExport(e *exchange) (outcome string, err error) {
	// URL.Query would drop a malformed parameter, and with it a filter.
	parameters, err := url.ParseQuery(e.request.URL.RawQuery)
	if err != nil {
		return "", httpapi.NewInvalidError("invalid URL: %v", err)
	}
	format, err := export.FindReadableFormat(cmp.Or(parameters.Get("format"), export.CSV.Name))
	if err != nil {
		return "", httpapi.NewInvalidError("%v", err)
	}
	controlGroups := parameters["control"]
	parameters.Del("format")
	parameters.Del("control")
	request, err := e.readExportQuery(parameters)
	if err != nil {
		return "", err
	}
	request.CoverageDetails = true
	e.getCaller().record.Format = format.Name
	if controlGroups != nil {
		return h.answerLift(e, format, request, controlGroups)
	}
	export.RequestFoldedRows(request)
	result, err := h.executeQuery(e, request)
	if err != nil {
		return "", err
	}
	name := "storesum_" + cmp.Or(strings.Join(request.GroupBy, "-"), "total")
	return result.Status, e.writeFile(name, format, result, func(writer io.Writer) error {
		return format.WriteReadable(writer, request, result, e.getCaller().GetScope().Catalog, h.getChainDate(e))
	})
}

// answerLift sends the lift of the stores of request. The sides share no store, so they need no common snapshot.
func (h *handler) answerLift(
	e *exchange, format export.Format, request *model.Query, controlGroups []string,
) (outcome string, err error) {
	if len(controlGroups) > 1 {
		return "", httpapi.NewInvalidError("control is given %d times; it takes one store group", len(controlGroups))
	}
	lift, err := export.NewLift(*request, controlGroups[0])
	if err != nil {
		return "", err
	}
	for index := range lift.Queries {
		lift.Results[index], err = h.executeQuery(e, &lift.Queries[index])
		e.getCaller().record.Queries = lift.Queries[:index+1]
		if err != nil {
			return "", err
		}
	}
	if err := lift.Check(); err != nil {
		return "", err
	}
	summary := lift.GetSummary()
	return summary.Status, e.writeFile("storesum_lift", format, summary, func(writer io.Writer) error {
		return format.WriteLift(writer, lift, e.getCaller().GetScope().Catalog, h.getChainDate(e))
	})
}

// getChainDate returns the business date of the chain's median store.
func (h *handler) getChainDate(e *exchange) cell.Day {
	return e.getCaller().GetScope().Catalog.GetToday(h.Clock.GetTime(), func(*chain.Store) bool { return true })
}

// readExportQuery returns the query in the body of a POST, or in the parameters of a GET.
func (e *exchange) readExportQuery(parameters url.Values) (*model.Query, error) {
	if e.request.Method != http.MethodPost {
		e.getCaller().record.RequestBytes = len(e.request.URL.RawQuery)
		return queryflags.ParseParameters(parameters)
	}
	if len(parameters) > 0 {
		return nil, httpapi.NewInvalidError("a POST takes only the parameters format and control; put the query in the body")
	}
	request := &model.Query{}
	return request, e.decodeBody(request)
}

// writeFile sends an export as bulk work. The file's name has the range and the status after namePrefix.
func (e *exchange) writeFile(
	namePrefix string, format export.Format, result *model.Result, encode func(io.Writer) error,
) error {
	resultBytes := scan.EstimateResultBytes(result)
	e.reservation.AddBytes(resultBytes + min(maxExportStateBytes, streamStateBytes+16*resultBytes))
	class, err := e.admitEncoding(resultBytes, true)
	if err != nil {
		return err
	}
	fileName := fmt.Sprintf("%s_%s_%s_%s.%s", namePrefix, result.From, result.To, result.Status, format.Name)
	return e.writeReply(reply{
		mediaType: format.MediaType, class: class, timing: result.Timing, encode: encode,
		// Without chunks, a closed connection is the normal end of a reply, and only CSV has no end marker of its own.
		needsLength: format.Name == export.CSV.Name && !e.request.ProtoAtLeast(1, 1),
		header: http.Header{
			"Content-Disposition": {`attachment; filename="` + fileName + `"`},
			"Cache-Control":       {"no-store"},
			client.StatusHeader:   {result.Status},
		},
	})
}
