package access

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestRevocationByAnEarlierReleaseEndsALongTokenWithoutAnIssueTime(t *testing.T) {
	if knownbug.ExpectFailure(t, `her token of 8 days without iat gets error <nil>`) {
		return
	}
	p := checkRevocationAcrossLoss(t, func([]string) []string { return nil })
	expiry := time.Now().AddDate(0, 0, 8).Unix()
	p.expectAccess("her token of 8 days without iat", p.signToken(claims{"iat": nil, "exp": expiry}), false)
}
