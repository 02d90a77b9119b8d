package analyst_test

import (
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
)

const listedHealthStores = `'[' + [...document.querySelectorAll('[data-store]')].map((row) => row.dataset.store) + ']'`

func TestStoreHealthPage(t *testing.T) {
	t.Parallel()
	p, cluster := openPage(t), startChain(t)
	for _, gateway := range cluster.Gateways[1:] {
		rejections := []client.RejectedReceipt{{ID: "unreadable", Date: "2027-01-03"}}
		requireNoError(t, gateway.Client.ReportRejections(t.Context(), rejections))
		_, err := gateway.Settle(t.Context())
		requireNoError(t, err)
	}
	requireNoError(t, cluster.Gateways[2].Stop())
	operatorToken, err := bundle.ReadToken(filepath.Join(cluster.BundleDirectory, bundle.OperatorTokenFile))
	requireNoError(t, err)

	openStores := func(token string) {
		p.runActions(chromedp.Navigate("http://" + cluster.Aggregators[0].HTTPAddress + "/#token=" + token))
		p.click("#stores-link")
		p.waitForText("#store-health", "2 of 3 stores connected", "Disconnected (1)", markupName)
		p.waitForText(`[data-store="N2"]`, "rejected transactions Correct the transactions")
		p.waitForText(`[data-store="S1"]`, "Disconnected Check the gateway's power")
	}
	openStores(cluster.AnalystToken)
	p.waitForText("#store-health", "The next steps are for your operator")
	p.waitForValue(`document.querySelector("[data-store] :is(button, code)")`, "null")
	p.pressKeys("[name=search]", "<B>south") // It is in the region's name, and not in its id.
	p.waitForValue(listedHealthStores, "[S1]")

	openStores(operatorToken)
	p.waitForText(`[data-store="S1"]`, "storesum cluster clear-gaps S1 --from 2027-01-03 --to ")
	p.waitForValue(`document.querySelector("[data-store=S1] button")`, "null")
	p.waitForText(`[data-store="N2"]`, "send them again. If that is impossible, accept the days as they are: Clear")
	p.waitForValue("(window.confirm = () => true)()", "true")
	p.click(`[data-store="N2"] button`)
	p.waitForText(`[data-store="N2"]`, "Connected")
	p.click(`button[value="disconnected"]`)
	p.waitForValue(listedHealthStores, "[S1]")
}
