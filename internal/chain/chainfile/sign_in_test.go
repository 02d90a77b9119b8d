package chainfile

import (
	"strings"
	"testing"
)

const signInSection = `
sign_in: {issuer: "https://login.example.com", client_id: storesum, groups: [{id: office, all_stores: true}]}`

func TestSignInIsCentralAndNeedsFormat7(t *testing.T) {
	catalog := mustCompile(t, exampleFile+signInSection, nil)
	if catalog.Format != 7 || catalog.ForStore(0).SignIn != nil {
		t.Errorf("the format is %d, or a gateway's catalog has sign_in", catalog.Format)
	}
	if _, found := catalog.SignIn.FindGrant([]string{"other"}); found {
		t.Error("an unlisted group has a grant")
	}
}

func TestInvalidSignInIsRefused(t *testing.T) {
	for _, edit := range [][3]string{
		{"https:", "http:", "not an https URL"},
		{"all_stores: true", "stores: []", "needs either"},
		{"all_stores: true", "all_stores: true, regions: [north]", "needs either"},
		{"all_stores: true", "stores: [X9]", `"X9" is not listed in stores`},
		{"storesum,", "storesum, api_audience: storesum,", "must differ"},
		{"storesum,", "storesum, session_lifetime: 8,", "not a duration"},
		{"storesum,", "storesum, client_secret: x,", "unknown key"},
	} {
		_, err := ParseFile([]byte(exampleFile + strings.Replace(signInSection, edit[0], edit[1], 1)))
		if err == nil || !strings.Contains(err.Error(), edit[2]) {
			t.Errorf("%s gives the error %v, expected %q", edit[1], err, edit[2])
		}
	}
}
