//go:build linux

package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/storesum/storesum/internal/tools/localcluster/postgrestest"
)

type database struct {
	*postgrestest.Server
	t *testing.T
}

func startDatabase(t *testing.T, settings ...string) database {
	t.Parallel()
	return database{postgrestest.Start(t, settings...), t}
}

func (db database) connect() *pgx.Conn {
	connection, err := pgx.Connect(db.t.Context(), db.URL)
	requireNoError(db.t, err)
	db.t.Cleanup(func() { _ = connection.Close(context.Background()) })
	return connection
}

func (db database) runScript(script string) {
	db.t.Helper()
	_, err := db.connect().Exec(db.t.Context(), script)
	requireNoError(db.t, err)
}

func (db database) openDestination() *postgresDestination {
	destination, err := NewPostgresDestination(db.URL, time.Minute)
	requireNoError(db.t, err)
	db.t.Cleanup(func() { _ = destination.Close() })
	return destination.(*postgresDestination)
}

// loadPage returns a destination that has applied buildPage(2, cents).
func (db database) loadPage(cents int64) *postgresDestination {
	db.t.Helper()
	destination := db.openDestination()
	requireNoError(db.t, retryPage(db.t, destination, cents))
	return destination
}

// retryPage does what a Feed does after a failure.
func retryPage(t *testing.T, destination Destination, cents int64) error {
	if _, err := destination.LoadCursor(t.Context()); err != nil {
		return err
	}
	return destination.ApplyPage(t.Context(), buildPage(2, cents))
}

func (db database) requireSales(cents int64) {
	db.t.Helper()
	rows, err := db.QueryTexts(`SELECT sum(sales_cents)::text FROM store_days
		UNION ALL SELECT sum(sales_cents)::text FROM category_days UNION ALL SELECT count(*)::text FROM store_groups`)
	requireNoError(db.t, err)
	if expected := []string{fmt.Sprint(2 * cents), fmt.Sprint(2 * cents), "1"}; !slices.Equal(rows, expected) {
		db.t.Fatalf("the two sums of sales and the number of groups are %v, expected %v", rows, expected)
	}
}

func requireTemporaryError(t *testing.T, err error, text string) {
	t.Helper()
	if _, isPermanent := errors.AsType[permanentError](err); isPermanent || !strings.Contains(fmt.Sprint(err), text) {
		t.Fatalf("the error is %v (permanent: %t), expected a temporary one with %q", err, isPermanent, text)
	}
}

func readReleasedDump(t *testing.T) string {
	dump, err := os.ReadFile("testdata/postgres-format-2.sql")
	requireNoError(t, err)
	return string(dump)
}

