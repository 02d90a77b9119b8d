package server

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

const maxCommandBytes = 1 << 20

// decodeOptionalJSON leaves value unchanged if the request has no body.
func decodeOptionalJSON(writer http.ResponseWriter, request *http.Request, value any) error {
	body := bufio.NewReader(request.Body)
	if _, err := body.Peek(1); errors.Is(err, io.EOF) {
		return nil
	}
	request.Body = io.NopCloser(body)
	return httpapi.DecodeJSON(writer, request, maxCommandBytes, value)
}

func buildVersionReply(version uint64, err error) (any, error) {
	return map[string]uint64{"version": version}, err
}

func (s *server) postSettle(_ http.ResponseWriter, request *http.Request) (any, error) {
	isForced := s.isLocal(request)
	if !isForced && hasLocalOrigin(request) { // A local program would take a remote settle for a forced release.
		return nil, refusal.New(refusal.Forbidden, "a settle from the store's machine needs the admin.token in %s; "+
			"through a proxy, send a Forwarded header to close only the ended days", s.LocalTokenDirectory)
	}
	defer s.Reconnect()
	if !isForced {
		return buildVersionReply(s.Gateway.SettleRemotely())
	}
	return buildVersionReply(s.Gateway.Settle())
}

func (s *server) postClose(writer http.ResponseWriter, request *http.Request) (any, error) {
	day, err := cell.ParseDay(request.PathValue("date"))
	if err != nil {
		return nil, httpapi.NewInvalidError("date: %v", err)
	}
	var totals gateway.ControlTotals
	if err := decodeOptionalJSON(writer, request, &totals); err != nil {
		return nil, err
	}
	sent := map[cell.Day]gateway.ControlTotals{day: totals}
	results, err := s.closeDays(request.Context(), sent, s.buildCloseOptions(request))
	return results[day], err
}

func (s *server) buildCloseOptions(request *http.Request) gateway.CloseOptions {
	isAdmin := strings.TrimSuffix(httpapi.GetBearerToken(request), s.LocalSuffix) == s.AdminToken
	return gateway.CloseOptions{IsCallerLocal: s.isLocal(request), ForcesRun: isAdmin}
}

func (s *server) postCloses(writer http.ResponseWriter, request *http.Request) (any, error) {
	var body struct {
		Days     map[cell.Day]gateway.ControlTotals `json:"days"`
		Asserted []cell.Day                         `json:"asserted"`
	}
	if err := httpapi.DecodeJSON(writer, request, maxCommandBytes, &body); err != nil {
		return nil, err
	}
	if len(body.Days) == 0 {
		return nil, httpapi.NewInvalidError("days is empty; map each date to its control totals, or to {}")
	}
	options := s.buildCloseOptions(request)
	options.AssertedDays = body.Asserted
	results, err := s.closeDays(request.Context(), body.Days, options)
	return map[string]any{"days": results}, err
}

func buildClockRoute(apply func(time.Time) (uint64, error)) route {
	return func(writer http.ResponseWriter, request *http.Request) (any, error) {
		var body struct {
			Time string `json:"time"`
		}
		if err := httpapi.DecodeJSON(writer, request, maxCommandBytes, &body); err != nil {
			return nil, err
		}
		instant, err := pos.ParseTime(body.Time)
		if err != nil {
			return nil, httpapi.NewInvalidError("%v", err)
		}
		return buildVersionReply(apply(instant))
	}
}

func (s *server) getStatus(_ http.ResponseWriter, request *http.Request) (any, error) {
	reply := struct {
		SyncStatus
		gateway.Status
		// QuarantinedCount hides the field of Status, which rises with each late sale, from a remote caller.
		QuarantinedCount *int64 `json:"quarantined_count,omitempty"`
		// LocalTokenDirectory lets a command that can read the gateway's files become local.
		LocalTokenDirectory string `json:"local_token_directory,omitempty"`
	}{SyncStatus: s.GetSyncStatus(), Status: s.Gateway.GetStatus()}
	if s.isLocal(request) {
		reply.QuarantinedCount = &reply.Status.QuarantinedCount
		return reply, nil
	}
	reply.Lanes = nil
	if s.lacksLocalSuffix(request) {
		reply.LocalTokenDirectory = s.LocalTokenDirectory
	}
	return reply, nil
}

