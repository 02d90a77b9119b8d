package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/storesum/storesum/client/model"
)

const (
	connectTimeout = 10 * time.Second
	// invalidSchemaCode is the SQLSTATE for a search_path without a schema that the user may use.
	invalidSchemaCode = "3F000"
	// creationLockKey, "storesum" in ASCII, is the advisory lock under which a feed looks for its tables and creates them.
	creationLockKey = 0x73746f726573756d
	// beginStatement starts each transaction. The timeout frees the cursor's row if this process is paused or cut off.
	// The statements look up a few keys, whatever the statistics say during a load.
	beginStatement = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '1min';
		SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off;
		SET LOCAL jit = off`
)

var errCursorMoved = errors.New("another feed has moved the cursor, or the database has lost transactions")

// postgresDestination commits each page with its cursor, on the condition that the saved cursor is the one that the
// page follows. So any number of feeds can run on one database.
type postgresDestination struct {
	config     *pgx.ConnConfig
	connection *pgx.Conn
	cursor     string
}

// NewPostgresDestination returns the tables in the first schema of the search path of the database at url.
func NewPostgresDestination(url string) (Destination, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, fmt.Errorf("--postgres: %w", err)
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], "storesum feed")
	return &postgresDestination{config: config}, nil
}

func (d *postgresDestination) Close() error {
	if d.connection == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	return d.connection.Close(ctx)
}

// classifyError marks the errors of credentials, privileges, data, and missing or conflicting objects as permanent.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("PostgreSQL: %w", err)
	failure, isFromServer := errors.AsType[*pgconn.PgError](err)
	if isFromServer && failure.Code == invalidSchemaCode {
		err = fmt.Errorf("%w; create the schema of search_path, and grant this user USAGE and CREATE on it", err)
	}
	isInClass := func(class string) bool { return strings.HasPrefix(failure.Code, class) }
	if isFromServer && slices.ContainsFunc([]string{"22", "23", "28", "3D", "3F", "42"}, isInClass) {
		return permanentError{err}
	}
	return err
}

func (d *postgresDestination) runTransaction(ctx context.Context, run func(pgx.Tx) error) error {
	return classifyError(pgx.BeginTxFunc(ctx, d.connection, pgx.TxOptions{BeginQuery: beginStatement}, run))
}

func (d *postgresDestination) LoadCursor(ctx context.Context) (cursor string, err error) {
	if d.connection == nil || d.connection.IsClosed() {
		d.connection, err = pgx.ConnectConfig(ctx, d.config)
		if err != nil {
			return "", classifyError(err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	err = d.runTransaction(ctx, func(transaction pgx.Tx) error {
		if err := createTables(ctx, transaction); err != nil {
			return err
		}
		var format int
		err := transaction.QueryRow(ctx, "SELECT format, cursor FROM storesum_feed").Scan(&format, &d.cursor)
		if err == nil && format != postgresFormat {
			return permanentError{fmt.Errorf("the tables have format %d, expected %d; use an empty schema",
				format, postgresFormat)}
		}
		return err
	})
	return d.cursor, err
}

// createTables does nothing if they exist. It fails, and replaces nothing, if another object has one of their names.
func createTables(ctx context.Context, transaction pgx.Tx) error {
	var exists bool
	_, err := transaction.Exec(ctx, "SELECT pg_advisory_xact_lock($1)", int64(creationLockKey))
	if err == nil {
		err = transaction.QueryRow(ctx, `SELECT EXISTS (
			SELECT FROM pg_tables WHERE schemaname = current_schema() AND tablename = 'storesum_feed')`).Scan(&exists)
	}
	if err != nil || exists {
		return err
	}
	var script strings.Builder
	for _, t := range slices.Concat(postgresDetailTables[:], dimensionTables, []*table{daysTable, unavailableTable}) {
		var definitions []string
		for _, c := range t.columns {
			definitions = append(definitions, c.name+" "+string(c.valueType))
		}
		fmt.Fprintf(&script, "CREATE TABLE %s (%s);\n", t.name, strings.Join(definitions, ", "))
	}
	for _, t := range []*table{daysTable, storesTable, categoriesTable, calendarTable, unavailableTable} {
		fmt.Fprintf(&script, "ALTER TABLE %s ADD PRIMARY KEY (%s);\n", t.name, t.columns[0].name)
	}
	for index, t := range postgresDetailTables {
		fmt.Fprintf(&script, "ALTER TABLE %s ADD PRIMARY KEY (day_id, part);\n", t.name)
		if t != detailTables[index] {
			script.WriteString(formatArrayView(detailTables[index], t))
		}
	}
	fmt.Fprintf(&script, `CREATE UNIQUE INDEX ON storesum_days (store, day);
		CREATE INDEX ON storesum_days (day);
		CREATE TABLE storesum_parts (day_id bigint PRIMARY KEY, hashes bytea NOT NULL);
		ALTER TABLE storesum_parts ALTER hashes SET STORAGE EXTERNAL;
		CREATE TABLE storesum_feed (format integer, cursor text, next_day_id bigint, caught_up_at timestamptz);
		ALTER TABLE storesum_feed ALTER cursor SET STORAGE EXTERNAL;
		INSERT INTO storesum_feed VALUES (%d, '', 1, NULL);
		CREATE VIEW feed_status AS SELECT caught_up_at FROM storesum_feed;`, postgresFormat)
	_, err = transaction.Exec(ctx, script.String()+strings.ReplaceAll(viewsSQL, "CREATE OR REPLACE", "CREATE"))
	return err
}

func (d *postgresDestination) ApplyPage(ctx context.Context, page *model.Changes) error {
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
		if _, err := transaction.Exec(ctx, "DELETE FROM "+t.name); err != nil { // TRUNCATE would wait for readers.
			return err
		}
		if err := copyRows(ctx, transaction, t, func(w *copyWriter) { w.writeDimension(t, page) }); err != nil {
			return err
		}
	}
	return nil
}
