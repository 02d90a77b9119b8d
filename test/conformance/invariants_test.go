package conformance

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	minShoppers = 10
	// Every shopper id and transaction id in a scenario starts with its prefix.
	shopperPrefix     = "shopper-"
	transactionPrefix = "txn-"
)

var additiveMeasures = []string{"sales_cents", "units", "refund_cents", "refund_units"}

// getValue returns the value under keys in nested JSON objects, and fails the test unless it is a T.
func getValue[T any](s *scenario, value any, keys ...string) T {
	for _, key := range keys {
		object, _ := value.(map[string]any)
		value = object[key]
	}
	typed, isTyped := value.(T)
	if !isTyped {
		s.fail("field %v is %#v, expected a %T", keys, value, typed)
	}
	return typed
}

func (s *scenario) getInteger(value any, keys ...string) int64 {
	integer, err := getValue[json.Number](s, value, keys...).Int64()
	s.requireNoError(err)
	return integer
}

func (s *scenario) sumField(objects []any, key string) (sum int64) {
	for _, object := range objects {
		sum += s.getInteger(object, key)
	}
	return sum
}

// checkStore checks that recorded = released + withheld, that the cells sum to released, and the threshold.
func (s *scenario) checkStore(id string) {
	const cellsPath = "/v1/cells?from=2020-01-01&to=2099-12-31"
	totals := s.callAdmin(id, "/v1/totals")
	cells := getValue[[]any](s, s.callAdmin(id, cellsPath), "cells")
	for _, measure := range slices.Concat(additiveMeasures, []string{"footfall"}) {
		released := s.getInteger(totals, "released", measure)
		withheld := s.getInteger(totals, "withheld", measure)
		if s.getInteger(totals, "recorded", measure) != released+withheld || s.sumField(cells, measure) != released {
			s.fail("%s of store %s does not reconcile: totals %v, cells %v", measure, id, totals, cells)
		}
	}
	for _, cell := range getValue[[]any](s, s.callAdmin(id, cellsPath+"&view=all"), "cells") {
		if s.getInteger(cell, "shoppers") < minShoppers {
			s.fail("store %s released %v, expected at least %d shoppers", id, cell, minShoppers)
		}
	}
}

// checkResult checks that rows sum to total, that versions never decrease, and that a complete result lists no store.
func (s *scenario) checkResult(request map[string]any, result any) {
	if request["limit"] == nil && request["measures"] == nil {
		for _, measure := range additiveMeasures {
			if s.sumField(getValue[[]any](s, result, "rows"), measure) != s.getInteger(result, "total", measure) {
				s.fail("the rows' %s does not sum to total: %v", measure, result)
			}
		}
	}
	for id, value := range getValue[map[string]any](s, result, "versions") {
		version := s.getInteger(value)
		if version < s.versions[id] || version >= 1<<53 {
			s.fail("store %s has version %d, expected from %d to 2^53", id, version, s.versions[id])
		}
		s.versions[id] = version
	}
	for _, list := range []string{"behind", "withholding", "gaps", "unavailable"} {
		for _, entry := range getValue[[]any](s, result, "coverage", list) {
			isCleared := list == "gaps" && strings.HasPrefix(getValue[string](s, entry, "reason"), "cleared")
			if getValue[bool](s, result, "is_exact") || !isCleared && getValue[string](s, result, "status") != "partial" {
				s.fail("coverage.%s has %v, expected status partial, or for a cleared gap no exact result: %v", list, entry, result)
			}
		}
	}
}

// checkFiles checks that no file has a shopper id, and that only gateways' data directories have transaction ids.
func (s *scenario) checkFiles() {
	for _, node := range s.cluster.ListNodes() {
		node.Kill()
		s.requireNoText(node.LogPath, shopperPrefix, transactionPrefix)
		if slices.ContainsFunc(s.cluster.Gateways, func(gateway *localcluster.Gateway) bool { return gateway.Node == node }) {
			s.requireNoText(node.DataDirectory, shopperPrefix)
		} else {
			s.requireNoText(node.DataDirectory, shopperPrefix, transactionPrefix)
		}
	}
}

func (s *scenario) requireNoText(root string, texts ...string) {
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		for _, text := range texts {
			if bytes.Contains(content, []byte(text)) {
				s.fail("%s contains %q", path, text)
			}
		}
		return err
	})
	if !os.IsNotExist(err) { // A node that never started has no files.
		s.requireNoError(err)
	}
}
