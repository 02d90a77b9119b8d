package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/storesum/storesum/client/model"
)

const (
	connectTimeout = 10 * time.Second
	// defaultStallTimeout is how long a paused or cut-off feed can hold the cursor's row.
	defaultStallTimeout = time.Minute
	// invalidSchemaCode is the SQLSTATE for a search_path without a schema that the user may use.
	invalidSchemaCode = "3F000"
	// invalidAuthorizationCode is the SQLSTATE for a connection that pg_hba.conf refuses, such as one without TLS.
	invalidAuthorizationCode = "28000"
	// creationLockKey, "storesum" in ASCII, is the advisory lock under which a feed looks for its tables and creates them.
	creationLockKey = 0x73746f726573756d
	// transactionLockKey, which follows it, is shared by the feeds' transactions, and tells them from any other.
	transactionLockKey = "8319396948779169134"
	// beginStatement starts each transaction. The first timeout frees the cursor's row if this process is paused or cut
	// off, and the second makes it report a lock that it waits for. The statements look up a few keys, whatever the
	// statistics say during a load.
	beginStatement = `BEGIN ISOLATION LEVEL READ COMMITTED;
		SET LOCAL idle_in_transaction_session_timeout = '1min'; SET LOCAL lock_timeout = '5s';
		SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off;
		SET LOCAL jit = off; SELECT pg_advisory_xact_lock_shared(` + transactionLockKey + ")"
)

var (
	errCursorMoved      = errors.New("another feed has moved the cursor, or the database has lost transactions")
	errIncompleteTables = errors.New(
		"the tables are incomplete; unless a restore of the database is in progress, drop and recreate the schema")
)

// postgresDestination commits each page with its cursor, on the condition that the saved cursor is the one that the
// page follows. So any number of feeds can run on one database.
type postgresDestination struct {
	config                           *pgx.ConnConfig
	transactionTimeout, stallTimeout time.Duration
	connection                       *pgx.Conn
	cursor                           string
	// hasLoadedCursor shows that the settings are right, so that a missing object or privilege can come back.
	hasLoadedCursor bool
}

// NewPostgresDestination returns the tables in the first schema of the search path of the database at url.
func NewPostgresDestination(url string, transactionTimeout time.Duration) (Destination, error) {
	config, err := pgx.ParseConfig(url)
	if failure, hasURL := errors.AsType[*pgconn.ParseConfigError](err); hasURL {
		failure.ConnString = "--postgres" // pgx cannot find the password in every spelling.
	}
	if err != nil {
		return nil, err
	}
	if config.ValidateConnect == nil {
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	// A pooler in transaction mode would keep a named statement for the next client. This mode still uses binary values.
	if config.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
		config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], "storesum feed")
	return &postgresDestination{config: config, transactionTimeout: transactionTimeout, stallTimeout: defaultStallTimeout},
		nil
}

func (d *postgresDestination) Close() error {
	if d.connection == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	return d.connection.Close(ctx)
}

// classifyError marks the errors of data as permanent. So are those of credentials, privileges, and missing or
// conflicting objects, until the settings have worked once: a restore or a failover causes them for a while.
func (d *postgresDestination) classifyError(err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("PostgreSQL: %w", err)
	failure, isFromServer := errors.AsType[*pgconn.PgError](err)
	// Under sslmode=prefer, an attempt without TLS follows a lost handshake, and its refusal says nothing of the first.
	if !isFromServer || failure.Code == invalidAuthorizationCode && hasLostConnection(err) {
		return err
	}
	if failure.Code == invalidSchemaCode {
		err = fmt.Errorf("%w; create the schema of search_path, and grant this user USAGE and CREATE on it", err)
	}
	isInClass := func(class string) bool { return strings.HasPrefix(failure.Code, class) }
	if isInClass("22") || !d.hasLoadedCursor && slices.ContainsFunc([]string{"23", "28", "3D", "3F", "42"}, isInClass) {
		return permanentError{err}
	}
	return err
}

