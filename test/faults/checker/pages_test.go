package checker

import (
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestPromisesHoldWithPages(t *testing.T) {
	report, err := RunLocal(t.Context(), LocalOptions{
		Seed: 1, Binary: clustertest.GetBinary(t), Directory: createRunDirectory(t), FaultCount: 30, HasPages: true,
		AggregatorCount: 5,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	if !report.HasPassed() {
		t.Fatal("the history has violations or undecided cells")
	}
	for _, event := range []string{"queries_from_reader", "queries_from_owners", "rankings", "repeated_entity_tags"} {
		if report.eventCounts[event] == 0 {
			t.Errorf("the run has no %s", event)
		}
	}
}

func TestCompareRanking(t *testing.T) {
	const first, second = `{"store":"S1","units":5}`, `{"store":"S2","units":7}`
	const tied, null, total = `{"store":"S3","units":7}`, `{"store":"S0","units":null}`, `{"units":19}`
	allStores := answer{Rows: []byte("[" + null + "," + first + "," + second + "," + tied + "]"), Total: []byte(total)}
	for _, test := range []struct {
		name, orderBy, rows, total string
		isValid                    bool
	}{
		{"descending", "-units", second + "," + tied, total, true},
		{"ascending", "units", first + "," + second, total, true},
		{"omitted store", "-units", second + "," + first, total, false},
		{"reordered tie", "-units", tied + "," + second, total, false},
		{"null first", "units", null + "," + first, total, false},
		{"too few rows", "-units", second, total, false},
		{"total of the ranked stores", "-units", second + "," + tied, `{"units":14}`, false},
	} {
		ranking := answer{Rows: []byte("[" + test.rows + "]"), Total: []byte(test.total)}
		ranking.Query = query{OrderBy: test.orderBy, Limit: 2}
		if _, err := compareRanking(&ranking, &allStores); (err == nil) != test.isValid {
			t.Errorf("%s: compareRanking returned %v", test.name, err)
		}
	}
}

func TestCheckEntityTagReportsOnlyAnotherBodyOfOneTagAndRequest(t *testing.T) {
	log := answerLog{report: NewReport()}
	addReply := func(request, tag, body string) {
		log.checkEntityTag("agg-0", []byte(request), &response{body: []byte(body), entityTag: tag})
	}
	addReply("first", "a", "1")
	addReply("first", "a", "1")
	addReply("first", "b", "2")
	addReply("second", "a", "3")
	if !log.report.HasPassed() {
		t.Fatal(log.report)
	}
	addReply("first", "a", "12")
	if log.report.violationCounts[checkEntityTag] != 1 {
		t.Fatalf("expected one violation: %v", log.report)
	}
}
