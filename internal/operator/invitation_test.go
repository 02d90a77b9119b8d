package operator

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// The holder of a used token can build the first three fields of the request from the gateway's public certificate. A
// gateway of an earlier release sends only those.
func TestOnlyTheOwnerOfTheKeyRepeatsAnEnrolment(t *testing.T) {
	p := startProcesses(t)
	enrolment, err := bundle.ParseEnrolment(p.runClusterCommand("invite", "S0"))
	requireNoError(t, err)
	first := p.Aggregators[0]
	connection, err := transport.NewGatewayClient(first.SyncAddress, enrolment.BuildSyncClientTLS(first.ID), nil)
	requireNoError(t, err)
	defer connection.Close()
	syncClient := wire.NewSyncClient(connection)

	err = enrolment.CreateBundle(t.TempDir(), func(request *wire.CertificateRequest) (*wire.CertificateReply, error) {
		public := &wire.CertificateRequest{
			PublicKey: request.PublicKey, Origin: request.Origin, Signature: request.Signature,
			ProtocolVersion: request.ProtocolVersion,
		}
		_, err := syncClient.IssueCertificate(p.ctx, public)
		requireNoError(t, err)
		_, err = syncClient.IssueCertificate(p.ctx, public)
		expectError(t, err, "already used")
		return syncClient.IssueCertificate(p.ctx, request)
	})
	requireNoError(t, err)
}

func TestInvitationOfAllStoresSkipsRevokedOnes(t *testing.T) {
	m := newMockCluster(t, 1)
	requireNoError(t, m.runProcedure(func(o *Operator) error { return o.Revoke(t.Context(), []pki.Node{{ID: "S1"}}) }))
	m.output.Reset()
	requireNoError(t, m.runProcedure(func(o *Operator) error {
		return o.InviteStores(t.Context(), nil, time.Now().Add(time.Hour))
	}))
	if output := m.output.String(); strings.Count(output, "\t") != 7 || strings.Contains(output, "S1\t") {
		t.Errorf("%d tokens, expected 7 and none for S1", strings.Count(output, "\t"))
	}
}
