package analyst_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
)

func TestResultVersionMustMatchAsAWhole(t *testing.T) {
	t.Parallel()
	f := accessFixture{t, startChain(t)}
	token := strings.TrimSpace(f.runCommand(0, "cluster add-token sam --region south"))
	for accept, status := range map[string]int{
		client.BinaryMediaTypeV2 + "1":                                         http.StatusBadRequest,
		client.BinaryMediaTypeV2 + "1, " + client.BinaryMediaTypeV2 + ";q=0.5": http.StatusOK,
	} {
		f.sendRequest(token, "POST /v1/query", `{"from":"2027-01-08","to":"2027-01-08"}`, status, "Accept", accept)
	}
}