// A restore runs its statements one at a time. Its INSERT stands for a COPY, so each fails or succeeds whole.
func TestNoPageIsAppliedDuringARestore(t *testing.T) {
	db := startDatabase(t)
	running, statements := db.loadPage(50), strings.Split(strings.TrimSuffix(readReleasedDump(t), ";\n"), ";\n")
	db.runScript("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
	restore, lastKey := db.connect(), 0
	for index, statement := range statements {
		if strings.Contains(statement, "UNIQUE INDEX") || strings.Contains(statement, "PRIMARY KEY") {
			lastKey = index
		}
	}
	for index, statement := range statements {
		_, err := restore.Exec(t.Context(), statement)
		requireNoError(t, err)
		if index < lastKey {
			requireTemporaryError(t, retryPage(t, running, 70), "PostgreSQL")
		}
	}
	requireNoError(t, retryPage(t, running, 70))
	db.requireSales(70)
}

func TestRestoreCannotAddRowsToTablesThatTheFeedHasCreated(t *testing.T) {
	db := startDatabase(t)
	destination, restore := db.openDestination(), db.connect()
	_, err := destination.LoadCursor(t.Context())
	requireNoError(t, err)
	for statement := range strings.SplitSeq(readReleasedDump(t), ";\n") {
		if strings.HasPrefix(statement, "INSERT") {
			_, _ = restore.Exec(t.Context(), statement) // psql continues after an error.
		}
	}
	requireNoError(t, retryPage(t, destination, 70))
	db.requireSales(70)
}

func TestRunningFeedAppliesNoPageToIncompleteTables(t *testing.T) {
	for name, script := range map[string]string{
		"index":       "DROP INDEX storesum_days_store_day_idx; DELETE FROM storesum_parts",
		"detail rows": "DELETE FROM storesum_category_days_arrays",
	} {
		t.Run(name, func(t *testing.T) {
			db := startDatabase(t)
			destination := db.loadPage(100)
			db.runScript(script)
			requireTemporaryError(t, destination.ApplyPage(t.Context(), buildPage(2, 70)), "incomplete")
		})
	}
}

func TestReleasedTablesAreUpgradedWithTheirRowsAndGrants(t *testing.T) {
	db := startDatabase(t)
	db.runScript(readReleasedDump(t) + "CREATE ROLE \"Ann\"; GRANT SELECT ON ALL TABLES IN SCHEMA public TO \"Ann\"")
	destination := db.openDestination()
	if cursor, err := destination.LoadCursor(t.Context()); cursor != "100" || err != nil {
		t.Fatalf("the cursor is %q, error %v; expected 100", cursor, err)
	}
	db.requireSales(100)
	requireNoError(t, destination.ApplyPage(t.Context(), buildPage(2, 70)))
	db.requireSales(70)
	db.runScript(`SET ROLE "Ann"; SELECT FROM calendar, categories, currency, store_attributes, store_groups`)
}

func TestGrantOnViewsCoversEveryDocumentedTable(t *testing.T) {
	db := startDatabase(t)
	db.loadPage(100)
	grants, err := db.QueryTexts(
		"SELECT format('GRANT SELECT ON %I TO ann;', viewname) FROM pg_views WHERE schemaname = 'public'")
	requireNoError(t, err)
	db.runScript("CREATE ROLE ann; " + strings.Join(grants, " ") + `SET ROLE ann;
		SELECT FROM category_days JOIN calendar USING (day), categories, currency, store_attributes, store_groups`)
}

func TestPagesAreAppliedUnderAPublicationOfAllTables(t *testing.T) {
	db := startDatabase(t, "wal_level=logical")
	db.runScript("CREATE PUBLICATION everything FOR ALL TABLES")
	requireNoError(t, retryPage(t, db.loadPage(100), 70))
	db.requireSales(70)
}

func TestRetryLeavesAReadOnlyConnection(t *testing.T) {
	db := startDatabase(t)
	destination := db.loadPage(100)
	_, err := destination.connection.Exec(t.Context(), "SET default_transaction_read_only = on")
	requireNoError(t, err)
	requireTemporaryError(t, destination.ApplyPage(t.Context(), buildPage(2, 70)), "read-only")
	requireNoError(t, retryPage(t, destination, 70))
	db.requireSales(70)
}

// startCopy leaves a transaction that has locked the cursor's row in a COPY that gets no data.
func (db database) startCopy(begin string) {
	connection := db.connect()
	_, err := connection.Exec(db.t.Context(), begin+"; UPDATE storesum_feed SET format = format")
	requireNoError(db.t, err)
	_, err = io.WriteString(connection.PgConn().Conn(), "Q\x00\x00\x00\x29COPY storesum_unavailable FROM STDIN\x00")
	requireNoError(db.t, err)
	_, err = connection.PgConn().ReceiveMessage(db.t.Context())
	requireNoError(db.t, err)
}

func TestStandbyEndsTheSessionOfAFeedThatIsCutOffInACopy(t *testing.T) {
	db := startDatabase(t)
	standby := db.loadPage(100)
	db.startCopy(beginStatement)
	standby.stallTimeout = 0
	requireNoError(t, retryPage(t, standby, 70))
	db.requireSales(70)
}

func TestStandbyWithADefaultRoleEndsAStalledSession(t *testing.T) {
	db := startDatabase(t)
	db.runScript(`CREATE ROLE owner; CREATE USER feed IN ROLE owner; ALTER SCHEMA public OWNER TO owner;
		ALTER ROLE feed SET role = owner`)
	db.URL = strings.Replace(db.URL, "postgres@", "feed@", 1)
	standby := db.loadPage(100)
	db.startCopy(beginStatement)
	standby.stallTimeout = 0
	requireNoError(t, retryPage(t, standby, 70))
	db.requireSales(70)
}

func TestPagesAreAppliedUnderQuotedIdentifiers(t *testing.T) {
	db := startDatabase(t, "quote_all_identifiers=on")
	requireNoError(t, retryPage(t, db.loadPage(100), 70))
	db.requireSales(70)
}

// A pooler in transaction mode gives the connection, with its named statements, to the next client.
func TestFeedLeavesNoNamedStatement(t *testing.T) {
	db := startDatabase(t)
	destination := db.loadPage(100)
	requireNoError(t, destination.ApplyPage(t.Context(), buildPage(2, 70)))
	var statementCount int
	requireNoError(t, destination.connection.QueryRow(t.Context(), "SELECT count(*) FROM pg_prepared_statements",
		pgx.QueryExecModeSimpleProtocol).Scan(&statementCount))
	if statementCount != 0 {
		t.Errorf("the connection has %d named statements, expected 0", statementCount)
	}
	db.requireSales(70)
}

func TestLockOfAnotherProgramIsReportedAndKept(t *testing.T) {
	db := startDatabase(t)
	destination := db.loadPage(100)
	db.startCopy("BEGIN")
	destination.stallTimeout = 0
	requireTemporaryError(t, retryPage(t, destination, 70), "lock timeout")
}

func TestOnceEndsAtItsTimeoutWhileATableIsLocked(t *testing.T) {
	db := startDatabase(t)
	db.loadPage(100)
	db.runScript("BEGIN; LOCK storesum_feed")
	f := newOnceFeed(nil, nil)
	f.Timeout = 100 * time.Millisecond
	destination, err := NewPostgresDestination(db.URL, f.GetTransactionTimeout())
	requireNoError(t, err)
	defer destination.Close()
	f.Destination = destination
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := f.Run(ctx); !strings.Contains(fmt.Sprint(err), "no progress within --timeout") {
		t.Fatalf("the error is %v, expected one about --timeout", err)
	}
}

func TestRefusalWithoutTLSIsPermanentOnlyIfTheHandshakeWasNotLost(t *testing.T) {
	for sslReply, isExpectedPermanent := range map[string]bool{"S": false, "N": true} {
		listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
		requireNoError(t, err)
		go func() {
			for _, reply := range []string{sslReply, "E\x00\x00\x00\x13SFATAL\x00C28000\x00\x00"} {
				if connection, err := listener.Accept(); err == nil {
					_, _ = connection.Read(make([]byte, 1024))
					_, _ = io.WriteString(connection, reply)
					_ = connection.Close()
				}
			}
		}()
		destination, err := NewPostgresDestination("postgres://ann@"+listener.Addr().String(), time.Minute)
		requireNoError(t, err)
		_, err = destination.LoadCursor(t.Context())
		_, isPermanent := errors.AsType[permanentError](err)
		if isPermanent != isExpectedPermanent || !strings.Contains(fmt.Sprint(err), "28000") {
			t.Errorf("after the reply %s, the error is %v (permanent: %t)", sslReply, err, isPermanent)
		}
		requireNoError(t, listener.Close())
	}
}

func TestErrorOfAConnectionStringHasNoPassword(t *testing.T) {
	for _, url := range []string{
		"host=a password = SECRET sslmode=verify-full sslrootcert=/absent", "host=a password='a SECRET",
		"postgres://ann:SECRET@a:port", "postgres://a?password=SECRET&sslmode=other", "postgres://ann:SECRET/x@a",
		"host=a password=my SECRET", "postgres://ann:SECRET%zz@a",
	} {
		if _, err := NewPostgresDestination(url, time.Minute); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("the error for %q is %v, expected one without the password", url, err)
		}
	}
}
