package client

import (
	"context"
	"net/http"
	"time"
)

// The values of StoreHealth.Problems.
const (
	// ProblemUnavailable means that no replica of the store responded, so that its version and gaps are unknown.
	ProblemUnavailable = "unavailable"
	// ProblemRestored means that the store's state is from a backup. It is unavailable to queries until its gateway
	// reconnects, or the operator clears its gaps.
	ProblemRestored       = "restored"
	ProblemNeverConnected = "never_connected"
	ProblemDisconnected   = "disconnected"
	// ProblemBehind means that the gateway is connected, and has not released an hour that is overdue.
	ProblemBehind  = "behind"
	ProblemRevoked = "revoked"
	ProblemGaps    = "gaps"
	// ProblemUnfinished means that the store's closed date has passed, and StoreHealth.Unfinished is set.
	ProblemUnfinished = "unfinished"
	// ProblemCertificate means that the certificate expires within 60 days, or that its renewal fails.
	ProblemCertificate = "certificate"
	// ProblemOneCopy means that a store with lanes confirms sales which only one of its machines has.
	ProblemOneCopy = "one_copy"
)

// StoreList is the reply of GET /v1/stores.
type StoreList struct {
	// Stores is in order of id.
	Stores []StoreHealth `json:"stores"`
	// UnreachableAggregators did not contribute. A store that is connected to one of them appears disconnected.
	UnreachableAggregators []string `json:"unreachable_aggregators"`
}

// StoreHealth is what the aggregators know about one store. A field that they do not know is zero.
type StoreHealth struct {
	Store       string   `json:"store"`
	Name        string   `json:"name,omitempty"`
	Region      string   `json:"region"`
	Problems    []string `json:"problems"`
	IsConnected bool     `json:"connected"`
	// LastContact is the minute of the gateway's last heartbeat.
	LastContact time.Time `json:"last_contact,omitzero"`
	// Version is the newest on a responding replica. Unlike a query's, no majority has confirmed it.
	Version         uint64           `json:"version"`
	ReleasedThrough time.Time        `json:"released_through,omitzero"`
	ChainRevision   uint64           `json:"chain_revision"`
	Software        string           `json:"software,omitempty"`
	Gaps            []Gap            `json:"gaps"`
	Certificate     StoreCertificate `json:"certificate,omitzero"`
	// Unverified holds the store's latest ranges of unverified days, ascending. They are no problem, since they are
	// complete. A query of the store names the earlier ones, which exist if HasEarlierUnverified is set.
	Unverified           []DateRange `json:"unverified,omitempty"`
	HasEarlierUnverified bool        `json:"has_earlier_unverified,omitempty"`
	// CatalogFormat is the newest catalog format that the gateway reads, if it reports that.
	CatalogFormat int `json:"catalog_format,omitempty"`
	// Unfinished encloses the days that a store whose closed date has passed still withholds or has not released.
	Unfinished DateRange `json:"unfinished,omitzero"`
	// WithheldSince is the first date, up to ReleasedThrough, that may have sales which the gateway has not released.
	WithheldSince string `json:"withheld_since,omitempty"`
	// RestoredEpoch identifies the restore while the store has ProblemRestored.
	RestoredEpoch uint64 `json:"restored_epoch,omitempty"`
}

// DateRange is an inclusive range of business dates, as YYYY-MM-DD.
type DateRange struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// StoreCertificate describes the certificate that a gateway had at its last contact.
type StoreCertificate struct {
	Expiry time.Time `json:"expiry"`
	// Serial is the serial number that revokes it. A renewal keeps it.
	Serial string `json:"serial"`
	// Issuer is the aggregator that issued it, or empty if it came from the operator's output directory.
	Issuer         string `json:"issuer,omitempty"`
	IsSelfRenewing bool   `json:"self_renewing"`
	RenewalError   string `json:"renewal_error,omitempty"`
}

// ListStores returns the health of every store, from any aggregator. It needs the analyst or the operator token.
func (e *Endpoint) ListStores(ctx context.Context) (list StoreList, err error) {
	err = e.Call(ctx, http.MethodGet, "/v1/stores", nil, &list)
	return list, err
}
