package signin

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

const (
	sessionPrefix = "session1."
	signOutPrefix = "sign-out/"
	// clockMargin is how long a sign-out is kept after its session's expiry, for an aggregator with a slow clock.
	clockMargin = 24 * time.Hour
)

// deriveKey returns a key that every aggregator has. A change of the provider or the operator token ends all sessions.
func (s *Service) deriveKey(settings *chain.SignIn) []byte {
	key := hmac.New(sha256.New, []byte(s.operatorToken))
	fmt.Fprintf(key, "%s %q %q", sessionPrefix, settings.Issuer, settings.ClientID)
	return key.Sum(nil)
}

// EncodeSession returns the bearer token of identity.
func (s *Service) EncodeSession(settings *chain.SignIn, identity *Identity) (string, error) {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: s.deriveKey(settings)}, nil)
	if err != nil {
		return "", err
	}
	signed, err := jwt.Signed(signer).Claims(identity).Serialize()
	return sessionPrefix + signed, err
}

func (s *Service) decodeSession(settings *chain.SignIn, signed string) (*Identity, error) {
	identity := &Identity{}
	parsed, err := jwt.ParseSigned(signed, []jose.SignatureAlgorithm{jose.HS256})
	if err != nil || parsed.Claims(s.deriveKey(settings), identity) != nil {
		return nil, refusal.New(refusal.Unauthorized, "the session token is invalid; sign in again")
	}
	return identity, nil
}

// SignOut ends the session of identity on every aggregator.
func (s *Service) SignOut(identity *Identity) error {
	return s.table.Put(signOutPrefix+identity.SessionID, &wire.UserEntry{Expiry: identity.Expiry.Add(clockMargin).Unix()})
}

// CheckSession returns a refusal if the session has been signed out, or if this aggregator cannot know that.
func (s *Service) CheckSession(sessionID string) error {
	err := s.table.ConfirmRecent()
	if s.table.GetEntry(signOutPrefix+sessionID) != nil {
		return refusal.New(refusal.Unauthorized, "the session has been signed out")
	}
	return err
}
