package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/storesum/storesum/internal/pki/subject"
)

// The values of Transaction.Type.
const (
	TypeSale   = "sale"
	TypeReturn = "return"
	TypeVoid   = "void"
)

// Transaction is one sale, return or void.
type Transaction struct {
	// ID is unique within the store. A retry with the same ID and content counts once.
	ID         string    `json:"id"`
	Type       string    `json:"type"`
	OriginalID string    `json:"original_id,omitempty"`
	Time       time.Time `json:"time"`
	Shopper    string    `json:"shopper,omitempty"`
	Lines      []Line    `json:"lines,omitempty"`
	// Currency is an optional ISO 4217 code. The gateway rejects one that differs from the chain's.
	Currency string `json:"currency,omitempty"`
}

// Line is one line of a Transaction. The amounts of a return are positive.
type Line struct {
	Category    string `json:"category"`
	Units       int64  `json:"units"`
	AmountCents int64  `json:"amount_cents"`
}

// IngestReport is a gateway's reply to a batch, sent after the batch is durable.
type IngestReport struct {
	Accepted   int         `json:"accepted"`
	Duplicates int         `json:"duplicates"`
	Rejected   []Rejection `json:"rejected"`
	// CopyCount is the number of machines that have the batch, 1 or 2. Only a relay sets it.
	CopyCount int `json:"copies,omitempty"`
}

// RelayStatus is the reply of a relay's GET /v1/status.
type RelayStatus struct {
	Lane string `json:"lane"`
	// CopyCount is 2 if the relay and its peer each have every transaction that the other has confirmed.
	CopyCount int `json:"copies"`
	// The outbox has every transaction of the lane from Since, and a gateway has them until DeliveredThrough.
	Since            time.Time `json:"since"`
	DeliveredThrough time.Time `json:"delivered_through,omitzero"`
	PeerError        string    `json:"peer_error,omitempty"`
	GatewayError     string    `json:"gateway_error,omitempty"`
	WatchError       string    `json:"watch_error,omitempty"`
	// UnverifiedDays has the ended days of a watched directory whose control totals no gateway has accepted.
	UnverifiedDays []UnverifiedDay `json:"unverified_days,omitempty"`
}

// UnverifiedDay says what a business day lacks, such as the totals of some tills.
type UnverifiedDay struct {
	Date   string `json:"date"`
	Reason string `json:"reason"`
}

