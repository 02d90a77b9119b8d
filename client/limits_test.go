package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
)

func TestExportOverTheSizeLimitIsAnError(t *testing.T) {
	const fileBytes = 100_000
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Disposition", `attachment; filename="export.csv"`)
		_, _ = writer.Write(make([]byte, fileBytes))
	}))
	defer server.Close()
	for _, maxBytes := range []int64{fileBytes, fileBytes - 1} {
		analyst := client.NewAnalyst([]string{server.URL}, "token")
		defer analyst.Close()
		analyst.SetMaxResultBytes(maxBytes)
		if _, err := analyst.Export(t.Context(), &client.Query{}, "csv"); (err == nil) != (maxBytes == fileBytes) {
			t.Errorf("a limit of %d bytes gives error %v", maxBytes, err)
		}
	}
}

func TestResultWithManyColumnsIsDecoded(t *testing.T) {
	result := &model.Result{Directory: model.NewDirectory([]string{"S0"}, []uint32{0}), RowCount: 1}
	for index := range 700 {
		result.Measures = append(result.Measures, model.MeasureColumn{Name: fmt.Sprint(index), Values: []int64{1}})
	}
	decoded, err := model.DecodeResult(model.AppendResult(nil, result, 0), nil)
	if err != nil || len(decoded.Measures) != len(result.Measures) {
		t.Errorf("decoding %d columns gives error %v", len(result.Measures), err)
	}
}
