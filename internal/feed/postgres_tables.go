package feed

// The creation, the upgrade and the verification of the tables. See journal/decisions/feed-recovery.md.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// firstPostgresFormat is that of 0.5.0. A new schema starts in it, so that one script makes the current format.
const firstPostgresFormat = 2

// uniqueKey names a unique index. The first of a table's is its primary key.
type uniqueKey struct{ tableName, columns string }

// renamedTables are stored under getPostgresName, and have a view with their own name.
var renamedTables = []*table{attributesTable, groupsTable, categoriesTable, calendarTable, currencyTable}

// addedKeys are those that firstPostgresFormat lacks. Without a key, a published table takes no UPDATE or DELETE.
var addedKeys = []uniqueKey{
	{"storesum_feed", "format"}, {getPostgresName(currencyTable), "currency_decimals"},
	{getPostgresName(attributesTable), "store, attribute"}, {getPostgresName(groupsTable), "store, store_group"},
}

func getPostgresName(t *table) string {
	if slices.Contains(renamedTables, t) {
		return "storesum_" + t.name
	}
	return t.name
}

// listKeys returns the unique indexes of the tables in format.
func listKeys(format int) []uniqueKey {
	keys := []uniqueKey{{"storesum_parts", "day_id"}}
	for _, t := range []*table{daysTable, storesTable, categoriesTable, calendarTable, unavailableTable} {
		name := getPostgresName(t)
		if format == firstPostgresFormat {
			name = t.name
		}
		keys = append(keys, uniqueKey{name, t.columns[0].name})
	}
	for _, t := range postgresDetailTables {
		keys = append(keys, uniqueKey{t.name, "day_id, part"})
	}
	if format > firstPostgresFormat {
		keys = append(keys, addedKeys...)
	}
	return append(keys, uniqueKey{daysTable.name, "store, day"})
}

// verifyKeys fails unless each table has its unique indexes. A restore from a dump builds a table's indexes after its
// rows, so the cursor describes the rows only once all of them exist.
func verifyKeys(ctx context.Context, transaction pgx.Tx, format int) error {
	var tableNames, columns []string
	for _, key := range listKeys(format) {
		tableNames, columns = append(tableNames, key.tableName), append(columns, key.columns)
	}
	var missing string
	err := transaction.QueryRow(ctx, `SELECT coalesce(string_agg(format('%s (%s)', name, columns), ', '), '')
		FROM unnest($1::text[], $2::text[]) k (name, columns) WHERE NOT EXISTS (
			SELECT FROM pg_index WHERE indrelid = to_regclass(name) AND indisunique AND indisvalid AND columns = (
				SELECT string_agg(coalesce(attname, ''), ', ' ORDER BY n) FROM generate_series(0, indnkeyatts - 1) n
					LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[n]))`,
		tableNames, columns).Scan(&missing)
	if err == nil && missing != "" {
		return fmt.Errorf("%w: there is no unique index on %s", errIncompleteTables, missing)
	}
	return err
}

// createTables does nothing if they exist. It fails, and replaces nothing, if another object has one of their names.
func createTables(ctx context.Context, transaction pgx.Tx) error {
	var exists bool
	var firstID int64
	_, err := transaction.Exec(ctx, "SELECT pg_advisory_xact_lock($1)", int64(creationLockKey))
	if err == nil {
		err = transaction.QueryRow(ctx, `SELECT (extract(epoch FROM now()) * 1e6)::bigint, EXISTS (
			SELECT FROM pg_tables WHERE schemaname = current_schema() AND tablename = 'storesum_feed')`).Scan(&firstID, &exists)
	}
	if err != nil || exists {
		return err
	}
	var script strings.Builder
	partsTable := newTable("storesum_parts", idColumns, listColumns("bytea NOT NULL", "hashes"))
	for _, t := range slices.Concat(postgresDetailTables[:], dimensionTables,
		[]*table{daysTable, partsTable, unavailableTable}) {
		var definitions []string
		for _, c := range t.columns {
			definitions = append(definitions, c.name+" "+string(c.valueType))
		}
		// A restore into an emptied schema finds these tables, and copies its rows into them. The ids of earlier tables are
		// lower, since a feed writes far less than one store-day a microsecond.
		if t.columns[0] == idColumns[0] {
			definitions = append(definitions, fmt.Sprintf("CHECK (day_id >= %d)", firstID))
		}
		fmt.Fprintf(&script, "CREATE TABLE %s (%s);\n", t.name, strings.Join(definitions, ", "))
	}
	script.WriteString(formatKeyStatements(listKeys(firstPostgresFormat)))
	for index, t := range postgresDetailTables {
		if t != detailTables[index] {
			script.WriteString(formatArrayView(detailTables[index], t))
		}
	}
	fmt.Fprintf(&script, `CREATE INDEX ON storesum_days (day);
		ALTER TABLE storesum_parts ALTER hashes SET STORAGE EXTERNAL;
		CREATE TABLE storesum_feed (format integer, cursor text, next_day_id bigint, caught_up_at timestamptz);
		ALTER TABLE storesum_feed ALTER cursor SET STORAGE EXTERNAL;
		INSERT INTO storesum_feed VALUES (%d, '', %d, NULL);
		CREATE VIEW feed_status AS SELECT caught_up_at FROM storesum_feed;`, firstPostgresFormat, firstID)
	_, err = transaction.Exec(ctx, script.String()+strings.ReplaceAll(viewsSQL, "CREATE OR REPLACE", "CREATE"))
	return err
}

func formatKeyStatements(keys []uniqueKey) string {
	var script strings.Builder
	hasPrimaryKey := map[string]bool{}
	for _, key := range keys {
		statement := "ALTER TABLE %s ADD PRIMARY KEY (%s);\n"
		if hasPrimaryKey[key.tableName] {
			statement = "CREATE UNIQUE INDEX ON %s (%s);\n"
		}
		fmt.Fprintf(&script, statement, key.tableName, key.columns)
		hasPrimaryKey[key.tableName] = true
	}
	return script.String()
}

// upgradeTables takes tables of firstPostgresFormat to postgresFormat. Whoever could read a renamed table can read its
// view.
func upgradeTables(ctx context.Context, transaction pgx.Tx) error {
	var script strings.Builder
	for _, t := range renamedTables {
		var grants string
		err := transaction.QueryRow(ctx, `SELECT coalesce(string_agg(format('GRANT SELECT ON %I TO %s;', relname,
				CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), ' '), '')
			FROM pg_class, aclexplode(relacl) WHERE pg_class.oid = to_regclass($1) AND privilege_type = 'SELECT'`,
			t.name).Scan(&grants)
		if err != nil {
			return err
		}
		fmt.Fprintf(&script, "ALTER TABLE %[1]s RENAME TO %[2]s; CREATE VIEW %[1]s AS SELECT * FROM %[2]s; %[3]s\n",
			t.name, getPostgresName(t), grants)
	}
	fmt.Fprintf(&script, "%sUPDATE storesum_feed SET format = %d", formatKeyStatements(addedKeys), postgresFormat)
	_, err := transaction.Exec(ctx, script.String())
	return err
}