// getTotals omits the recorded and withheld totals for a remote caller, because two replies can differ by one basket.
func (s *server) getTotals(_ http.ResponseWriter, request *http.Request) (any, error) {
	// A local program may expect them, and Go decodes an absent field as 0. Only this release's client names itself.
	if s.lacksLocalSuffix(request) && hasDefaultUserAgent(request) {
		return nil, refusal.New(refusal.Forbidden, "the recorded and withheld totals need the admin.token in %s; for only "+
			"the released ones, upgrade the storesum command or Go client, or set a User-Agent", s.LocalTokenDirectory)
	}
	totals, err := s.Gateway.GetTotals()
	reply := map[string]any{
		"version": totals.Version, "released": totals.Released, "all_released": totals.Recorded == totals.Released,
	}
	if s.isLocal(request) {
		reply["recorded"], reply["withheld"] = totals.Recorded, totals.Withheld
	} else if s.lacksLocalSuffix(request) {
		reply["local_token_directory"] = s.LocalTokenDirectory
	}
	return reply, cmp.Or(err, s.checkCellReader(request))
}

// hasDefaultUserAgent is true for the commands and the Go client of 0.5.0 and earlier.
func hasDefaultUserAgent(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "Go-http-client/")
}

// checkImporter refuses the listing of the current day with which an import of 0.5.0 starts, before it has changed
// anything. Its batches would not say that their ids are derived, and look like those of a till.
func (s *server) checkImporter(request *http.Request, dates []cell.Day) error {
	if !hasDefaultUserAgent(request) || len(dates) != 1 {
		return nil
	}
	// The day can have ended since the importer read the status.
	now, calendar := s.Gateway.GetStatus().Time, s.Gateway.GetCatalog().Stores[0].Calendar
	today, _ := calendar.GetSlot(now)
	if earliest, _ := calendar.GetSlot(now.Add(-time.Minute)); dates[0] < earliest || dates[0] > today {
		return nil
	}
	return newOldImporterRefusal()
}

func newOldImporterRefusal() error {
	return refusal.New(refusal.Conflict, "an importer of 0.5.0 or earlier does not mark the ids that it derives; "+
		"upgrade the storesum command or Go client, or set a User-Agent in another program")
}

// checkCellReader follows the read of the cells, since a rebuild can begin during it.
func (s *server) checkCellReader(request *http.Request) error {
	if s.isLocal(request) {
		return nil
	}
	return s.Gateway.CheckCellsMayLeave()
}

func (s *server) listTransactions(writer http.ResponseWriter, request *http.Request) (any, error) {
	var body struct {
		Dates  []cell.Day `json:"dates"`
		Cursor int64      `json:"cursor"`
	}
	decodeError := httpapi.DecodeJSON(writer, request, maxCommandBytes, &body)
	if err := s.checkImporter(request, body.Dates); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.requireLocal(request), decodeError); err != nil {
		return nil, err
	}
	return s.Gateway.ListTransactions(body.Dates, body.Cursor)
}

func (s *server) removeTransactions(writer http.ResponseWriter, request *http.Request) (any, error) {
	var options gateway.RemovalOptions
	if err := cmp.Or(s.requireLocal(request), httpapi.DecodeJSON(writer, request, maxCommandBytes, &options)); err != nil {
		return nil, err
	}
	return s.Gateway.RemoveTransactions(options)
}

func (s *server) requireLocal(request *http.Request) error {
	if s.isLocal(request) {
		return nil
	}
	return refusal.New(refusal.Forbidden, "%s is served only to a caller on the store's machine, with the "+
		"admin.token in the gateway's data directory", request.URL.Path)
}

func parseDayRange(request *http.Request) (first, last cell.Day, err error) {
	query := request.URL.Query()
	first, err = cell.ParseDay(query.Get("from"))
	if err != nil {
		return 0, 0, httpapi.NewInvalidError("from: %v", err)
	}
	last, err = cell.ParseDay(query.Get("to"))
	if err != nil {
		return 0, 0, httpapi.NewInvalidError("to: %v", err)
	}
	if first > last {
		return 0, 0, httpapi.NewInvalidError("from %s is after to %s", first, last)
	}
	return first, last, nil
}

