package server

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/lane"
)

// queryParameters has the query parameters of each route that accepts any.
var queryParameters = map[string][]string{
	transactionsPattern: append([]string{"history", "derived_ids"}, lane.Parameters...),
	"GET /v1/catalog":   {"after"},
	"GET /v1/cells":     {"from", "to", "view"},
	"DELETE /v1/gaps":   {"from", "to"},
}

// checkParameters returns a route that refuses a query that next, the route of pattern, would partly ignore. The caller
// would take the reply for the answer to its whole request.
func checkParameters(pattern string, next route) route {
	knownNames := queryParameters[pattern]
	return func(writer http.ResponseWriter, request *http.Request) (any, error) {
		query, err := url.ParseQuery(request.URL.RawQuery)
		if err != nil {
			return nil, httpapi.NewInvalidError("the query string is malformed: %v", err)
		}
		for _, name := range slices.Sorted(maps.Keys(query)) {
			if !slices.Contains(knownNames, name) {
				return nil, httpapi.NewInvalidError("query parameter %.40q is unknown; %s accepts %s",
					name, pattern, cmp.Or(strings.Join(knownNames, ", "), "none"))
			}
			if len(query[name]) > 1 {
				return nil, httpapi.NewInvalidError("query parameter %q is repeated", name)
			}
		}
		return next(writer, request)
	}
}
