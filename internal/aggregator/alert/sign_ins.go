package alert

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/userdata"
)

// maxUnsavedSignIns is reached only while this node has no majority, and so refuses those sign-ins.
const maxUnsavedSignIns = 100_000

// RecordSignIn makes the groups of identity those of her rules, within a second. It does not block.
func (s *Service) RecordSignIn(identity *signin.Identity) {
	s.signInMutex.Lock()
	defer s.signInMutex.Unlock()
	if s.unsavedSignIns == nil {
		s.unsavedSignIns = map[string]*signin.Identity{}
	}
	held, isHeld := s.unsavedSignIns[identity.Subject]
	if isHeld && held.IssueTime.Before(identity.IssueTime) || !isHeld && len(s.unsavedSignIns) < maxUnsavedSignIns {
		s.unsavedSignIns[identity.Subject] = identity
	}
}

// saveSignIns saves the groups of all users, not only of owners: a session with earlier groups can create a rule.
// It returns nil once every earlier RecordSignIn is saved.
func (s *Service) saveSignIns() error {
	s.signInLock.acquire()
	defer s.signInLock.release()
	s.signInMutex.Lock()
	identities := s.unsavedSignIns
	s.unsavedSignIns = nil
	s.signInMutex.Unlock()
	settings := s.Node.GetCatalog().SignIn
	if len(identities) == 0 || settings == nil {
		return nil
	}
	entries, ruleCounts := userdata.Entries{}, s.store.getSnapshot().ruleCounts
	for _, identity := range identities {
		owner := access.Owner{Issuer: settings.Issuer, User: access.RemoveSession(identity)}
		var saved signin.Identity
		_, found := decodeRecord(s.Table.GetEntry(signInPrefix+owner.GetKey()), &saved)
		needsNoTime := ruleCounts[owner.GetKey()] == 0 && slices.Equal(saved.Groups, identity.Groups)
		if found && (needsNoTime || !saved.IssueTime.Before(identity.IssueTime)) {
			continue
		}
		// An expired entry leaves only earlier sign-ins, which are past their lifetime too.
		expiry := identity.IssueTime.Add(access.SignInLifetime + 24*time.Hour)
		entries[signInPrefix+owner.GetKey()] = encodeRecord(uint64(max(0, identity.IssueTime.UnixNano())), owner.User, expiry)
	}
	err := s.store.putEntries(entries)
	if err != nil {
		for _, identity := range identities {
			s.RecordSignIn(identity)
		}
	}
	return err
}

// authenticateOwner has the results of access.Authenticator.AuthenticateOwner.
func (s *Service) authenticateOwner(owner access.Owner) (*access.Principal, error) {
	var lastSignIn *signin.Identity
	if owner.User != nil {
		decodeRecord(s.Table.GetEntry(signInPrefix+owner.GetKey()), &lastSignIn)
	}
	return s.Tokens.AuthenticateOwner(owner, lastSignIn)
}
