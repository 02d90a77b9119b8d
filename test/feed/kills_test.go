//go:build linux

package feed_test

import (
	"bytes"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
)

var killCount = flag.Int("kills", 100, "kills of TestTablesEqualQueriesAfterKills; -short takes a fifth")

// feedProcess is a feed without --once.
type feedProcess struct {
	*fixture
	arguments []string
	command   *exec.Cmd
	log       bytes.Buffer
}

func (f *fixture) startFeed(w warehouse) *feedProcess {
	p := &feedProcess{fixture: f, arguments: append(slices.Clip(w.arguments), "--interval", "20ms")}
	p.start()
	f.t.Cleanup(p.kill)
	return p
}

func (p *feedProcess) start() {
	p.command = p.buildCommand(p.arguments...)
	p.command.Stderr = &p.log
	p.requireNoError(p.command.Start())
}

// kill fails the test if the feed has ended by itself.
func (p *feedProcess) kill() {
	if p.command.ProcessState == nil {
		_, _ = p.command.Process.Kill(), p.command.Wait()
		if p.command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			p.t.Fatalf("%v has exited:\n%s", p.arguments, p.log.Bytes()[max(0, p.log.Len()-2000):])
		}
	}
}

// requireNoRegression checks that a reader sees whole store-days, none of them twice, and none older than in versions.
func (f *fixture) requireNoRegression(w warehouse, versions map[string]uint64) {
	f.t.Helper()
	rows, err := w.queryTexts(`SELECT concat_ws(' ', concat(store, day), version,
			coalesce(abs(net_cents - coalesce(h.total, 0)) + abs(net_cents - coalesce(c.total, 0)), 0)) FROM store_days
		LEFT JOIN (SELECT store, day, sum(net_cents) AS total FROM category_hours GROUP BY 1, 2) h USING (store, day)
		LEFT JOIN (SELECT store, day, sum(net_cents) AS total FROM category_days GROUP BY 1, 2) c USING (store, day)`)
	f.requireNoError(err)
	for _, row := range rows {
		var key string
		var version, difference uint64
		if _, err := fmt.Sscan(row, &key, &version, &difference); err != nil || version < versions[key] || difference != 0 {
			f.t.Fatalf("%v has the row %q, expected a version from %d and no difference", w.arguments, row, versions[key])
		}
		versions[key] = version
	}
	if len(rows) != len(versions) {
		f.t.Fatalf("%v has %d store-days, expected %d", w.arguments, len(rows), len(versions))
	}
}

func TestTablesEqualQueriesAfterKills(t *testing.T) {
	t.Parallel()
	server, postgres := startPostgres(t)
	parquet, f := newParquetWarehouse(t), startFixture(t)
	warehouses, versions := []warehouse{postgres, parquet}, []map[string]uint64{{}, {}}
	f.tradeHours(50, f.Gateways...)
	f.catchUp(warehouses...)
	feeds := []*feedProcess{f.startFeed(postgres), f.startFeed(postgres), f.startFeed(parquet)}
	roundCount, backupDirectory := *killCount, t.TempDir()
	if testing.Short() {
		roundCount /= 5
	}
	for round := range roundCount {
		switch round {
		case roundCount / 4:
			f.Chain.Categories[2].Department, f.Chain.Stores[1].Region = "bakery", quotedText
			f.requireNoError(f.ApplyChain(t.Context()))
		case roundCount / 2:
			f.runCommand("backup", "--to", backupDirectory)
		case roundCount * 3 / 4: // One store loses its disk too, and with it days that the tables have.
			f.requireNoError(f.Gateways[2].Wipe())
			f.restoreAggregators(backupDirectory)
			f.requireNoError(f.Gateways[2].Restart(t.Context()))
			clear(f.returnable)
		}
		f.tradeHours(2, f.Gateways...)
		time.Sleep(time.Duration(f.random.IntN(60)) * time.Millisecond) // The feeds are applying that release.
		switch target := f.random.IntN(6); target {
		case 4:
			server.Restart()
		case 5:
			f.requireNoError(f.Aggregators[f.random.IntN(len(f.Aggregators))].Restart(t.Context()))
		default:
			feeds[min(target, 2)].kill()
			feeds[min(target, 2)].start()
		}
		if index := round % 8; index < len(warehouses) {
			f.requireNoRegression(warehouses[index], versions[index])
		}
	}
	f.waitUntilAcked(f.Gateways...)
	for _, feed := range feeds {
		feed.kill()
	}
	f.catchUp(warehouses...)
	f.requireEqualToQueries(warehouses...)
	// The comparison has covered each event.
	f.requireRows(warehouses, `SELECT 'late return' FROM store_days WHERE day = '2025-10-25' AND refund_cents > 0
		UNION SELECT 'moved to ' || department FROM category_days WHERE category = 'c0'
		UNION SELECT 'lost day' FROM store_days WHERE store = 'S1' AND signals LIKE '%gateway_replaced%'`,
		"late return", "moved to bakery", "lost day")
}
