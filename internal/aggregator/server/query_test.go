package server

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/memo"
)

var decodedLists memo.Cache[[]string]

func decodeBatchRequest(body string) (request batchRequest, err error) {
	err = httpapi.DecodeJSONText([]byte(body), &request, shareRepeatedText([]byte(body), &decodedLists))
	return request, err
}

func TestRepeatedFiltersAndListsDecodeAsTheyDoAlone(t *testing.T) {
	long := `"` + strings.Repeat("a", 100) + `"`
	members := []string{
		`"filter":{"store":["a","b"]}`, `"filter" : {"store":["a","b"]}`, `"filter":{"store":["a","b"],"region":["r"]}`,
		`"filter":{"store":["a"]}`, `"filter":{"store":[]}`, `"filter":{}`, `"filter":null`, `"limit":1`,
		`"columns":[` + long + `]`, `"columns" : [` + long + `,"b"]`, `"columns":[` + long + `,"]"]`,
		`"columns":[` + long + `,"]b"]`, `"columns":[` + long + `],"columns":["b"]`,
		`"columns":null,"group_by":[` + long + `]`,
		`"filter":{"attribute":{"a":[` + long + `],"b":[]}}`,
	}
	for _, first := range members {
		for _, second := range members {
			body := `{"queries":[{` + strings.Join([]string{first, first, second, first}, "},{") + `}]}`
			var expected client.BatchRequest
			if err := json.Unmarshal([]byte(body), &expected); err != nil {
				t.Fatal(err)
			}
			actual, err := decodeBatchRequest(body)
			if err != nil || !reflect.DeepEqual([]client.Query(actual.Queries), expected.Queries) {
				t.Errorf("%s gave %+v and the error %v", body, actual.Queries, err)
			}
		}
	}
}

func TestInvalidFilterIsNamedInTheError(t *testing.T) {
	for members, expected := range map[string]string{
		`"filter":3`:             `"queries.1.filter" has a JSON number`,
		`"filter":{"store":"a"}`: `"queries.1.filter.store" has a JSON string`,
		`"filter":{"stores":[]}`: `unknown field "stores"`,
		`"filter":{"store":["a"]},"filter":{"store":["b"]}`: "filter twice",
	} {
		_, err := decodeBatchRequest(`{"queries":[{"filter":{"store":["a"]}},{` + members + `}]}`)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gave the error %v, expected %s", members, err, expected)
		}
	}
}
