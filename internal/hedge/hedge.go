// Package hedge is the failover policy of the analyst client and of the query coordinator: it decides when a request
// goes to another replica too, and when a replica is given up. Each of them only reports what it can observe, as a
// Progress: the client has probes, and the coordinator has heartbeats and cost estimates.
package hedge

import (
	"context"
	"time"
)

// Progress is the caller's diagnosis of an unfinished primary.
type Progress int

const (
	// Working means that a backup would only add load. A running one is cancelled.
	Working Progress = iota
	// Late can be true of every node at once, so a backup needs a token from the Limiter.
	Late
	// Stalled starts a backup without a token.
	Stalled
	// Lost is Stalled, and also ends the primary once the backup has failed.
	Lost
)

// backupState is the progress of a call's backup.
type backupState int

const (
	backupIdle backupState = iota
	backupRunning
	backupFailed
)

// Call is one request with an outcome of type T. Backup usually runs another Call on the remaining replicas.
type Call[T any] struct {
	// Replica is the node of Primary.
	Replica *Replica
	Limiter *Limiter
	// Primary and Backup must return promptly once their context ends.
	Primary, Backup func(context.Context) T
	// IsFinal reports whether an outcome ends the call. Any other outcome is a failure.
	IsFinal func(T) bool
	// Combine returns the call's outcome after the primary has failed, or has lost to the backup.
	Combine func(primary, backup T) T
	// Delay is how long the primary runs before the first Check.
	Delay time.Duration
	// Check also returns the delay until its next call.
	Check func() (Progress, time.Duration)
}

// Run returns the call's outcome. The primary runs on the caller's goroutine, so a call that ends within Delay starts
// no other goroutine.
func (c *Call[T]) Run(ctx context.Context) T {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	primaryContext, cancelPrimary := context.WithCancel(ctx)
	defer cancelPrimary()
	primaryFailed, backups := make(chan struct{}), make(chan T, 1)
	timer := time.AfterFunc(c.Delay, func() { backups <- c.monitorPrimary(ctx, primaryFailed, cancelPrimary) })
	primary := c.runPrimary(primaryContext)
	isMonitored := !timer.Stop()
	if c.IsFinal(primary) || ctx.Err() != nil {
		return primary
	}
	close(primaryFailed)
	if !isMonitored {
		backups <- c.Backup(ctx)
	}
	backup := <-backups
	if ctx.Err() != nil {
		return primary
	}
	return c.Combine(primary, backup)
}

func (c *Call[T]) runPrimary(ctx context.Context) T {
	c.Replica.pendingCount.Add(1)
	defer c.Replica.pendingCount.Add(-1)
	outcome := c.Primary(ctx)
	if c.IsFinal(outcome) {
		c.Replica.answerTime.Store(new(time.Now()))
	}
	return outcome
}

// monitorPrimary acts on each Check, and returns the backup's outcome, which is invalid if ctx has ended.
func (c *Call[T]) monitorPrimary(ctx context.Context, primaryFailed <-chan struct{}, cancelPrimary func()) (backup T) {
	state, cancelBackup := backupIdle, func() {}
	var outcomes <-chan T // Nil unless the backup is running.
	for ctx.Err() == nil {
		progress, delay := c.Check()
		switch {
		case state == backupIdle && (progress >= Stalled || progress == Late && c.Limiter.TakeToken()):
			state = backupRunning
			outcomes, cancelBackup = c.startBackup(ctx)
		case state == backupRunning && progress == Working:
			cancelBackup()
			state, outcomes = backupIdle, nil
		case state == backupFailed && progress == Lost:
			cancelPrimary()
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		case backup = <-outcomes:
			if c.IsFinal(backup) {
				cancelPrimary()
				return backup
			}
			state, outcomes = backupFailed, nil
		case <-primaryFailed:
			switch state {
			case backupIdle:
				return c.Backup(ctx)
			case backupRunning:
				return <-outcomes
			}
			return backup
		}
	}
	return backup
}

func (c *Call[T]) startBackup(ctx context.Context) (<-chan T, func()) {
	ctx, cancel := context.WithCancel(ctx)
	outcomes := make(chan T, 1)
	go func() { outcomes <- c.Backup(ctx) }()
	return outcomes, cancel
}
