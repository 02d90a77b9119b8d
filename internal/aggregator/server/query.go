package server

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/memo"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// maxQueryBytes fits a store filter and min_versions that both name the largest possible chain.
	maxQueryBytes = 8 << 20
	// querySizeFactor bounds the memory of a decoded query: each "", of a list becomes a string header in a growing slice.
	querySizeFactor = 16
	// bulkResultBytes is the size of a result's columns from which encoding it is bulk work.
	bulkResultBytes = 2 << 20
	// maxExportStateBytes bounds the memory of an export's encoder, beyond a copy of the result.
	maxExportStateBytes = 64 << 20
	// outcomeUnchanged and outcomeBatch are the outcomes of a batch that is answered with 304 and with 200.
	outcomeUnchanged = "unchanged"
	outcomeBatch     = "batch"
	// packedFormat is in the URL because an aggregator that lacks it ignores it there, but refuses it in the body.
	packedFormat = "packed"
)

// admitRequests returns a handler that calls serve within the node's budget.
func (h *handler) admitRequests(serve func(*exchange) error) httpapi.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		writer.Header().Set(model.LoadHeader, strconv.Itoa(h.Budget.CountInteractiveRequests()))
		reservation, err := h.Budget.AdmitRequest()
		if err != nil {
			return err
		}
		defer reservation.Release()
		return serve(&exchange{
			writer: writer, request: request, budget: h.Budget, reservation: reservation, auditLog: h.Audit,
			decodedLists: &h.decodedLists,
		})
	}
}

// admitQueries is admitRequests with metrics. answer returns the outcome of a request that it has answered.
func (h *handler) admitQueries(answer func(*exchange) (outcome string, err error)) httpapi.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		start, outcome := time.Now(), "cancelled"
		defer func() { h.metrics.recordOutcome(outcome, time.Since(start)) }()
		err := h.admitRequests(func(e *exchange) error {
			return h.Budget.CatchPanic(func() error {
				answered, err := answer(e)
				if err == nil {
					outcome = answered
				}
				return err
			})
		})(writer, request)
		if err != nil && request.Context().Err() == nil {
			outcome = httpapi.ConvertError(err).Code
		}
		return err
	}
}

// batchRequest is client.BatchRequest with a bound on the memory of its queries.
type batchRequest struct {
	client.BatchRequest
	Queries queryList `json:"queries"`
}

// queryList stops decoding after query.MaxBatchSize entries. A decoded {} is a hundred times its size, which is far
// beyond querySizeFactor.
type queryList []model.Query

