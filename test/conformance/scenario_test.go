package conformance

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

const scenarioTimeout = 2 * time.Minute

const defaultChain = `
regions: [{id: north}, {id: south}]
stores: [{id: A, region: north, time_zone: UTC}]
departments: [{id: dairy}, {id: bakery}]
categories:
  - {id: milk, department: dairy}
  - {id: cheese, department: dairy}
  - {id: yogurt, department: dairy}
  - {id: bread, department: bakery}
  - {id: cake, department: bakery}
`

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no scenario: %v", err)
	}
	clustertest.GetBinary(t) // The build does not count toward scenarioTimeout.
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), scenarioTimeout)
			defer cancel()
			s := &scenario{t: t, ctx: ctx, position: path, versions: map[string]int64{}}
			s.runFile(path)
		})
	}
}

// scenario is the state of one running file.
type scenario struct {
	t       *testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	// position is the file and line of the current command.
	position string
	// versions has the highest version that a query has reported for each store.
	versions map[string]int64
	// now is the latest manual clock of any gateway.
	now time.Time
}

// reply has a generic JSON body, or a string if the body is not JSON.
type reply struct {
	status int
	body   any
}

func (s *scenario) fail(format string, arguments ...any) {
	s.t.Fatalf("%s: %s", s.position, fmt.Sprintf(format, arguments...))
}

func (s *scenario) requireNoError(err error) {
	if err != nil {
		s.fail("%v", err)
	}
}

func (s *scenario) runFile(path string) {
	content, err := os.ReadFile(path)
	s.requireNoError(err)
	pastDate := time.Now().UTC().AddDate(0, 0, -3).Format(time.DateOnly)
	lines := strings.Split(strings.ReplaceAll(string(content), "$past", pastDate), "\n")
	for index := 0; index < len(lines); index++ {
		line := lines[index]
		s.position = fmt.Sprintf("%s:%d", path, index+1)
		for ; index+1 < len(lines) && strings.HasPrefix(lines[index+1], " "); index++ {
			line += lines[index+1]
		}
		if line == "" || line[0] == '#' {
			continue
		}
		command, expected, _ := strings.Cut(line, "=>")
		for _, actual := range s.runCommand(strings.Fields(command)) {
			s.checkReply(actual, strings.TrimSpace(expected))
		}
	}
	s.checkFiles()
}

func (s *scenario) checkReply(actual reply, expected string) {
	status, pattern, hasPattern := strings.Cut(cmp.Or(expected, "200"), " ")
	if status != strconv.Itoa(actual.status) {
		s.fail("the status is %d, expected %s: %v", actual.status, status, actual.body)
	}
	getErrorField := func(name string) string { return getValue[string](s, actual.body, "error", name) }
	if actual.status != http.StatusOK && (getErrorField("code") == "" || getErrorField("message") == "") {
		s.fail("the error %v lacks a code or a message", actual.body)
	}
	if hasPattern {
		if err := matchPattern("reply", parseFlow(s.t, pattern), actual.body); err != nil {
			s.fail("%v: %s", err, s.encodeJSON(actual.body))
		}
	}
}

func (s *scenario) runCommand(words []string) []reply {
	joinFrom := func(index int) string { return strings.Join(words[index:], " ") }
	switch words[0] {
	case "init":
		s.createCluster(words[1], words[2], joinFrom(3))
	case "apply":
		s.editChain(joinFrom(1))
	case "start":
		for _, id := range words[1:] {
			s.requireNoError(s.findNode(id).Start())
		}
		for _, id := range words[1:] {
			s.requireNoError(s.findNode(id).WaitUntilReady(s.ctx))
		}
	case "kill":
		for _, id := range words[1:] {
			s.findNode(id).Kill()
		}
	case "send":
		return []reply{s.sendTransactions(words[1], words[2], joinFrom(3))}
	case "sell":
		return []reply{s.sendTransactions(words[1], words[2], formatSale(words[3], words[4], words[5:]))}
	case "settle":
		return []reply{s.callNode(words[1], "admin", http.MethodPost, "/v1/settle", "")}
	case "clock":
		return []reply{s.setClock(words[1], words[2])}
	case "call":
		return []reply{s.callNode(words[1], words[2], words[3], words[4], joinFrom(5))}
	case "query":
		return s.queryAggregators(words[1], cmp.Or(joinFrom(2), "{}"))
	default:
		s.fail("unknown command %q", words[0])
	}
	return nil
}

func (s *scenario) setClock(storeID, text string) reply {
	result := s.callNode(storeID, "admin", http.MethodPost, "/v1/clock", s.encodeJSON(map[string]string{"time": text}))
	if instant, _ := time.Parse(time.RFC3339, text); result.status == http.StatusOK && instant.After(s.now) {
		s.now = instant
		s.requireNoError(s.cluster.SetAggregatorClock(s.ctx, instant))
	}
	return result
}

func (s *scenario) decodeChain(text string, file *chainfile.File) {
	decoder := yaml.NewDecoder(strings.NewReader(text))
	decoder.KnownFields(true)
	s.requireNoError(decoder.Decode(file))
}

