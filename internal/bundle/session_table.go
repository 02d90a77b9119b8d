package bundle

import (
	"container/list"
	"crypto/rand"
	"crypto/tls"
	"slices"
	"sync"
	"time"
)

const (
	// TicketSize is the length of an aggregator's session tickets.
	TicketSize = 16
	// maxSessionBytes holds about 25,000 stores.
	maxSessionBytes = 256 << 20
	// maxTicketCount keeps a gateway's last ticket valid although the next few were lost on its link.
	maxTicketCount = 4
	// sessionLifetime is the limit of TLS 1.3. A session ends expiryMargin before that and before its certificates do, so
	// that crypto/tls resumes each session that findSession has just returned.
	sessionLifetime, expiryMargin = 7 * 24 * time.Hour, time.Minute
)

type ticket [TicketSize]byte

// sessionTable holds the TLS sessions that gateways may resume with one aggregator process. A ticket is a random key of
// the table, so a resumption transmits and parses no certificate, and no long-lived key can forge a session.
// See journal/decisions/resumption.md.
type sessionTable struct {
	maxBytes int

	mutex    sync.Mutex
	sessions map[ticket]storedSession
	// owners has each element of order, by the signature of its certificate.
	owners map[string]*list.Element
	// order holds each *sessionOwner, ascending by the time of its last ticket.
	order     list.List
	usedBytes int
}

type storedSession struct {
	state     *tls.SessionState
	expiresAt time.Time
}

// sessionOwner has the sessions that descend from a certificate's last full handshake. They share its parsed chain.
type sessionOwner struct {
	signature string
	tickets   []ticket // Oldest first.
	byteCount int
}

func newSessionTable() *sessionTable {
	return &sessionTable{
		maxBytes: maxSessionBytes, sessions: map[ticket]storedSession{}, owners: map[string]*list.Element{},
	}
}

// addSession is a tls.Config.WrapSession.
func (t *sessionTable) addSession(connection tls.ConnectionState, state *tls.SessionState) ([]byte, error) {
	const parsedBytes, parsedFactor = 3 << 10, 3 // An estimate of a parsed certificate's memory.
	var created ticket
	_, _ = rand.Read(created[:]) // It never fails.
	now := time.Now().Round(0)   // crypto/tls reads the wall clock.
	owner := &sessionOwner{signature: string(connection.PeerCertificates[0].Signature)}
	expiresAt := now.Add(sessionLifetime)
	for _, certificate := range connection.PeerCertificates {
		owner.byteCount += parsedBytes + parsedFactor*len(certificate.Raw)
		if certificate.NotAfter.Before(expiresAt) {
			expiresAt = certificate.NotAfter
		}
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if element := t.owners[owner.signature]; element != nil {
		if previous := element.Value.(*sessionOwner); connection.DidResume {
			keptIndex := max(0, len(previous.tickets)+1-maxTicketCount)
			owner.tickets, previous.tickets = slices.Clone(previous.tickets[keptIndex:]), previous.tickets[:keptIndex]
		}
		t.removeOwner(element)
	}
	owner.tickets = append(owner.tickets, created)
	t.sessions[created] = storedSession{state, expiresAt.Add(-expiryMargin)}
	t.owners[owner.signature] = t.order.PushBack(owner)
	t.usedBytes += owner.byteCount
	for oldest := t.order.Front(); oldest != nil; oldest = t.order.Front() {
		tickets := oldest.Value.(*sessionOwner).tickets
		if t.usedBytes <= t.maxBytes && now.Before(t.sessions[tickets[len(tickets)-1]].expiresAt) {
			break
		}
		t.removeOwner(oldest)
	}
	return created[:], nil
}

// removeOwner requires mutex.
func (t *sessionTable) removeOwner(element *list.Element) {
	owner := t.order.Remove(element).(*sessionOwner)
	for _, key := range owner.tickets {
		delete(t.sessions, key)
	}
	delete(t.owners, owner.signature)
	t.usedBytes -= owner.byteCount
}

// findSession is a tls.Config.UnwrapSession. It returns nil for an unknown or expired ticket, and changes nothing.
func (t *sessionTable) findSession(key []byte, _ tls.ConnectionState) (state *tls.SessionState, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(key) == TicketSize && time.Now().Before(t.sessions[ticket(key)].expiresAt) {
		state = t.sessions[ticket(key)].state
	}
	return state, nil
}
