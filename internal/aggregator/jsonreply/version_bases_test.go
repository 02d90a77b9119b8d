package jsonreply_test

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/storesum/storesum/internal/aggregator/query"
)

// versionServer answers each request with its batch, from its node.
type versionServer struct {
	*client.Analyst
	batch     *query.Batch
	versions  []uint64
	node      *jsonreply.VersionBases
	now       time.Time
	lastReply []byte
}

func startVersionServer(t *testing.T, storeCount int) *versionServer {
	s := &versionServer{batch: buildBatch(storeCount, 3), node: new(jsonreply.VersionBases)}
	for _, stores := range s.batch.IterateCaveatSets() {
		*stores = s.batch.Behind
	}
	random := rand.New(rand.NewPCG(3, 4))
	for range storeCount {
		s.versions = append(s.versions, random.Uint64N(1<<20))
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body bytes.Buffer
		known := &jsonreply.KnownVersions{IDs: request.Header.Get(model.KnownVersionsHeader), Bases: s.node, Now: s.now}
		_ = jsonreply.WriteBatch(&body, s.batch, jsonreply.BatchOptions{IsPacked: true, KnownVersions: known})
		s.lastReply = body.Bytes()
		_, _ = writer.Write(s.lastReply)
	}))
	s.Analyst = client.NewAnalyst([]string{server.URL}, "token")
	t.Cleanup(server.Close)
	t.Cleanup(s.Close)
	return s
}

// checkVersions requests the stores that isSelected accepts, and reports whether the reply had a whole base.
func (s *versionServer) checkVersions(t *testing.T, isSelected func(code int) bool) (hasBase bool) {
	t.Helper()
	expected := map[string]uint64{}
	s.batch.Stores, s.batch.Versions = nil, nil
	for code, version := range s.versions {
		if isSelected(code) {
			s.batch.Stores.Add(uint32(code))
			s.batch.Versions, expected[s.batch.Directory.GetStoreIDs()[code]] = append(s.batch.Versions, version), version
		}
	}
	batch, err := s.QueryBatch(t.Context(), nil, nil)
	if err != nil || !maps.Equal(batch.Results[0].ListVersions(), expected) {
		t.Fatalf("error %v, or the versions are wrong in %.300s", err, s.lastReply)
	}
	return bytes.Contains(s.lastReply, []byte(`"version_base":`))
}

func selectAll(int) bool { return true }

func TestClientsDecodeVersionsThroughReleasesRestoresAndFailovers(t *testing.T) {
	s, random := startVersionServer(t, 700), rand.New(rand.NewPCG(5, 6))
	nodes := make([]jsonreply.VersionBases, 3)
	var replies [][2]json.RawMessage
	for range 150 {
		s.node, s.now = &nodes[random.IntN(len(nodes))], s.now.Add(time.Duration(random.IntN(20))*time.Minute)
		steps := [][]int{{0}, {0, 1}, {1, 9}, append(make([]int, 50), -1, 1<<32), {0, 300}}[random.IntN(5)]
		for code := range s.versions {
			s.versions[code] = uint64(max(0, int(s.versions[code])+steps[random.IntN(len(steps))]))
		}
		percent := []int{0, 10, 45, 60, 99, 100, 100}[random.IntN(7)]
		s.checkVersions(t, func(int) bool { return random.IntN(100) < percent })
		replies = append(replies, [2]json.RawMessage{s.lastReply, encodeBatch(t, s.batch, false)})
	}
	checkDashboardUnpacks(t, replies...)
}

func TestBaseIsSentOnceUntilItIsOld(t *testing.T) {
	s := startVersionServer(t, 1000)
	var actual []bool
	for _, elapsed := range []time.Duration{0, time.Minute, time.Hour, time.Hour, time.Minute} {
		s.now = s.now.Add(elapsed)
		s.versions[0]++
		actual = append(actual, s.checkVersions(t, selectAll))
	}
	s.node = new(jsonreply.VersionBases) // It has the same versions, and so creates a base that the client has.
	s.versions[0]--
	actual = append(actual, s.checkVersions(t, selectAll))
	if expected := []bool{true, false, false, true, false, false}; !slices.Equal(actual, expected) {
		t.Errorf("the replies with a base are %v, expected %v", actual, expected)
	}
}

func TestBaseOfOtherStoresIsNotSent(t *testing.T) {
	s := startVersionServer(t, 1000)
	s.checkVersions(t, selectAll)
	other := startVersionServer(t, 1000)
	ids := slices.Clone(s.batch.Directory.GetStoreIDs())
	ids[0], other.versions[0] = "moved-in", 7
	other.node, other.batch.Directory = s.node, model.NewDirectory(ids, make([]uint32, len(ids)))
	other.checkVersions(t, selectAll)
	if first, second := parseBaseID(s.lastReply), parseBaseID(other.lastReply); first == "" || first == second {
		t.Errorf("two directories have the bases %q and %q, expected different ones", first, second)
	}
}

func parseBaseID(reply []byte) string {
	var members struct {
		BaseID string `json:"version_base_id"`
	}
	_ = json.Unmarshal(reply, &members) // A malformed reply has no id.
	return members.BaseID
}

// BenchmarkWriteBatch times a reply of 24,000 stores in the middle of a storm.
func BenchmarkWriteBatch(b *testing.B) {
	const storeCount = 24_000
	batch, random := buildBatch(storeCount, 100), rand.New(rand.NewPCG(1, 2))
	batch.Stores, batch.Versions, batch.Behind, batch.BehindSince, batch.Gaps = nil, nil, nil, nil, nil
	for code := range uint32(storeCount) {
		batch.Stores.Add(code)
		batch.Versions = append(batch.Versions, random.Uint64N(20_000))
	}
	known := &jsonreply.KnownVersions{IDs: "none", Bases: new(jsonreply.VersionBases)}
	var body bytes.Buffer
	_ = jsonreply.WriteBatch(&body, batch, jsonreply.BatchOptions{IsPacked: true, KnownVersions: known})
	baseID := parseBaseID(body.Bytes())
	for index := range batch.Versions {
		batch.Versions[index] += []uint64{0, 1, 1, 9}[random.IntN(4)]
	}
	for index, known := range []*jsonreply.KnownVersions{nil, known, {IDs: baseID, Bases: known.Bases}} {
		options := jsonreply.BatchOptions{KnownRevision: batch.ChainRevision, IsPacked: true, KnownVersions: known}
		b.Run([]string{"whole", "new client", "known base"}[index], func(b *testing.B) {
			for b.Loop() {
				_ = jsonreply.WriteBatch(io.Discard, batch, options)
			}
			body.Reset()
			_ = jsonreply.WriteBatch(&body, batch, options)
			b.ReportMetric(float64(body.Len()), "text-bytes")
		})
	}
}