func (s *server) getCells(_ http.ResponseWriter, request *http.Request) (any, error) {
	first, last, err := parseDayRange(request)
	if err != nil {
		return nil, err
	}
	view := request.URL.Query().Get("view")
	if view != "" && view != "partition" && view != "all" {
		return nil, httpapi.NewInvalidError("view is %q; expected partition or all", view)
	}
	cells, err := s.Gateway.ReadCells(first, last, view == "all")
	return cells, cmp.Or(err, s.checkCellReader(request))
}

// remoteRejectedEntry has the only fields of a gateway.RejectedEntry that may leave the store. An id, a message or a
// time can name a basket or quote a shopper id.
type remoteRejectedEntry struct {
	Sequence      int64      `json:"sequence"`
	Code          string     `json:"code"`
	Day           cell.Day   `json:"day"`
	OtherDay      cell.Day   `json:"other_day,omitzero"`
	PossibleDays  []cell.Day `json:"possible_days,omitempty"`
	HidesNoAmount bool       `json:"hides_no_amount,omitempty"`
}

func (s *server) getRejected(_ http.ResponseWriter, request *http.Request) (any, error) {
	entries, err := s.Gateway.ListRejected()
	if s.isLocal(request) {
		return map[string]any{"rejected": entries}, err
	}
	remoteEntries := make([]remoteRejectedEntry, len(entries))
	for index, entry := range entries {
		remoteEntries[index] = remoteRejectedEntry{
			entry.Sequence, entry.Code, entry.Day, entry.OtherDay, entry.PossibleDays, entry.HidesNoAmount,
		}
	}
	return map[string]any{"rejected": remoteEntries}, err
}

func (s *server) postRejected(writer http.ResponseWriter, request *http.Request) (any, error) {
	var body struct {
		Rejected []gateway.RejectedReceipt `json:"rejected"`
	}
	if err := httpapi.DecodeJSON(writer, request, maxCommandBytes, &body); err != nil {
		return nil, err
	}
	version, err := s.Gateway.ReportRejections(body.Rejected)
	if err != nil {
		return nil, err
	}
	var days []cell.Day
	for _, receipt := range body.Rejected {
		days = append(days, receipt.Day)
	}
	return buildVersionReply(version, s.waitForGapCopies(request.Context(), days, version))
}

func (s *server) postUnverified(writer http.ResponseWriter, request *http.Request) (any, error) {
	var mark gateway.ImportMark
	if err := httpapi.DecodeJSON(writer, request, maxCommandBytes, &mark); err != nil {
		return nil, err
	}
	return buildVersionReply(s.Gateway.MarkUnverified(mark))
}

func (s *server) postResolve(writer http.ResponseWriter, request *http.Request) (any, error) {
	var body struct {
		IDs []string `json:"ids"`
		// Sequences is for a remote caller, who gets no ids.
		Sequences []int64 `json:"sequences"`
	}
	if err := httpapi.DecodeJSON(writer, request, maxCommandBytes, &body); err != nil {
		return nil, err
	}
	return buildVersionReply(s.Gateway.ResolveRejections(body.IDs, body.Sequences...))
}

func (s *server) postResubmit(writer http.ResponseWriter, request *http.Request) (any, error) {
	var options gateway.ResubmitOptions
	if err := decodeOptionalJSON(writer, request, &options); err != nil {
		return nil, err
	}
	var report gateway.IngestReport
	err := retryUntilCopied(request.Context(), func() (err error) {
		report, err = s.Gateway.Resubmit(options)
		return err
	})
	if !s.isLocal(request) {
		for index, rejection := range report.Rejected {
			report.Rejected[index] = gateway.Rejection{Line: rejection.Line, Code: rejection.Code}
		}
	}
	return report, err
}

func (s *server) deleteGaps(_ http.ResponseWriter, request *http.Request) (any, error) {
	first, last, err := parseDayRange(request)
	if err != nil {
		return nil, err
	}
	return buildVersionReply(s.Gateway.ClearGaps(first, last))
}
