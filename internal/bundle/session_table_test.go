package bundle

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// addTestSession returns a ticket of the certificate with signature.
func addTestSession(t *testing.T, table *sessionTable, signature byte, didResume bool, validity time.Duration) []byte {
	certificate := &x509.Certificate{Signature: []byte{signature}, NotAfter: time.Now().Add(validity)}
	connection := tls.ConnectionState{DidResume: didResume, PeerCertificates: []*x509.Certificate{certificate}}
	key, err := table.addSession(connection, &tls.SessionState{})
	requireNoError(t, err)
	return key
}

func expectSessions(t *testing.T, table *sessionTable, keys [][]byte, expected ...bool) {
	t.Helper()
	var actual []bool
	for _, key := range keys {
		state, err := table.findSession(key, tls.ConnectionState{})
		requireNoError(t, err)
		actual = append(actual, state != nil)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the tickets have sessions: %v, expected %v", actual, expected)
	}
}

func TestCertificateKeepsItsLastTicketsUntilAFullHandshake(t *testing.T) {
	table, keys := newSessionTable(), [][]byte{nil, make([]byte, TicketSize)}
	for index := range maxTicketCount + 1 {
		keys = append(keys, addTestSession(t, table, 1, index > 0, time.Hour))
	}
	expectSessions(t, table, keys, false, false, false, true, true, true, true)
	keys = append(keys, addTestSession(t, table, 1, false, time.Hour))
	expectSessions(t, table, keys[6:], false, true)
	if len(table.sessions) != 1 {
		t.Errorf("the table has %d sessions, expected 1", len(table.sessions))
	}
}

func TestFullTableEvictsTheLeastRecentCertificate(t *testing.T) {
	table := newSessionTable()
	keys := [][]byte{addTestSession(t, table, 1, false, time.Hour), addTestSession(t, table, 2, false, time.Hour)}
	table.maxBytes = table.usedBytes
	keys = append(keys, addTestSession(t, table, 1, true, time.Hour), addTestSession(t, table, 3, false, time.Hour))
	expectSessions(t, table, keys, true, false, true, true)
}

func TestSessionExpiresBeforeItsCertificateAndItsLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, start := newSessionTable(), time.Now()
		keys := [][]byte{addTestSession(t, table, 1, false, time.Hour), addTestSession(t, table, 2, false, 2*sessionLifetime)}
		time.Sleep(time.Hour - time.Second)
		expectSessions(t, table, keys, false, true)
		time.Sleep(time.Until(start.Add(sessionLifetime - time.Second)))
		expectSessions(t, table, keys, false, false)
		addTestSession(t, table, 3, false, time.Hour)
		if len(table.sessions) != 1 || len(table.owners) != 1 {
			t.Errorf("the table has %d sessions of %d certificates, expected 1 of 1", len(table.sessions), len(table.owners))
		}
	})
}
