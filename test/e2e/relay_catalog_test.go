package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

func TestWatchedFileNamesACategoryThatTheBundleLacks(t *testing.T) {
	s, directory := newLaneStore(t), t.TempDir()
	mappingPath := filepath.Join(directory, ".mapping")
	s.requireSuccess(os.WriteFile(mappingPath, []byte("shopper_id: loyalty\ncolumns: {lane: Lane, receipt: Receipt, "+
		"time: Time, loyalty: Card, category: Category, quantity: Units, amount: Amount}\n"), 0o600))
	a, _ := s.startPair("--watch-directory", directory, "--mapping", mappingPath)
	catalogPath := filepath.Join(a.Relay.BundleDirectory, "catalog.json")
	installed, err := os.ReadFile(catalogPath)
	s.Chain.Categories = append(s.Chain.Categories,
		chainfile.FileCategory{ID: "c-new", Name: "Garden Gnomes", Department: s.Chain.Categories[0].Department})
	s.requireSuccess(err, s.ApplyChain(s.ctx), os.WriteFile(catalogPath, installed, 0o600))
	active, err := s.pair.SetClock(s.ctx, s.dayStart.Add(10*time.Hour))
	s.requireSuccess(err)
	s.requireSuccess(localcluster.WaitUntil(s.ctx, func() error {
		var status struct {
			ChainRevision uint64 `json:"chain_revision"`
		}
		err := active.Gateway.Client.Call(s.ctx, http.MethodGet, "/v1/status", nil, &status)
		if err != nil || status.ChainRevision != 2 {
			return fmt.Errorf("the gateway lacks revision 2: %w", err)
		}
		return nil
	}))
	content, path := "Lane,Receipt,Time,Card,Category,Units,Amount\n", filepath.Join(directory, "journal.csv")
	for number := range 101 { // The last receipt is of the next day.
		content += fmt.Sprintf("1,%d,%s,%d,Garden Gnomes,1,1.00\n", number+1,
			s.dayStart.Add(10*time.Hour).AddDate(0, 0, number/100).Format(time.RFC3339), 7100+37*number)
	}
	s.requireSuccess(os.WriteFile(path, []byte(content), 0o600))
	analyst, date := client.NewAnalyst(s.ListHTTPAddresses(), s.AnalystToken), s.dayStart.Format(time.DateOnly)
	defer analyst.Close()
	_, err = s.pair.SetClock(s.ctx, s.dayStart.Add(25*time.Hour))
	s.requireSuccess(err, localcluster.WaitUntil(s.ctx, func() error {
		_, err := active.Gateway.Client.CloseDay(s.ctx, date, &client.ControlTotals{SalesCents: 10000, Footfall: 100})
		return err
	}))
	s.requireClosedDays(1, 100, "")
	result, err := analyst.Query(s.ctx,
		&client.Query{From: date, To: date, Filter: client.Filter{Category: []string{"c-new"}}})
	s.requireSuccess(err)
	if cents := result.GetTotal("sales_cents"); cents != 10000 {
		t.Errorf("the new category has %d cents, expected 10000", cents)
	}
}

// Relay b has its own copy of the bundle, as on a machine without a gateway.
func TestRelayWithoutAGatewayRenewsItsCertificate(t *testing.T) {
	s, relayBundle := newLaneStore(t), filepath.Join(t.TempDir(), "bundle")
	gatewayBundle, issuedAt := s.Gateways[0].BundleDirectory, time.Now().Add(10*pki.OneDay-pki.BundleValidity)
	directory, err := bundle.OpenDirectory(s.BundleDirectory)
	s.requireSuccess(err)
	s.requireSuccess(directory.ReissueBundles([]pki.Node{{ID: s.Gateways[0].ID}}, issuedAt), directory.Close(),
		os.CopyFS(relayBundle, os.DirFS(gatewayBundle)))
	expiring, err := os.ReadFile(filepath.Join(relayBundle, bundle.CertificateFile))
	s.requireSuccess(err)
	waitForRenewal := func(ctx context.Context, bundlePath string) error {
		return localcluster.WaitUntil(ctx, func() error {
			current, err := os.ReadFile(filepath.Join(bundlePath, bundle.CertificateFile))
			if bytes.Equal(current, expiring) {
				return errors.New("it still expires in 10 days")
			}
			return err
		})
	}
	s.pair, err = s.AddPair(s.Gateways[0], false)
	s.requireSuccess(err)
	s.pair.Machines[1].Relay.BundleDirectory = relayBundle
	s.requireSuccess(s.pair.Start(s.ctx), waitForRenewal(s.ctx, gatewayBundle))
	ctx, cancel := context.WithTimeout(s.ctx, 12*time.Second)
	defer cancel()
	if err := waitForRenewal(ctx, relayBundle); err != nil {
		t.Errorf("the relay's certificate is not renewed: %v", err)
	}
}
