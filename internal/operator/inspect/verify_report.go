package inspect

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// VerifyReport is the result of Nodes.Verify.
type VerifyReport struct {
	Aggregators []string `json:"aggregators"`
	// VerifiedCount counts the stores whose copies all had one version, digest and totals.
	VerifiedCount int `json:"verified_store_count"`
	// GatewayCount counts the verified stores whose gateway was one of those copies, and WithoutGateway lists the others.
	GatewayCount   int      `json:"gateway_count"`
	WithoutGateway []string `json:"stores_without_gateway"`
	// WithoutAllReplicas lists the stores that have no problem of their own, but are unverified because of a node's.
	WithoutAllReplicas []string  `json:"stores_without_all_replicas"`
	Problems           []Problem `json:"problems"`
	// NewestRevision is the highest chain revision of the aggregators.
	NewestRevision uint64 `json:"-"`
}

// The values of Problem.Kind.
const (
	// ProblemMismatch means that two copies have the same version and different contents.
	ProblemMismatch = "mismatch"
	// ProblemLagging means that the copies' versions still differed when the wait ended.
	ProblemLagging = "lagging"
	// ProblemLost means that every copy is older than the backup.
	ProblemLost = "lost"
	// ProblemOutdated means that an aggregator lacks a chain revision, and so perhaps a revocation.
	ProblemOutdated = "outdated"
	// ProblemUnreachable means that a copy could not be read.
	ProblemUnreachable = "unreachable"
	// ProblemUnchecked means that the copies were read, but that their agreement would prove nothing.
	ProblemUnchecked = "unchecked"
)

// Problem describes a store or an aggregator that could not be verified.
type Problem struct {
	Subject string `json:"subject"`
	Kind    string `json:"kind"`
	Detail  string `json:"detail"`
}

func (n *Nodes) buildReport(last *verifyRound, results, finalResults map[string]Problem) VerifyReport {
	report := VerifyReport{
		Aggregators: last.aggregatorIDs, WithoutGateway: []string{}, WithoutAllReplicas: []string{},
		Problems: append([]Problem{}, last.nodeProblems...),
	}
	hasGateway := map[string]bool{}
	for _, store := range n.Stores {
		hasGateway[store.ID] = true
	}
	for _, id := range slices.Sorted(maps.Keys(results)) {
		_, isFinal := finalResults[id]
		switch {
		case results[id].Kind != "":
			report.Problems = append(report.Problems, results[id])
		case !isFinal:
			report.WithoutAllReplicas = append(report.WithoutAllReplicas, id)
		case hasGateway[id]:
			report.GatewayCount++
		default:
			report.WithoutGateway = append(report.WithoutGateway, id)
		}
	}
	report.VerifiedCount = report.GatewayCount + len(report.WithoutGateway)
	return report
}

// WriteText writes the problems, what was not checked, and what passed.
func (r *VerifyReport) WriteText(output io.Writer) {
	for _, problem := range r.Problems {
		fmt.Fprintf(output, "%s: %s: %s\n", problem.Subject, problem.Kind, problem.Detail)
	}
	writeStoreIDs(output, "not checked, because an aggregator was not", r.WithoutAllReplicas)
	writeStoreIDs(output, "not compared with a gateway, so data that all replicas lack goes unnoticed", r.WithoutGateway)
	fmt.Fprintf(output,
		"%d stores agree on all their replicas (read from %s); %d of them were also compared with their gateway\n",
		r.VerifiedCount, strings.Join(r.Aggregators, ", "), r.GatewayCount)
}

func writeStoreIDs(output io.Writer, label string, ids []string) {
	const maxIDCount = 50
	if len(ids) > maxIDCount {
		ids = append(ids[:maxIDCount:maxIDCount], fmt.Sprintf("and %d more (--json lists all)", len(ids)-maxIDCount))
	}
	if len(ids) > 0 {
		fmt.Fprintf(output, "%s: %s\n", label, strings.Join(ids, ", "))
	}
}