func (s *scenario) createCluster(aggregatorCount, clock, overrides string) {
	options := localcluster.Options{
		Chain:           &chainfile.File{},
		AggregatorCount: int(s.getInteger(json.Number(aggregatorCount))),
	}
	s.decodeChain(defaultChain, options.Chain)
	s.decodeChain(overrides, options.Chain)
	if clock != "system" {
		s.requireNoError(options.ManualClock.UnmarshalText([]byte(clock)))
		options.AggregatorClock, s.now = options.ManualClock, options.ManualClock
	}
	s.cluster = clustertest.New(s.t, options)
}

func (s *scenario) editChain(overrides string) {
	s.decodeChain(overrides, s.cluster.Chain)
	s.requireNoError(s.cluster.ApplyChain(s.ctx))
	for _, store := range s.cluster.Chain.Stores {
		if s.findGateway(store.ID) == nil {
			_, err := s.cluster.AddGateway(store.ID)
			s.requireNoError(err)
		}
	}
}

func (s *scenario) findNode(id string) *localcluster.Node {
	nodes := s.cluster.ListNodes()
	index := slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.ID == id })
	if index < 0 {
		s.fail("unknown node %q", id)
	}
	return nodes[index]
}

// findGateway returns nil if id is not a store's.
func (s *scenario) findGateway(id string) *localcluster.Gateway {
	for _, gateway := range s.cluster.Gateways {
		if gateway.ID == id {
			return gateway
		}
	}
	return nil
}

func (s *scenario) encodeJSON(value any) string {
	encoded, err := json.Marshal(value)
	s.requireNoError(err)
	return string(encoded)
}

// callNode sends one request. For an aggregator, the pos and admin tokens are the first store's.
func (s *scenario) callNode(id, tokenName, method, path, body string) reply {
	url := "http://" + s.findNode(id).HTTPAddress + path
	request, err := http.NewRequestWithContext(s.ctx, method, url, strings.NewReader(body))
	s.requireNoError(err)
	gateway := cmp.Or(s.findGateway(id), s.cluster.Gateways[0])
	tokens := map[string]string{
		"analyst": s.cluster.AnalystToken, "pos": gateway.POSToken, "admin": gateway.AdminToken, "wrong": "wrong",
	}
	if token, found := tokens[tokenName]; found {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	request.Close = true // An idle connection would not survive a kill.
	response, err := http.DefaultClient.Do(request)
	s.requireNoError(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	s.requireNoError(err)
	result := reply{status: response.StatusCode, body: string(content)}
	if json.Valid(content) {
		decoder := json.NewDecoder(bytes.NewReader(content))
		decoder.UseNumber()
		result.body = nil
		s.requireNoError(decoder.Decode(&result.body))
	}
	return result
}

func (s *scenario) callAdmin(id, path string) any {
	actual := s.callNode(id, "admin", http.MethodGet, path, "")
	s.checkReply(actual, "200")
	return actual.body
}

func formatSale(name, instant string, items []string) string {
	var lines []string
	for _, item := range items {
		fields := strings.Split(item, ":")
		lines = append(lines, fmt.Sprintf("{category: %s, units: %s, amount_cents: %s}", fields[0], fields[1], fields[2]))
	}
	return fmt.Sprintf("{id: %s$n, type: sale, time: %s, shopper: %s$n, lines: [%s]}",
		transactionPrefix+name, instant, shopperPrefix+name, strings.Join(lines, ", "))
}

func (s *scenario) sendTransactions(id, count, transaction string) reply {
	template := s.encodeJSON(convertNode(parseFlow(s.t, transaction))) + "\n"
	var body strings.Builder
	for index := range s.getInteger(json.Number(count)) {
		body.WriteString(strings.ReplaceAll(template, "$n", fmt.Sprint(index)))
	}
	return s.callNode(id, "pos", http.MethodPost, "/v1/transactions", body.String())
}

func (s *scenario) queryAggregators(dates, body string) (replies []reply) {
	isStopped := func(node *localcluster.Aggregator) bool { return node.GetPID() == 0 }
	aggregators := slices.DeleteFunc(slices.Clone(s.cluster.Aggregators), isStopped)
	if len(aggregators) == 0 {
		s.fail("no aggregator is running")
	}
	for _, gateway := range s.cluster.Gateways {
		if gateway.GetPID() != 0 && 2*len(aggregators) > len(s.cluster.Aggregators) {
			s.waitUntilAcked(gateway.ID)
			s.checkStore(gateway.ID)
		}
	}
	request := getValue[map[string]any](s, convertNode(parseFlow(s.t, body)))
	from, to, _ := strings.Cut(dates, "..")
	request["from"], request["to"] = from, cmp.Or(to, from)
	for _, aggregator := range aggregators {
		actual := s.callNode(aggregator.ID, "analyst", http.MethodPost, "/v1/query", s.encodeJSON(request))
		replies = append(replies, actual)
		if actual.status == http.StatusOK {
			s.checkResult(request, actual.body)
		}
	}
	return replies
}

func (s *scenario) waitUntilAcked(id string) {
	s.requireNoError(localcluster.WaitUntil(s.ctx, func() error {
		status := s.callAdmin(id, "/v1/status")
		isConnected := getValue[bool](s, status, "connected")
		if !isConnected || s.getInteger(status, "acked_version") != s.getInteger(status, "version") {
			return fmt.Errorf("store %s has the status %v, expected acked_version to equal version", id, status)
		}
		return nil
	}))
}
