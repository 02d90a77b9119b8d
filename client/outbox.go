package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/vfs"
)

// maxTransactionBytes is a gateway's limit for the JSON of one transaction.
const maxTransactionBytes = 1 << 20

// ErrOutboxFull reports that OutboxConfig.MaxBytes is used up by undelivered transactions, or that the disk is full.
var ErrOutboxFull = outbox.ErrFull

// OutboxConfig holds the parameters of OpenOutbox.
type OutboxConfig struct {
	// Directory is created if needed, and locked. It belongs to this outbox alone, and to the store of the first gateway
	// that replies. Flush and Append fail at another store's gateway.
	Directory string
	// Lane is one of the store's lanes in the chain file. No other outbox may use it.
	Lane string
	// Gateways has the store's gateway and its standby, if any, with the POS token.
	Gateways []*Gateway
	// Key is at least 32 random bytes. It encrypts the transactions, with their shopper ids. Keep it outside Directory.
	Key []byte
	// MaxBytes bounds the directory. The default is 4 GiB. Delivered transactions are deleted early to stay within it.
	// A full disk deletes none, so set it below the disk's free space.
	MaxBytes int64
	// Retention is how long a delivered transaction stays, for a gateway that loses its disk. It should be three
	// correction windows and 8 days. The default is 98 days.
	Retention time.Duration
	// OnRejection, unless nil, is called with each rejection by a gateway, which also lists it. It can be called
	// concurrently, and again after a replay. Rejection.Line is 0.
	OnRejection func(Rejection)
	// GetTime replaces time.Now, for a gateway with a manual clock.
	GetTime func() time.Time
}

// Outbox saves a till's transactions on its own disk, and delivers them in the background. It resumes from each
// gateway's cursor, so a gateway on an empty or old disk gets what it lacks. It is safe for concurrent use.
type Outbox struct {
	directory *vfs.LockedDirectory
	queue     *outbox.Outbox
	sender    *outbox.Sender
	cancel    context.CancelFunc
	stopped   chan struct{}
}

// OpenOutbox opens or creates an outbox, and starts its delivery. It needs no reachable gateway.
func OpenOutbox(config OutboxConfig) (*Outbox, error) {
	if err := lane.CheckID(config.Lane); err != nil {
		return nil, fmt.Errorf("OutboxConfig.Lane %w", err)
	}
	if len(config.Gateways) == 0 || config.Directory == "" {
		return nil, errors.New("OutboxConfig needs Directory and at least one of Gateways")
	}
	directory, err := vfs.Lock(config.Directory)
	if err != nil {
		return nil, err
	}
	queue, err := outbox.Open(outbox.Config{
		Directory: directory, Key: config.Key, MaxBytes: config.MaxBytes, Retention: config.Retention,
		GetTime: config.GetTime,
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", config.Directory, err), directory.Close())
	}
	delivery := outbox.SenderConfig{Lane: config.Lane}
	for _, gateway := range config.Gateways {
		delivery.Gateways = append(delivery.Gateways, gateway)
	}
	if config.OnRejection != nil {
		delivery.OnReport = func(_ uint64, _ int, report outbox.Report) {
			for _, rejection := range report.Rejected {
				rejection.Line = 0
				config.OnRejection(Rejection(rejection))
			}
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	o := &Outbox{directory, queue, outbox.NewSender(queue, delivery), cancel, make(chan struct{})}
	go func() {
		defer close(o.stopped)
		_ = o.sender.Run(ctx) // Append and Close return the same failure.
	}()
	return o, nil
}

// Append returns once all of transactions are on this machine's disk. It waits for no gateway. After ErrOutboxFull,
// nothing is saved. After an error of the disk, call Close and OpenOutbox, and append the same transactions again.
// Unless the store has tills_retry, the lane is missing for the time of an error and the dates of transactions, and a
// return or void among them makes the correction window unverified.
func (o *Outbox) Append(transactions ...Transaction) (err error) {
	summary := summarizeTransactions(transactions)
	defer func() {
		if err != nil {
			o.queue.RecordRefusal(summary)
		}
	}()
	lines := make([][]byte, len(transactions))
	for index, transaction := range transactions {
		lines[index], err = json.Marshal(transaction)
		if err == nil && len(lines[index]) > maxTransactionBytes {
			err = fmt.Errorf("it has %d bytes; the limit is %d", len(lines[index]), maxTransactionBytes)
		}
		if err != nil {
			return fmt.Errorf("encode transaction %q: %w", transaction.ID, err)
		}
	}
	if err := o.sender.CheckStore(); err != nil {
		return err
	}
	if err := o.queue.Stage(lines, summary.LatestTime, nil); err != nil {
		return err
	}
	return o.queue.Commit()
}

func summarizeTransactions(transactions []Transaction) (summary outbox.RefusedLines) {
	for _, transaction := range transactions {
		if instant := transaction.Time; summary.EarliestTime.IsZero() || instant.Before(summary.EarliestTime) {
			summary.EarliestTime = cmp.Or(instant, summary.EarliestTime)
		}
		if transaction.Time.After(summary.LatestTime) {
			summary.LatestTime = transaction.Time
		}
		summary.HasRefund = summary.HasRefund || transaction.OriginalID != ""
	}
	return summary
}

// Flush waits until a gateway has saved everything appended so far, or ctx is done.
func (o *Outbox) Flush(ctx context.Context) error { return o.sender.Flush(ctx) }

// SignOff is Flush for a till that is about to be switched off until the given time, at most 31 days ahead. The lane is
// not missing meanwhile. The next Append or OpenOutbox ends the sign-off.
func (o *Outbox) SignOff(ctx context.Context, until time.Time) error {
	o.sender.SetSignOff(until)
	return o.sender.Flush(ctx)
}

// CountUndelivered returns the number of transactions that no gateway is known to have saved.
func (o *Outbox) CountUndelivered() uint64 {
	status := o.queue.GetStatus()
	return status.NextSequence - status.DeliveredSequence
}

// Close stops the delivery without waiting for it, and unlocks the directory.
func (o *Outbox) Close() error {
	o.cancel()
	<-o.stopped
	return errors.Join(o.queue.Close(), o.directory.Close())
}
