//go:build linux

package feed_test

import (
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// consumer follows the JSON pages of GET /v1/changes, each from the next aggregator.
type consumer struct {
	*fixture
	pageBytes, pageCount int
	cursor               string
	days                 map[string]client.StoreDay // By store and day, without versions.
}

func (f *fixture) newConsumer(pageBytes int) *consumer {
	return &consumer{fixture: f, pageBytes: pageBytes, days: map[string]client.StoreDay{}}
}

func (c *consumer) readPage() (keys []string, isCaughtUp bool) {
	var page client.Changes
	c.pageCount++
	endpoint := client.NewAggregator(c.Aggregators[c.pageCount%len(c.Aggregators)].HTTPAddress, c.AnalystToken)
	defer endpoint.Close()
	c.waitUntil(func() error {
		path := fmt.Sprintf("/v1/changes?cursor=%s&page_bytes=%d", c.cursor, c.pageBytes)
		return endpoint.Call(c.t.Context(), http.MethodGet, path, nil, &page)
	})
	for _, day := range page.StoreDays {
		key := day.Store + " " + day.Day
		day.Version, keys = 0, append(keys, key)
		c.days[key] = day
		if day.IsDeleted {
			delete(c.days, key)
		}
	}
	c.cursor = page.Cursor
	return keys, !page.HasMore && len(page.Unavailable) == 0
}

func (c *consumer) readAllPages() (keys []string) {
	for start, isCaughtUp := time.Now(), false; !isCaughtUp; {
		var pageKeys []string
		pageKeys, isCaughtUp = c.readPage()
		keys = append(keys, pageKeys...)
		if time.Since(start) > waitTimeout {
			c.t.Fatalf("the consumer has not caught up within %s", waitTimeout)
		}
	}
	slices.Sort(keys)
	return keys
}

// requireConvergence returns the store-days that the consumer needs to have what a new one gets.
func (c *consumer) requireConvergence() (keys []string) {
	c.t.Helper()
	keys, fresh := c.readAllPages(), c.newConsumer(1<<20)
	fresh.readAllPages()
	for key, expected := range fresh.days {
		if !reflect.DeepEqual(c.days[key], expected) {
			c.t.Fatalf("the consumer has %.300s\nexpected %.300s", fmt.Sprint(c.days[key]), fmt.Sprint(expected))
		}
	}
	if len(c.days) != len(fresh.days) {
		c.t.Fatalf("the consumer has %d store-days, expected %d", len(c.days), len(fresh.days))
	}
	return keys
}

func (c *consumer) requireChanges(expected ...string) {
	c.t.Helper()
	if keys := c.requireConvergence(); !slices.Equal(keys, expected) {
		c.t.Fatalf("the pages have %q, expected %q", keys, expected)
	}
}

func (c *consumer) requireSignal(key, signal string) {
	c.t.Helper()
	if day := c.days[key]; !slices.Contains(day.Signals, signal) {
		c.t.Fatalf("%s has the signals %q, expected %s", key, day.Signals, signal)
	}
}

func TestPagesHaveOnlyChangedStoreDays(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	c, store := f.newConsumer(2000), f.Gateways[2]
	f.tradeHours(5*24+5, f.Gateways...) // It is 11:30 on October 30, and every earlier day has closed.
	f.waitUntilAcked(f.Gateways...)
	if keys := c.requireConvergence(); len(keys) != 3*6 || c.pageCount < 4 {
		t.Fatalf("the first load has %q in %d pages, expected each store-day once, in several", keys, c.pageCount)
	}
	for range f.Aggregators {
		c.requireChanges()
	}

	f.advanceClocks(1, f.Gateways...)
	f.waitUntilAcked(f.Gateways...)
	c.requireChanges("N1 2025-10-30", "N2 2025-10-30", "S1 2025-10-30")

	// A store withholds returns until it has a batch of them, which then sends the day of their sales.
	for batchIndex, returnCount := range []int{1, 40} {
		f.sendTransactions(store, f.buildReturns(store.ID, returnCount, func(int) int { return 1700 }))
		f.advanceClocks(1, f.Gateways...)
		f.waitUntilAcked(f.Gateways...)
		keys := slices.DeleteFunc(c.requireConvergence(), func(key string) bool { return key[3:] == "2025-10-30" })
		if expected := []string{"S1 2025-10-26"}[:batchIndex]; !slices.Equal(keys, expected) {
			t.Fatalf("%d returns send the closed days %q, expected %q", returnCount, keys, expected)
		}
	}

	// Restarts, a moved category and moved shards change no store-day.
	f.requireNoError(store.Restart(t.Context()))
	f.waitUntilAcked(store)
	f.requireNoError(f.Aggregators[0].Restart(t.Context()))
	departing := f.Aggregators[1]
	f.Chain.Categories[0].Department, f.Chain.Aggregators = "bakery", slices.Delete(f.Chain.Aggregators, 1, 2)
	f.Aggregators = slices.Delete(f.Aggregators, 1, 2)
	f.requireNoError(f.WriteChainFile())
	f.requireNoError(f.RunOnChainFile(t.Context(), "cluster", "remove-aggregator", departing.ID))
	departing.Kill()
	c.requireChanges()
}

func TestCursorFollowsChangesWithoutAStoreVersion(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	c, absent, others := f.newConsumer(3000), f.newConsumer(1), f.Gateways[:2]
	f.tradeHours(60, f.Gateways...)
	f.waitUntilAcked(f.Gateways...)
	c.requireConvergence()
	absent.readAllPages()

	for range 8 { // S1 is silent, and the consumer never finishes a store before its next version.
		f.tradeHours(12, others...)
		c.readPage()
	}
	f.waitUntilAcked(others...)
	c.requireConvergence()
	c.requireSignal("S1 2025-10-30", "behind")

	f.Chain.Stores = append(f.Chain.Stores,
		chainfile.FileStore{ID: "N3", Region: "north", TimeZone: "UTC", Opened: "2025-10-28"})
	f.requireNoError(f.ApplyChain(t.Context()))
	c.requireChanges("N3 2025-10-28", "N3 2025-10-29", "N3 2025-10-30", "N3 2025-10-31")
	f.Chain.Stores[3].Opened, f.Chain.Stores[3].Closed = "2025-10-29", "2025-10-30"
	f.requireNoError(f.ApplyChain(t.Context()))
	c.requireChanges("N3 2025-10-28", "N3 2025-10-31")

	f.Gateways[2].Kill()
	f.waitUntil(func() error {
		return f.buildCommand("cluster", "clear-gaps", "S1", "--from", "2025-10-27", "--to", "2025-10-28").Run()
	})
	c.requireChanges("S1 2025-10-26", "S1 2025-10-27", "S1 2025-10-28")
	c.requireSignal("S1 2025-10-26", "unverified")
	c.requireSignal("S1 2025-10-28", "cleared")

	f.Chain.Closures = []chainfile.FileClosure{{From: "2025-11-03", To: "2025-11-20"}}
	f.requireNoError(f.ApplyChain(t.Context()))
	f.advanceClocks(21*24, others...)
	f.waitUntilAcked(others...)
	c.requireConvergence()
	others[0].Kill()
	others[1].Kill()
	f.Chain.Closures = nil
	f.requireNoError(f.ApplyChain(t.Context()))
	c.requireConvergence()
	c.requireSignal("N1 2025-11-05", "no_transactions")
	absent.requireConvergence()
}
