package analyst_test

import (
	"encoding/base64"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
)

var (
	versionsPattern  = regexp.MustCompile(`,Store versions\n.*,"\{(""\w+"":[1-9]\d*,?)+\}"\n`)
	lastFieldPattern = regexp.MustCompile(`(?m),(Store versions|"\{.*\}")?$`)
)

func TestReadableExports(t *testing.T) {
	t.Parallel()
	f := accessFixture{t, startChain(t)}
	basic := []string{"Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte("ann:"+f.AnalystToken))}
	for parameters, expected := range map[string]string{
		"range=yesterday&group_by=store&store=S1,N2&columns=sales_cents,sales_cents_change_bp&compare-days=7": `
Store,Store ID,Sales,Sales % change from 7 days earlier (like for like),Report status,Coverage note,` +
			`Row status,Selection,Comparison note
Oak Street,N2,492.80,10.00,partial,All received,complete,"Store: Mill Park, Oak Street",
Mill Park,S1,,,partial,Not received; Nothing received since 2027-01-08 00:00 store time,partial,` +
			`"Store: Mill Park, Oak Street",The comparison with 7 days earlier leaves out days of Mill Park
`,
		"from=2027-01-07&group_by=category&measures=sales_cents&order_by=-sales_cents": `
Category,Category ID,Sales,Report status,Coverage note,Folding note,Row status
Milk,milk,720.00,complete,All received,,complete
</script><i>Bread</i>,'=1+1,480.00,complete,All received,,complete
kefir,kefir,72.00,complete,All received,,complete
quark,quark,72.00,complete,All received,,complete
`,
		"from=2027-01-07&group_by=category&department=dairy&hour_of_day=10&columns=sales_cents": strings.ReplaceAll(`
Category,Category ID,Sales,Report status,Coverage note,Folding note,Row status,Selection
Milk,milk,180.00,complete,All received,May lack folded amounts,END
kefir,kefir,,complete,All received,Folded or zero,END
quark,quark,,complete,All received,Folded or zero,END
(Folded),,36.00,complete,All received,Amounts with too few shoppers to show in more detail,END
`, "END", "complete,Department: Dairy; Hour of day: 10"),
		"from=2027-01-08&group_by=day&region=south&columns=sales_cents": `
Date,Sales,Report status,Coverage note,Row status,Selection
,,partial,Not received; 1 store incomplete,partial,Region: <b>South</b>
`,
	} {
		reply, header := f.sendRequest("", "GET /v1/export?"+parameters, "", http.StatusOK, basic...)
		if !versionsPattern.MatchString(reply) {
			t.Errorf("%s: no row has the store versions:\n%s", parameters, reply)
		}
		reply = lastFieldPattern.ReplaceAllString(reply, "")
		if reply != "\uFEFF"+expected[1:] || !strings.Contains(expected, ","+header.Get(client.StatusHeader)+",") {
			t.Errorf("%s: header %v, body:\n%s", parameters, header, reply)
		}
	}
	for parameter, message := range map[string]string{
		"regoin=north": "regoin", "region=%zz": "%zz", "region=": "empty list", "limit=all": "limit", "format=json": "json",
	} {
		reply, _ := f.sendRequest(f.AnalystToken, "GET /v1/export?range=today&"+parameter, "", http.StatusBadRequest)
		requireSubstrings(t, reply, message)
	}
	_, header := f.sendRequest("", "GET /v1/export?range=today", "", http.StatusUnauthorized)
	requireSubstrings(t, header.Get("WWW-Authenticate"), "Basic realm=")
	f.sendRequest("", "GET /v1/catalog", "", http.StatusUnauthorized, basic...)

	const fileName = "storesum_region-day_2027-01-08_2027-01-08_partial.csv"
	requireSubstrings(t, f.runCommand(0, "export --from 2027-01-08 --group-by region,day --format csv"), fileName)
	content, err := os.ReadFile(filepath.Join(f.BundleDirectory, fileName))
	requireNoError(t, err)
	requireSubstrings(t, string(content), "North,north,2027-01-08,985.60,416,0.00,0,256,partial,All received",
		"south,,,,,,,partial,Not received; 1 store incomplete")
	requireSubstrings(t, f.runCommand(1, "export --from 2027-01-08 --require-complete"), "status partial")
}
