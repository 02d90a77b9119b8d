package fleet

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	gossipInterval = time.Minute
	// sessionTimeout is three heartbeats. A stream behind a dead link stays open for longer.
	sessionTimeout = time.Minute
)

// Session is one gateway's stream.
type Session struct {
	service      *Service
	store        chain.StoreCode
	sendClearing func(*wire.DayRange)
	// contact is guarded by service.mutex.
	contact *wire.Contact
}

// NewSession returns the session of a gateway's new stream. sendClearing must not block.
func (s *Service) NewSession(store chain.StoreCode, identity pki.Identity, sendClearing func(*wire.DayRange)) *Session {
	// The certificate is the only source until a hello has a GatewayInfo.
	info := &wire.GatewayInfo{CertificateExpiry: identity.Expiry.Unix(), CertificateIssuer: identity.IssuerID}
	return &Session{s, store, sendClearing, &wire.Contact{Info: info, Serial: identity.Serial}}
}

// RecordHello records a contact. info is nil if it has not changed. Only a hello counts as a contact: a timer sends it,
// so its time says nothing about a sale.
func (s *Session) RecordHello(info *wire.GatewayInfo) {
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	s.contact = &wire.Contact{Time: time.Now().UnixMilli(), Info: s.contact.Info, Serial: s.contact.Serial}
	if info != nil {
		s.contact.Info = truncateInfo(info)
	}
	s.service.contacts[s.store] = s.contact
	s.service.sessions[s] = struct{}{}
}

// truncateInfo bounds what a gateway can make every aggregator store.
func truncateInfo(info *wire.GatewayInfo) *wire.GatewayInfo {
	return &wire.GatewayInfo{
		Software:          fmt.Sprintf("%.64s", info.Software),
		CatalogFormat:     info.CatalogFormat,
		CopyCount:         info.CopyCount,
		CertificateExpiry: info.CertificateExpiry,
		CertificateIssuer: fmt.Sprintf("%.128s", info.CertificateIssuer),
		IsSelfRenewing:    info.IsSelfRenewing,
		RenewalError:      fmt.Sprintf("%.400s", info.RenewalError),
	}
}

// Close follows the last RecordHello.
func (s *Session) Close() {
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	delete(s.service.sessions, s)
}

func (s *Service) listLiveSessions() (sessions []*Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for session := range s.sessions {
		if time.Since(time.UnixMilli(session.contact.Time)) < sessionTimeout {
			sessions = append(sessions, session)
		}
	}
	return sessions
}

// CountOneCopyStores returns the number of stores that are connected to this node and report one copy.
func (s *Service) CountOneCopyStores() int {
	sessions, contacts, stores := s.listLiveSessions(), s.listContacts(), map[chain.StoreCode]bool{}
	for _, session := range sessions {
		if contacts[session.store].GetInfo().GetCopyCount() == 1 {
			stores[session.store] = true
		}
	}
	return len(stores)
}

func (s *Service) listContacts() map[chain.StoreCode]*wire.Contact {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.contacts)
}

// mergeContacts keeps the contact that is nearest to now, and not the latest, so that one recorded under a clock that
// was ahead does not hide the real ones.
func (s *Service) mergeContacts(contacts map[chain.StoreCode]*wire.Contact) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	getAge := func(contact *wire.Contact) time.Duration { return now.Sub(time.UnixMilli(contact.GetTime())).Abs() }
	for store, contact := range contacts {
		if getAge(contact) < getAge(s.contacts[store]) {
			s.contacts[store] = contact
		}
	}
}

// Run periodically merges a random aggregator's contacts and saves the result, until ctx ends. So each aggregator
// learns of every store, and a restart or a lost disk does not hide one that is offline.
func (s *Service) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(gossipInterval):
			s.fetchContacts(ctx)
		}
		if err := s.saveContacts(); err != nil {
			s.logger.Warn("cannot save the stores' last contacts", "error", err)
		}
	}
}

func (s *Service) fetchContacts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	aggregators := s.node.GetCatalog().Aggregators
	request := &wire.FleetRequest{Body: &wire.FleetRequest_ListContacts{ListContacts: true}}
	reply, _ := s.callAggregator(ctx, aggregators[rand.N(len(aggregators))].ID, request) // A later round retries.
	s.mergeContacts(reply.GetContacts())
}

func (s *Service) saveContacts() error {
	content, err := proto.Marshal(&wire.FleetReply{Contacts: s.listContacts()})
	if err != nil {
		return err
	}
	return vfs.WriteChecksummed(s.directory, contactsFile, contactsFormat, content)
}
