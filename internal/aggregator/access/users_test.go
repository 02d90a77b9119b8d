package access

import (
	"log/slog"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
)

// soleNode is the only aggregator of catalog.
type soleNode struct {
	userdata.Node
	catalog *chain.Catalog
}

func (soleNode) GetID() string { return "agg-0" }

func (n soleNode) GetCatalog() *chain.Catalog { return n.catalog }

func BenchmarkAuthorizePageWithSession(b *testing.B) {
	tokens := newTestAuthenticator(chain.Grant{})
	catalog := tokens.GetCatalog()
	catalog.Aggregators = []chain.Aggregator{{ID: "agg-0"}}
	catalog.Placement.Shards = []chain.Shard{{Replicas: []string{"agg-0"}}}
	catalog.SignIn = &chain.SignIn{Groups: []chain.SignInGroup{{ID: "S7", Grant: chain.Grant{Stores: []string{"S7"}}}}}
	table, err := userdata.Open(soleNode{catalog: catalog}, b.TempDir(), slog.Default())
	if err != nil {
		b.Fatal(err)
	}
	defer table.Close()
	tokens.SignIn = signin.NewService(tokens.OperatorToken, "", table)
	token, err := tokens.SignIn.EncodeSession(catalog.SignIn,
		&signin.Identity{Groups: []string{"S7"}, Expiry: time.Now().Add(time.Hour), SessionID: "1"})
	if err != nil {
		b.Fatal(err)
	}
	timeAuthorization(b, tokens, token)
}
