//go:build linux

package feed_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

func TestTablesFollowRestoresAndScopes(t *testing.T) {
	t.Parallel()
	_, postgres := startPostgres(t)
	warehouses, f := []warehouse{postgres, newParquetWarehouse(t)}, startFixture(t)
	f.catchUp(warehouses...)
	f.requireRows(warehouses, "SELECT store FROM store_days WHERE sales_cents IS NULL AND NOT is_complete",
		"N1", "N2", "S1")
	f.requireRows(warehouses, "SELECT store_name || region_name FROM stores WHERE store = 'N1'", quotedText+"North\uFFFD")

	for range 5 {
		f.tradeHours(48, f.Gateways...)
	}
	f.waitUntilAcked(f.Gateways...)
	backupDirectory := t.TempDir()
	f.runCommand("backup", "--to", backupDirectory)
	f.tradeHours(48, f.Gateways...)
	f.waitUntilAcked(f.Gateways...)
	f.catchUp(warehouses...)
	f.requireEqualToQueries(warehouses...)
	// The comparison has covered each kind of row.
	f.requireRows(warehouses, `SELECT 'weekly' FROM storesum_week_adjustments
		UNION SELECT 'no hour' FROM store_hours WHERE hour IS NULL AND sales_cents > 0
		UNION SELECT 'repeated hour' FROM store_hours GROUP BY store, day, hour HAVING count(*) > 1
		UNION SELECT 'folded' FROM category_days WHERE category IS NULL AND department IS NOT NULL
		UNION SELECT 'exact' FROM category_hours WHERE is_exact AND category = 'milk'`,
		"weekly", "no hour", "repeated hour", "folded", "exact")

	// The tables keep an unavailable store's figures. They fall to the backup's once the operator accepts the loss.
	f.Gateways[2].Kill()
	f.restoreAggregators(backupDirectory)
	f.tradeHours(24, f.Gateways[:2]...)
	f.waitUntilAcked(f.Gateways[:2]...)
	for _, w := range warehouses {
		f.requireCommandFailure(`1 unavailable stores, such as "S1"`, append(w.arguments, "--once", "--timeout=2s")...)
	}
	f.requireRows(warehouses, "SELECT store FROM stores WHERE is_unavailable", "S1")
	const lastDays = `SELECT concat_ws(' ', day, CAST(sales_cents > 0 AS text), signals) FROM store_days
		WHERE store = 'S1' AND day IN ('2025-11-05', '2025-11-07')`
	f.requireRows(warehouses, lastDays, "2025-11-05 true ", "2025-11-07 unavailable")
	f.runCommand("cluster", "clear-gaps", "S1", "--from", "2025-10-01")
	f.catchUp(warehouses...)
	f.requireRows(warehouses, lastDays, "2025-11-05 behind", "2025-11-07 not_ended,behind")
	f.requireEqualToQueries(warehouses...)

	// A narrower token deletes the other stores, and a wider one brings them back.
	tokenPath := filepath.Join(t.TempDir(), "token")
	f.requireNoError(os.WriteFile(tokenPath, []byte(f.runCommand("cluster", "add-token", "ann", "--store", "N2")), 0o600))
	for _, w := range warehouses {
		f.runCommand(append(w.arguments, "--once", "--token-file", tokenPath)...)
	}
	f.requireRows(warehouses, `SELECT store FROM stores UNION SELECT store FROM store_days
		UNION SELECT store FROM store_groups UNION SELECT store FROM category_hours`, "N2")
	f.requireRows(warehouses[:1],
		"SELECT 'orphan' FROM storesum_category_hours WHERE day_id NOT IN (SELECT day_id FROM storesum_days)")
	f.catchUp(warehouses...)
	f.requireEqualToQueries(warehouses...)
	f.runCommand("cluster", "revoke-token", "ann")
	f.requireCommandFailure("revoked", append(postgres.arguments, "--token-file", tokenPath)...)
}

func TestExpiryDeletesHourlyRows(t *testing.T) {
	t.Parallel()
	_, postgres := startPostgres(t)
	warehouses, f := []warehouse{postgres, newParquetWarehouse(t)}, startFixture(t)
	f.tradeHours(6*24, f.Gateways...)
	f.waitUntilAcked(f.Gateways...)
	f.catchUp(warehouses...)
	const firstDayWithHours = `SELECT store || ' ' || min(day) FROM store_hours WHERE hour IS NOT NULL GROUP BY store
		UNION SELECT store || ' ' || min(day) FROM category_hours WHERE hour IS NOT NULL GROUP BY store`
	f.requireRows(warehouses, firstDayWithHours, "N1 2025-10-25", "N2 2025-10-25", "S1 2025-10-25")
	const dailySums = `SELECT concat_ws(' ', store, day, category_key, sum(sales_cents), sum(refund_units)) FROM (
		SELECT store, day, category_key, sales_cents, refund_units FROM category_days
		UNION ALL SELECT store, day, -1, sales_cents, refund_units FROM category_hours
		UNION ALL SELECT store, day, -2, sales_cents, footfall FROM store_hours) r GROUP BY store, day, category_key`
	expected, err := postgres.queryTexts(dailySums)
	f.requireNoError(err)

	f.Chain.CorrectionWindowDays, f.Chain.HourlyRetentionDays = 2, 3
	f.requireNoError(f.ApplyChain(t.Context()))
	// A day expires at a checkpoint, which a node with so little data delays by an hour. A backup is one.
	backupDirectory := t.TempDir()
	f.runCommand("backup", "--to", backupDirectory)
	f.restoreAggregators(backupDirectory)
	f.waitUntilAcked(f.Gateways...)
	f.catchUp(warehouses...)
	f.requireRows(warehouses, firstDayWithHours, "N1 2025-10-27", "N2 2025-10-27", "S1 2025-10-27")
	f.requireRows(warehouses, "SELECT store FROM category_hours WHERE day < '2025-10-27' AND is_exact")
	f.requireRows(warehouses, dailySums, expected...)
}

