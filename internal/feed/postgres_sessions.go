package feed

// A feed that is paused or cut off leaves a session that holds the cursor's row. PostgreSQL's timeouts end it only
// between two statements: one that waits for the rest of a COPY is not idle, and ignores statement_timeout.

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// stalledSessionsQuery lists the feeds' sessions of this role that have been in one statement for the interval $1, and
// wait for their client. The progress of each changes with the statement, and with each 64 KiB of a COPY.
const stalledSessionsQuery = `SELECT pid, concat_ws(' ', pid, query_start, bytes_processed) AS progress
	FROM pg_stat_activity a LEFT JOIN pg_stat_progress_copy USING (pid)
	WHERE a.datname = current_database() AND usename = session_user AND wait_event_type = 'Client'
		AND query_start < now() - $1::interval AND pid IN (
			SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND (classid::bigint << 32 | objid::bigint) = ` +
	transactionLockKey + ")"

// progressCheckDivisor gives the share of stallTimeout over which a session must receive nothing.
const progressCheckDivisor = 12

// endStalledSessions rolls back the transactions of feeds that are silent in a statement that began stallTimeout ago.
func endStalledSessions(ctx context.Context, connection *pgx.Conn, stallTimeout time.Duration) error {
	var progress []string
	err := runAsSessionUser(ctx, connection, func(transaction pgx.Tx) error {
		return transaction.QueryRow(ctx, "SELECT array_agg(progress) FROM ("+stalledSessionsQuery+") s",
			stallTimeout).Scan(&progress)
	})
	if err != nil || len(progress) == 0 {
		return err
	}
	if err := sleepFor(ctx, stallTimeout/progressCheckDivisor); err != nil {
		return err
	}
	const statement = "SELECT pg_terminate_backend(pid) FROM (" + stalledSessionsQuery + ") s WHERE progress = ANY ($2)"
	return runAsSessionUser(ctx, connection, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, statement, stallTimeout, progress)
		return err
	})
}

// runAsSessionUser leaves any default role, which can neither see nor end the sessions of the user that has assumed it.
// Each transaction has its own snapshot of pg_stat_activity.
func runAsSessionUser(ctx context.Context, connection *pgx.Conn, run func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL ROLE NONE"}, run)
}
