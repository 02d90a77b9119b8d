package analyst_test

import (
	"strings"
	"testing"
)

func TestDeletedStoreListFailsOnlyItsQuery(t *testing.T) {
	t.Parallel()
	f := accessFixture{t, startChain(t)}
	const (
		id    = "list:0123456789abcdef"
		day   = `{"from":"2027-01-08","to":"2027-01-08",`
		batch = `{"queries":[` + day + `"group_by":["store"],"filter":{"store_group":["` + id + `"]}},` +
			day + `"stores_of":0},` + day + `"filter":{"store":["N2"]}}]}`
	)
	f.sendRequest(f.AnalystToken, "POST /v1/store-lists", `{"id":"`+id+`","name":"Pilot","stores":["N2"]}`, 200)
	tokens := []string{f.AnalystToken, f.runCommand(0, "cluster add-token sam --store N2")}
	_, listed := f.sendRequest(f.AnalystToken, "GET /v1/store-lists", "", 200)
	f.sendRequest(f.AnalystToken, "POST /v1/store-lists/delete", `{"id":"`+id+`"}`, 200)
	_, header := f.sendRequest(f.AnalystToken, "GET /v1/store-lists", "", 200)
	if header.Get("ETag") == listed.Get("ETag") {
		t.Errorf("the listing kept the tag %s after a deletion", header.Get("ETag"))
	}
	for _, token := range tokens {
		reply, _ := f.sendRequest(token, "POST /v1/batch", batch, 200)
		if strings.Count(reply, "is unknown, deleted") != 2 || !strings.Contains(reply, "49280") {
			t.Errorf("the reply is %s, expected two errors and the sales of N2", reply)
		}
	}
}