func (l *queryList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '[' {
		return json.UnmarshalDecode(decoder, (*[]model.Query)(l))
	}
	_, err := decoder.ReadToken()
	const pageQueryCount = 8
	for *l = make(queryList, 0, pageQueryCount); err == nil && decoder.PeekKind() != ']'; {
		if len(*l) == query.MaxBatchSize {
			return fmt.Errorf("queries has more than %d entries", query.MaxBatchSize)
		}
		*l = append(*l, model.Query{})
		err = json.UnmarshalDecode(decoder, &(*l)[len(*l)-1])
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

// shareRepeatedText returns an option for decoding body that decodes each repeated part of a page once: the filters of
// consecutive queries, and the long lists that lists has from earlier requests. Those are then shared, and immutable.
func shareRepeatedText(body []byte, lists *memo.Cache[[]string]) json.Options {
	type plainFilter model.Filter
	var previousText []byte
	var previous plainFilter
	decodeFilter := func(decoder *jsontext.Decoder, filter *model.Filter) (err error) {
		if !reflect.ValueOf(filter).Elem().IsZero() { // A merge would write to shared lists.
			return errors.New("a query has filter twice")
		}
		// previousText ends an object or null, so it is no proper prefix of another value.
		if start := decoder.InputOffset(); previousText != nil && bytes.HasPrefix(body[start:], previousText) {
			_, err = decoder.ReadValue()
		} else {
			previous = plainFilter{}
			err = json.UnmarshalDecode(decoder, &previous)
			if err != nil {
				previousText = nil
				return err
			}
			previousText = body[start:decoder.InputOffset()]
		}
		*filter = model.Filter(previous)
		return err
	}
	decodeList := func(decoder *jsontext.Decoder, list *[]string) error {
		return decodeSharedList(decoder, body, lists, list)
	}
	return json.WithUnmarshalers(
		json.JoinUnmarshalers(json.UnmarshalFromFunc(decodeFilter), json.UnmarshalFromFunc(decodeList)))
}

// decodeSharedList sets list to the next value of decoder, which reads body. A page names about 200 columns, in a few
// lists that all pages have in common.
func decodeSharedList(decoder *jsontext.Decoder, body []byte, lists *memo.Cache[[]string], list *[]string) error {
	const minSharedBytes, maxSharedBytes, stringBytes = 64, 16 << 10, 24
	type plainList []string
	start := int(decoder.InputOffset())
	// The cache has only whole values, so a bracket inside a string makes a key that it lacks.
	text := body[start:][:1+bytes.IndexByte(body[start:min(len(body), start+maxSharedBytes)], ']')]
	if shared, found := lists.FindValue(text); found {
		*list = shared
		_, err := decoder.ReadValue()
		return err
	}
	var decoded plainList // A repeated member must not overwrite a shared list.
	err := json.UnmarshalDecode(decoder, &decoded)
	*list = slices.Clip(decoded)
	if err == nil && len(text) >= minSharedBytes && int(decoder.InputOffset()) == start+len(text) {
		lists.AddValue(text, *list, len(text)+stringBytes*cap(decoded))
	}
	return err
}

func (h *handler) answerBatch(e *exchange) (outcome string, err error) {
	format := cmp.Or(e.request.URL.Query().Get("format"), export.JSON.Name)
	if format != export.JSON.Name && format != packedFormat {
		return "", refusal.New(refusal.Invalid,
			"format %.40q is unknown; use %s or %s", format, export.JSON.Name, packedFormat)
	}
	var request batchRequest
	if err := e.decodeBody(&request); err != nil {
		return "", err
	}
	batch, err := h.executeBatch(e, request.Queries)
	if err != nil {
		return "", err
	}
	defer batch.Release()
	content := reply{mediaType: jsonMediaType, timing: batch.Timing, encode: func(writer io.Writer) error {
		options := jsonreply.BatchOptions{KnownRevision: request.KnownRevision, IsPacked: format == packedFormat}
		if ids := e.request.Header.Get(model.KnownVersionsHeader); ids != "" {
			options.KnownVersions = &jsonreply.KnownVersions{IDs: ids, Bases: &h.versionBases, Now: time.Now()}
		}
		return jsonreply.WriteBatch(writer, batch, options)
	}}
	if batch.IsUnchanged {
		return outcomeUnchanged, e.writeTaggedReply(content, batch.Tag)
	}
	content.class, err = e.admitEncoding(scan.EstimateResultBytes(batch.Results...), false)
	if err != nil {
		return "", err
	}
	content.isDense = format == packedFormat && request.KnownRevision == batch.ChainRevision &&
		e.request.Header.Get(model.KnownVersionsHeader) != ""
	return outcomeBatch, e.writeTaggedReply(content, batch.Tag)
}

func (h *handler) answerQuery(e *exchange) (outcome string, err error) {
	format, err := export.FindFormat(cmp.Or(e.request.URL.Query().Get("format"), export.JSON.Name))
	if err != nil {
		return "", refusal.New(refusal.Invalid, "%v", err)
	}
	var request model.Query
	if err := e.decodeBody(&request); err != nil {
		return "", err
	}
	request.CoverageDetails = request.CoverageDetails || format.Name != export.JSON.Name
	e.getCaller().record.Format = format.Name
	result, err := h.executeQuery(e, &request)
	if err != nil {
		return "", err
	}
	return result.Status, e.writeResult(format, &request, result)
}

// resultMediaTypePattern matches the media type of any version of the binary encoding.
var resultMediaTypePattern = regexp.MustCompile(`application/vnd\.storesum\.result\.[^\s,;]*`)

func (e *exchange) writeResult(format export.Format, request *model.Query, result *model.Result) (err error) {
	encode := func(writer io.Writer) error { return format.Write(writer, request, result) }
	if format.Name != export.JSON.Name {
		return e.writeFile("storesum", format, result, encode)
	}
	content := reply{mediaType: format.MediaType, timing: result.Timing, encode: encode}
	switch accepted := resultMediaTypePattern.FindAllString(e.request.Header.Get("Accept"), -1); {
	case slices.Contains(accepted, model.BinaryMediaTypeV4):
		content.mediaType, content.encode = model.BinaryMediaTypeV4, e.buildBinaryEncoder(result, model.AppendResultV4)
	case slices.Contains(accepted, model.BinaryMediaTypeV3):
		content.mediaType, content.encode = model.BinaryMediaTypeV3, e.buildBinaryEncoder(result, model.AppendResult)
	case slices.Contains(accepted, model.BinaryMediaTypeV2):
		content.mediaType, content.encode = model.BinaryMediaTypeV2, e.buildBinaryEncoder(result, model.AppendResultV2)
	case len(accepted) > 0:
		return httpapi.NewInvalidError("this aggregator encodes results as JSON or %s; upgrade the client",
			model.BinaryMediaTypeV4)
	}
	content.class, err = e.admitEncoding(scan.EstimateResultBytes(result), false)
	if err != nil {
		return err
	}
	return e.writeReply(content)
}

// admitEncoding returns the class of the work to encode columns of resultBytes, or a refusal.
func (e *exchange) admitEncoding(resultBytes int, isExport bool) (budget.Class, error) {
	const costPerByte = 10 * time.Nanosecond
	if err := e.reservation.CheckMemory(); err != nil || !isExport && resultBytes < bulkResultBytes {
		return budget.Interactive, err
	}
	return budget.Bulk, e.reservation.ReserveBulk(time.Duration(resultBytes) * costPerByte)
}

// buildBinaryEncoder returns a reply.encode for result, and reserves the memory of its output.
func (e *exchange) buildBinaryEncoder(
	result *model.Result, appendResult func([]byte, *model.Result, uint64) []byte,
) func(io.Writer) error {
	// An absent or malformed fingerprint matches no directory, so the directory is sent.
	knownFingerprint, _ := strconv.ParseUint(e.request.Header.Get(model.DirectoryHeader), 10, 64)
	e.reservation.AddBytes(scan.EstimateResultBytes(result))
	return func(writer io.Writer) error {
		buffer := bufferPool.Get().(*[]byte)
		*buffer = appendResult((*buffer)[:0], result, knownFingerprint)
		_, err := writer.Write(*buffer)
		if cap(*buffer) <= replyBufferBytes {
			bufferPool.Put(buffer)
		}
		return err
	}
}

// readBody reads a request body of at most maxBytes, and reserves decodedSizeFactor times its size. Memory is
// reserved as the bytes arrive, so a stalled sender holds only what it has sent, and only for stallTimeout. Like a
// reply, a body over replyBufferBytes may not take the memory that is kept for small requests.
func (e *exchange) readBody(maxBytes int64, decodedSizeFactor int) ([]byte, error) {
	const chunkBytes = 32 << 10
	reader, body := httpapi.GuardBody(e.writer, e.request, maxBytes, stallTimeout), bytes.Buffer{}
	body.Grow(int(min(e.request.ContentLength, chunkBytes)) + bytes.MinRead) // An unknown length is -1.
	for {
		_, err := io.CopyN(&body, reader, chunkBytes)
		if errors.Is(err, io.EOF) {
			return body.Bytes(), e.reservation.ReserveBytes(decodedSizeFactor * body.Len())
		}
		reserveBytes := e.reservation.ReserveBytes
		if body.Len() > replyBufferBytes {
			reserveBytes = e.reservation.ReserveStreamBytes
		}
		if err == nil {
			err = reserveBytes(2 * chunkBytes) // The buffer grows by doubling.
		}
		if err != nil {
			return nil, err
		}
	}
}

func (e *exchange) decodeBody(value any) error {
	body, err := e.readBody(maxQueryBytes, querySizeFactor)
	if err != nil {
		return err
	}
	e.getCaller().record.RequestBytes = len(body)
	permit, err := e.reservation.AcquirePermit(e.request.Context(), budget.Interactive)
	if err != nil {
		return err
	}
	defer permit.Release()
	e.decodeQueueTime = permit.QueueTime
	return httpapi.DecodeJSONText(body, value, shareRepeatedText(body, e.decodedLists))
}
