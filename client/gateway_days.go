package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// maxCommandItemCount keeps a request with ids or messages under the gateway's limit of 1 MiB.
const maxCommandItemCount = 256

// ControlTotals are the tills' own totals of one business day. They never leave the store.
type ControlTotals struct {
	SalesCents  int64 `json:"sales_cents"`
	RefundCents int64 `json:"refund_cents"` // By the day of the return.
	Footfall    int64 `json:"footfall"`
	// TransactionCount counts the sales, returns and voids that are dated on the day. Nil is not compared.
	TransactionCount *int64 `json:"transaction_count,omitempty"`
	// Units are those of the sales, before returns. Nil is not compared.
	Units *int64 `json:"units,omitempty"`
}

// DayClose is the reply of POST /v1/days/{date}/close.
type DayClose struct {
	Version uint64 `json:"version"`
	// HasMismatch is set if the day is a gap because its control totals differ from its transactions.
	HasMismatch bool `json:"control_total_mismatch"`
	// Differences holds each control total minus the recorded one. Only a caller on the store's machine gets it.
	Differences ControlTotals `json:"differences"`
}

// CloseDay closes a business day that has ended, and accepts the POS token. totals may be nil.
func (g *Gateway) CloseDay(ctx context.Context, date string, totals *ControlTotals) (result DayClose, err error) {
	err = g.Call(ctx, http.MethodPost, "/v1/days/"+url.PathEscape(date)+"/close", totals, &result)
	return result, err
}

// RejectedReceipt is a receipt that the caller could not turn into a Transaction.
type RejectedReceipt struct {
	ID      string `json:"id"`
	Date    string `json:"date"`    // The business date, as YYYY-MM-DD.
	Message string `json:"message"` // Its first 300 characters are kept.
	// OriginalID names the transaction that the receipt voids or returns. Once recorded, its day is a gap while Date is.
	OriginalID string `json:"original_id,omitempty"`
	// IsVoid keeps control totals from ending the gaps, since they need not count the void of another day's sale.
	IsVoid bool `json:"is_void,omitempty"`
	// HasDerivedID is set if an import has derived OriginalID, so that the original can be recorded under another.
	HasDerivedID bool `json:"derived_id,omitempty"`
}

// ReportRejections lists the receipts' days as gaps, until a transaction with each ID is sent or ResolveRejections
// names it. A repeat adds nothing.
func (g *Gateway) ReportRejections(ctx context.Context, receipts []RejectedReceipt) error {
	for chunk := range slices.Chunk(slices.Clone(receipts), maxCommandItemCount) {
		for index := range chunk {
			chunk[index].Message = fmt.Sprintf("%.300s", chunk[index].Message)
		}
		if _, err := g.postForVersion(ctx, "/v1/rejected", map[string]any{"rejected": chunk}); err != nil {
			return err
		}
	}
	return nil
}

// ResolveRejections removes the rejected entries that have one of ids, and the gaps that they caused.
func (g *Gateway) ResolveRejections(ctx context.Context, ids []string) error {
	for chunk := range slices.Chunk(ids, maxCommandItemCount) {
		if _, err := g.postForVersion(ctx, "/v1/rejected/resolve", map[string]any{"ids": chunk}); err != nil {
			return err
		}
	}
	return nil
}

// RejectedEntry is an unresolved rejection.
type RejectedEntry struct {
	Sequence int64  `json:"sequence"`
	ID       string `json:"id"`
	Code     string `json:"code"` // "reported" for one from ReportRejections.
	Message  string `json:"message"`
	Day      string `json:"day"` // The business date that is listed as a gap.
	// IsMalformedVoid is set if control totals do not end the gap. Only a local caller gets it.
	IsMalformedVoid bool `json:"is_malformed_void"`
}

// ListRejected returns the unresolved rejections, oldest first. Only a local caller gets ID and Message.
func (g *Gateway) ListRejected(ctx context.Context) ([]RejectedEntry, error) {
	var reply struct {
		Rejected []RejectedEntry `json:"rejected"`
	}
	err := g.Call(ctx, http.MethodGet, "/v1/rejected", nil, &reply)
	return reply.Rejected, err
}

// RecordedTransaction describes a transaction whose raw data the gateway still has.
type RecordedTransaction struct {
	ID   string    `json:"id"`
	Type string    `json:"type"`
	Time time.Time `json:"time"` // In whole seconds.
	// OriginalID is nil from a gateway that does not list links.
	OriginalID *string `json:"original_id"`
	// Units and AmountCents sum the lines of a sale or return, and are 0 for a void.
	Units       int64 `json:"units"`
	AmountCents int64 `json:"amount_cents"`
	// OwnRefundCents sums the lines of a void whose original was unknown at its arrival.
	OwnRefundCents int64 `json:"own_refund_cents,omitempty"`
	// HasDerivedID is set if an import of CSV or POSLog has derived ID.
	HasDerivedID bool `json:"derived_id,omitempty"`
}

// ListTransactions returns the retained transactions of the business dates, in order of arrival. A caller that is not
// on the store's machine gets CodeForbidden.
func (g *Gateway) ListTransactions(ctx context.Context, dates []string) ([]RecordedTransaction, error) {
	var transactions []RecordedTransaction
	request := map[string]any{"dates": dates}
	for {
		var page struct {
			Transactions []RecordedTransaction `json:"transactions"`
			NextCursor   int64                 `json:"next_cursor"`
		}
		if err := g.Call(ctx, http.MethodPost, "/v1/transactions/list", request, &page); err != nil {
			return nil, err
		}
		transactions = append(transactions, page.Transactions...)
		if page.NextCursor == 0 {
			return transactions, nil
		}
		request["cursor"] = page.NextCursor
	}
}
