// Command oldclient is built inside a released commit's module. It answers each JSON query on its standard input
// through that release's Go client. Its arguments are the analyst token and the aggregators' addresses.
package main

import (
	"context"
	"encoding/json"
	"os"

	"github.com/storesum/storesum/client"
)

func main() {
	analyst := client.NewAnalyst(os.Args[2:], os.Args[1])
	input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var query client.Query
		if input.Decode(&query) != nil || output.Encode(runQuery(analyst, &query)) != nil {
			return
		}
	}
}

// runQuery returns the result under the field names of the JSON API.
func runQuery(analyst *client.Analyst, query *client.Query) map[string]any {
	result, err := analyst.Query(context.Background(), query)
	if err != nil {
		return map[string]any{"failure": err.Error()}
	}
	rows := make([]map[string]any, result.RowCount)
	for index := range rows {
		rows[index] = map[string]any{}
		for _, column := range result.Dimensions {
			rows[index][column.Name], _ = column.GetLabel(index)
		}
		for _, column := range result.Measures {
			if column.Values[index] != client.Null {
				rows[index][column.Name] = column.Values[index]
			}
		}
	}
	return map[string]any{
		"status": result.Status, "versions": result.ListVersions(), "rows": rows,
		"coverage": map[string]any{"posted_late": result.ListStoreIDs(result.Coverage.PostedLate)},
	}
}