// One aggregator is stopped while a low retention expires hours at the others, and returns after it is raised.
func TestReplicaThatMissedALowRetentionExpiresTheSameHours(t *testing.T) {
	t.Parallel()
	_, postgres := startPostgres(t)
	f := startFixture(t)
	f.tradeHours(6*24, f.Gateways...)
	f.waitUntilAcked(f.Gateways...)
	backupDirectory := t.TempDir()
	f.runCommand("backup", "--to", backupDirectory)
	f.restoreAggregators(backupDirectory) // It writes segments, which expire without waiting for a checkpoint.
	f.waitUntilAcked(f.Gateways...)
	f.catchUp(postgres)
	waitForExpiry := func(aggregators []*localcluster.Aggregator) {
		for _, aggregator := range aggregators {
			analyst := client.NewAnalyst([]string{aggregator.HTTPAddress}, f.AnalystToken)
			defer analyst.Close()
			for _, store := range f.Chain.Stores {
				f.waitUntil(func() error {
					_, err := analyst.Query(t.Context(), &client.Query{
						From: "2025-10-26", To: "2025-10-26", GroupBy: []string{"hour"},
						Filter: client.Filter{Store: []string{store.ID}},
					})
					if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code == "expired" {
						return nil
					}
					return errors.Join(fmt.Errorf("%s has not expired the hours of %s", aggregator.ID, store.ID), err)
				})
			}
		}
	}
	f.requireNoError(f.Aggregators[0].Stop())
	f.Chain.CorrectionWindowDays, f.Chain.HourlyRetentionDays = 2, 3
	f.requireNoError(f.ApplyChain(t.Context()))
	waitForExpiry(f.Aggregators[1:])
	f.Chain.HourlyRetentionDays = 400
	f.requireNoError(f.ApplyChain(t.Context()))
	f.requireNoError(f.Aggregators[0].Restart(t.Context()))
	waitForExpiry(f.Aggregators)
	for _, address := range f.ListHTTPAddresses() {
		f.runCommand(append(slices.Clip(postgres.arguments), "--once", "--aggregator", address)...)
		f.requireRows([]warehouse{postgres},
			"SELECT store || ' ' || min(day) FROM store_hours WHERE hour IS NOT NULL GROUP BY store",
			"N1 2025-10-27", "N2 2025-10-27", "S1 2025-10-27")
	}
}

func TestFeedRefusesAnotherOwnersDestination(t *testing.T) {
	t.Parallel()
	server, postgres := startPostgres(t)
	parquet, f := newParquetWarehouse(t), startFixture(t)
	f.requireCommandFailure("pass --postgres URL or --parquet DIRECTORY", "feed")
	f.requireCommandFailure("--postgres", "feed", "--postgres", "postgres://127.0.0.1:port")
	f.requireCommandFailure(`database "absent" does not exist`, "feed", "--postgres", server.URL+"&dbname=absent")

	f.requireRows([]warehouse{postgres}, "CREATE VIEW store_days AS SELECT 'kept' AS note")
	f.requireCommandFailure(`"store_days" already exists`, postgres.arguments...)
	f.requireCommandFailure("create the schema of search_path", "feed", "--postgres", server.URL+"&search_path=sales")
	f.requireRows([]warehouse{postgres}, "CREATE SCHEMA sales")
	postgres.arguments[2] += "&search_path=sales"
	f.catchUp(postgres)
	f.requireRows([]warehouse{postgres}, "SELECT note FROM store_days UNION SELECT store FROM sales.store_days",
		"kept", "N1", "N2", "S1")

	running := f.startFeed(parquet)
	f.waitUntil(func() error {
		_, err := parquet.queryTexts("FROM feed_status")
		return err
	})
	f.requireCommandFailure("locked by another process", parquet.arguments...)
	f.requireNoError(running.command.Process.Signal(syscall.SIGTERM))
	f.requireNoError(running.command.Wait())
	foreign := t.TempDir()
	f.requireNoError(os.WriteFile(filepath.Join(foreign, "manifest.json"), []byte(`{"name":"other"}`), 0o600))
	f.requireCommandFailure("use an empty directory", "feed", "--parquet", foreign)

	otherChain := startFixture(t)
	for _, w := range []warehouse{postgres, parquet} {
		otherChain.requireCommandFailure("another chain", w.arguments...)
	}
}