// Rejection describes one rejected transaction.
type Rejection struct {
	Line    int    `json:"line"` // The 1-based line number in the request.
	ID      string `json:"id"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// GatewayStatus is the reply of a gateway's GET /v1/status.
type GatewayStatus struct {
	Store        string `json:"store"`
	Version      uint64 `json:"version"`
	AckedVersion uint64 `json:"acked_version"`
	Connected    bool   `json:"connected"`
}

// Totals holds the five standard measures.
type Totals struct {
	SalesCents  int64 `json:"sales_cents"`
	Units       int64 `json:"units"`
	RefundCents int64 `json:"refund_cents"`
	RefundUnits int64 `json:"refund_units"`
	Footfall    int64 `json:"footfall"`
}

// GatewayTotals is a store's totals since its first sale. Recorded = Released + Withheld.
// Recorded and Withheld are zero for a caller that is not on the store's machine.
type GatewayTotals struct {
	Version  uint64 `json:"version"`
	Recorded Totals `json:"recorded"`
	Released Totals `json:"released"`
	Withheld Totals `json:"withheld"`
	// IsAllReleased is set if the released totals equal the recorded ones.
	IsAllReleased bool `json:"all_released"`
}

// GatewayCells is the reply of GET /v1/cells. docs/reference/gateway.md describes the JSON object of a cell.
type GatewayCells struct {
	Version uint64            `json:"version"`
	Cells   []json.RawMessage `json:"cells"`
}

// Gateway is a client of one store's gateway. The Send methods and CloseDay accept the POS token; the others need
// the admin token.
type Gateway struct{ *Endpoint }

// NewGateway returns a client of the gateway at address, which NewEndpoint describes.
func NewGateway(address, token string, options ...Option) *Gateway {
	return &Gateway{NewEndpoint(address, token, requireRole(options, subject.StoreRole)...)}
}

// SendTransactions records a batch. After an error it is safe to send the same batch again.
func (g *Gateway) SendTransactions(ctx context.Context, transactions []Transaction) (report IngestReport, err error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	for index := range transactions {
		if err := encoder.Encode(&transactions[index]); err != nil {
			return report, fmt.Errorf("encode transaction %q: %w", transactions[index].ID, err)
		}
	}
	return g.SendJSONLines(ctx, body.Bytes())
}

// SendJSONLines is SendTransactions for a batch that is already encoded, one transaction per line.
func (g *Gateway) SendJSONLines(ctx context.Context, lines []byte) (report IngestReport, err error) {
	err = g.Call(ctx, http.MethodPost, "/v1/transactions", lines, &report)
	return report, err
}

// Settle releases everything recorded so far and returns the store's version. From another machine, it only closes the
// days that have ended.
func (g *Gateway) Settle(ctx context.Context) (uint64, error) {
	return g.postForVersion(ctx, "/v1/settle", nil)
}

// SetClock advances a manual clock, runs the releases that fall due and returns the store's version.
func (g *Gateway) SetClock(ctx context.Context, instant time.Time) (uint64, error) {
	return g.postForVersion(ctx, "/v1/clock", map[string]time.Time{"time": instant})
}

func (g *Gateway) postForVersion(ctx context.Context, path string, request any) (uint64, error) {
	var reply struct{ Version uint64 }
	err := g.Call(ctx, http.MethodPost, path, request, &reply)
	return reply.Version, err
}

// GetStatus returns the store's version and sync state.
func (g *Gateway) GetStatus(ctx context.Context) (status GatewayStatus, err error) {
	err = g.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

// WaitUntilAcked polls until a majority of the store's replicas has version on disk, or ctx is done.
func (g *Gateway) WaitUntilAcked(ctx context.Context, version uint64) error {
	const pollInterval = 20 * time.Millisecond
	for {
		status, err := g.GetStatus(ctx)
		if err != nil || status.AckedVersion >= version {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("store %s has acked_version %d, expected %d (connected: %t): %w",
				status.Store, status.AckedVersion, version, status.Connected, ctx.Err())
		}
	}
}

// GetTotals returns the store's recorded, released and withheld totals. On the store's machine it needs the gateway's
// own admin.token: with another copy it returns the released totals and a CodeForbidden error.
func (g *Gateway) GetTotals(ctx context.Context) (GatewayTotals, error) {
	var reply struct {
		GatewayTotals
		LocalTokenDirectory string `json:"local_token_directory"`
	}
	err := g.Call(ctx, http.MethodGet, "/v1/totals", nil, &reply)
	if err == nil && reply.LocalTokenDirectory != "" {
		err = NewError(http.StatusForbidden, CodeForbidden, "the recorded and withheld totals need the admin.token in %s; "+
			"GetReleasedTotals accepts any copy", reply.LocalTokenDirectory)
	}
	return reply.GatewayTotals, err
}

// GetReleasedTotals is GetTotals for a caller that reads neither Recorded nor Withheld, which may be zero.
func (g *Gateway) GetReleasedTotals(ctx context.Context) (totals GatewayTotals, err error) {
	err = g.Call(ctx, http.MethodGet, "/v1/totals", nil, &totals)
	return totals, err
}

// GetCells returns the released cells of an inclusive range of business dates.
func (g *Gateway) GetCells(ctx context.Context, from, to string) (cells GatewayCells, err error) {
	err = g.Call(ctx, http.MethodGet, "/v1/cells?"+url.Values{"from": {from}, "to": {to}}.Encode(), nil, &cells)
	return cells, err
}
