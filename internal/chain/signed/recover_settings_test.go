package signed

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

// settingEdits change different fields.
var settingEdits = []func(*chain.Catalog){
	func(c *chain.Catalog) { c.Privacy.RefundsByDay = true },
	func(c *chain.Catalog) { c.Privacy.DistinctAnonymous = true },
	func(c *chain.Catalog) { c.WeekStart = 3 },
	func(c *chain.Catalog) { c.CorrectionWindowDays = 9 },
	func(c *chain.Catalog) { c.ReplaceAfterSeconds = -1 },
	func(c *chain.Catalog) { c.Currency = "EUR" },
	func(c *chain.Catalog) { c.SignIn = &chain.SignIn{Issuer: "https://example.com", ClientID: "storesum"} },
	func(c *chain.Catalog) {
		c.StoreGroups = []chain.StoreGroup{{Named: chain.Named{ID: "g"}, Stores: []uint32{1}}}
	},
}

func formatSettings(snapshot *Snapshot) string {
	c := requireValue(snapshot.BuildCatalog())
	return fmt.Sprint(c.Privacy, c.WeekStart, c.CorrectionWindowDays, c.ReplaceAfterSeconds, c.Currency, c.SignIn,
		c.StoreGroups)
}

func TestRecoverOfRandomForksLosesNoSetting(t *testing.T) {
	first := signFile(nil, exampleFile)
	for seed := range *seedCount {
		random, edits := rand.New(rand.NewPCG(seed, 1)), [3][]func(*chain.Catalog){}
		for _, edit := range settingEdits {
			index := random.IntN(len(edits))
			edits[index] = append(edits[index], edit)
		}
		addCertificate := func(c *chain.Catalog) {
			c.Certificates = append(c.Certificates, chain.Certificate{ID: "S0", Serial: fmt.Sprint(random.Uint32())})
		}
		base := signFile(first, exampleFile, append(edits[0], addCertificate)...)
		fork := signFile(first, exampleFile, append(edits[1], addCertificate)...)
		recovered, _ := recoverSnapshots(base, fork)
		expected := formatSettings(signFile(first, exampleFile, append(edits[0], edits[1]...)...))
		expectEqual(t, fmt.Sprint("the result of seed ", seed), formatSettings(recovered), expected)
	}
}

func TestRecoverNamesContestedSettingsAndKeepsTheStricterPrivacy(t *testing.T) {
	first := signFile(nil, exampleFile)
	strict := signFile(first, exampleFile, settingEdits[0], settingEdits[2])
	other := signFile(signFile(first, exampleFile, revokeSerial("a1")), exampleFile,
		func(c *chain.Catalog) { c.WeekStart = 4 })
	merge := requireValue(MergeSnapshots(other, strict))
	expectEqual(t, "the contested settings", fmt.Sprint(merge.ContestedSettings), "[week_start privacy.refunds_by_day]")
	expectEqual(t, "refunds_by_day", merge.Catalog.Privacy.RefundsByDay, true)
}

func TestRecoverKeepsATokenThatAForkHasReplaced(t *testing.T) {
	addToken := func(text string) func(*chain.Catalog) {
		return func(c *chain.Catalog) {
			for index := range c.AnalystTokens {
				c.AnalystTokens[index].Revoked = true
			}
			c.AnalystTokens = append(c.AnalystTokens, chain.AnalystToken{Name: "sam", Digest: chain.HashToken(text)})
		}
	}
	first := signFile(nil, exampleFile, addToken("old"))
	recovered, _ := recoverSnapshots(signFile(first, exampleFile, revokeSerial("a1")),
		signFile(first, exampleFile, addToken("new")))
	if token := requireValue(recovered.BuildCatalog()).FindToken("sam"); token == nil ||
		token.Digest != chain.HashToken("new") {
		t.Errorf("the valid token is %+v, expected the new one", token)
	}
}

func TestStoreThatAForkHasReadmittedGetsThePromiseOfARestore(t *testing.T) {
	setRetirement := func(revision uint64) func(*chain.Catalog) {
		return func(c *chain.Catalog) { c.Stores[1].Retirement.Revision = revision }
	}
	retired := signFile(signFile(nil, exampleFile), exampleFile, setRetirement(1))
	restored := signFile(retired, exampleFile, func(c *chain.Catalog) { c.MinEpoch = 3001 })
	for expected, fork := range map[string]*Snapshot{
		"map[1:3001] false": signFile(retired, exampleFile, setRetirement(0)),
		"map[] true":        signFile(retired, exampleFile, revokeSerial("a1")),
	} {
		recovered, _ := recoverSnapshots(restored, fork.ForStore(0))
		catalog := requireValue(recovered.BuildCatalog())
		expectEqual(t, "the result", fmt.Sprint(catalog.OmittedPromises, catalog.Stores[1].IsRetired()), expected)
	}
}