func hasLostConnection(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

func (d *postgresDestination) runTransaction(ctx context.Context, run func(pgx.Tx) error) error {
	return d.classifyError(pgx.BeginTxFunc(ctx, d.connection, pgx.TxOptions{BeginQuery: beginStatement}, run))
}

// LoadCursor always connects anew: after a failover, the last connection can lead to a server that is read-only.
func (d *postgresDestination) LoadCursor(ctx context.Context) (cursor string, err error) {
	_ = d.Close() // The connection may have failed.
	ctx, cancel := context.WithTimeout(ctx, d.transactionTimeout)
	defer cancel()
	d.connection, err = pgx.ConnectConfig(ctx, d.config)
	if err == nil {
		err = endStalledSessions(ctx, d.connection, d.stallTimeout)
	}
	if err != nil {
		return "", d.classifyError(err)
	}
	err = d.runTransaction(ctx, func(transaction pgx.Tx) error { return d.prepareTables(ctx, transaction) })
	d.hasLoadedCursor = d.hasLoadedCursor || err == nil
	return d.cursor, err
}

// prepareTables creates or upgrades the tables if needed, and reads their cursor.
func (d *postgresDestination) prepareTables(ctx context.Context, transaction pgx.Tx) error {
	if err := createTables(ctx, transaction); err != nil {
		return err
	}
	var format int
	err := transaction.QueryRow(ctx, "SELECT format, cursor FROM storesum_feed").Scan(&format, &d.cursor)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return fmt.Errorf("%w: storesum_feed has no row", errIncompleteTables)
	case err != nil:
		return err
	case format != postgresFormat && format != firstPostgresFormat:
		return permanentError{fmt.Errorf("the tables have format %d, expected %d or %d; use an empty schema",
			format, firstPostgresFormat, postgresFormat)}
	}
	if err := verifyKeys(ctx, transaction, format); err != nil || format == postgresFormat {
		return err
	}
	return upgradeTables(ctx, transaction)
}

func (d *postgresDestination) ApplyPage(ctx context.Context, page *model.Changes) error {
	ctx, cancel := context.WithTimeout(ctx, d.transactionTimeout)
	defer cancel()
	err := d.runTransaction(ctx, func(transaction pgx.Tx) error {
		// This locks the row, so the transactions of all feeds run one after another.
		var firstID int64
		err := transaction.QueryRow(ctx, `UPDATE storesum_feed SET next_day_id = next_day_id + $3,
				cursor = CASE WHEN cursor = $2 THEN cursor ELSE $2 END, -- An unchanged value is not written again.
				caught_up_at = CASE WHEN $4 THEN caught_up_at ELSE now() END
			WHERE cursor = $1 RETURNING next_day_id - $3`,
			d.cursor, page.Cursor, len(page.StoreDays), page.HasMore).Scan(&firstID)
		if errors.Is(err, pgx.ErrNoRows) {
			return errCursorMoved
		}
		if err == nil { // The row's lock keeps a restore from dropping these tables and loading others meanwhile.
			err = verifyKeys(ctx, transaction, postgresFormat)
		}
		if err == nil && page.Cursor != d.cursor {
			err = replaceDimensions(ctx, transaction, page)
		}
		if err != nil || len(page.StoreDays)+len(page.DeletedStores) == 0 {
			return err
		}
		return replaceStoreDays(ctx, transaction, page, firstID)
	})
	d.cursor = page.Cursor
	return err
}

func replaceDimensions(ctx context.Context, transaction pgx.Tx, page *model.Changes) error {
	tables := []*table{unavailableTable}
	if page.Dimensions != nil {
		tables = append(tables, dimensionTables...)
	}
	for _, t := range tables {
		// TRUNCATE would wait for readers.
		if _, err := transaction.Exec(ctx, "DELETE FROM "+getPostgresName(t)); err != nil {
			return err
		}
		if err := copyRows(ctx, transaction, t, func(w *copyWriter) { w.writeDimension(t, page) }); err != nil {
			return err
		}
	}
	return nil
}
