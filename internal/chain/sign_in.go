package chain

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	defaultSessionLifetime = "1h"
	MinSessionLifetime     = 5 * time.Second
	MaxSessionLifetime     = 7 * 24 * time.Hour
)

// SignIn is the sign_in section of the chain file and of the catalog: an OpenID Connect provider, and what its users
// may see. It holds no secret.
type SignIn struct {
	Issuer   string `json:"issuer,omitempty" yaml:"issuer"`
	ClientID string `json:"client_id,omitempty" yaml:"client_id"`
	// APIAudience is the aud of the provider's access tokens that the API accepts. Empty accepts none.
	APIAudience     string        `json:"api_audience,omitempty" yaml:"api_audience,omitempty"`
	Scopes          []string      `json:"scopes,omitempty" yaml:"scopes,omitempty"`
	NameClaim       string        `json:"name_claim,omitempty" yaml:"name_claim,omitempty"`
	GroupsClaim     string        `json:"groups_claim,omitempty" yaml:"groups_claim,omitempty"`
	SessionLifetime string        `json:"session_lifetime,omitempty" yaml:"session_lifetime,omitempty"`
	Groups          []SignInGroup `json:"groups,omitempty" yaml:"groups"`
}

// SignInGroup gives the members of one of the provider's groups either every store, or a Grant that is not empty.
type SignInGroup struct {
	ID           string `json:"id" yaml:"id"`
	HasAllStores bool   `json:"all_stores,omitempty" yaml:"all_stores,omitempty"`
	Grant        `yaml:",inline"`
}

// UserRevocation ends the sessions and access tokens that a user of the provider had at Time.
type UserRevocation struct {
	User string    `json:"user"` // A name or a subject.
	Time time.Time `json:"time"`
}

// ListedSubjects is the User of a revocation that states that the subjects of the name which is revoked at the same
// Time are revoked too. The command of 0.5.0 writes neither. No real revocation has a leading space.
const ListedSubjects = " listed subjects"

// UserRevocationDigest is a UserRevocation without the name, for a header, which every gateway holds.
type UserRevocationDigest struct {
	Digest          string `json:"digest"`
	UnixNanoseconds int64  `json:"unix_nanoseconds"`
}

// ComputeDigest ignores the letter case of User.
func (r UserRevocation) ComputeDigest(chainID string) UserRevocationDigest {
	return UserRevocationDigest{HashToken(chainID + "\n" + strings.ToLower(r.User)), r.Time.UnixNano()}
}

// ListUserDigests returns the digest of each of RevokedUsers.
func (c *Catalog) ListUserDigests() (digests []UserRevocationDigest) {
	for _, revocation := range c.RevokedUsers {
		digests = append(digests, revocation.ComputeDigest(c.ChainID))
	}
	return digests
}

// GetSessionLifetime returns 0 for an invalid value.
func (s *SignIn) GetSessionLifetime() time.Duration {
	lifetime, _ := time.ParseDuration(cmp.Or(s.SessionLifetime, defaultSessionLifetime))
	return lifetime
}

// FindGrant returns the union of what groupIDs may see. found is false if that is nothing.
func (s *SignIn) FindGrant(groupIDs []string) (grant Grant, found bool) {
	for _, group := range s.Groups {
		if !slices.Contains(groupIDs, group.ID) {
			continue
		}
		if group.HasAllStores {
			return Grant{}, true
		}
		grant.Regions, grant.Stores = append(grant.Regions, group.Regions...), append(grant.Stores, group.Stores...)
	}
	slices.Sort(grant.Regions)
	slices.Sort(grant.Stores)
	return Grant{slices.Compact(grant.Regions), slices.Compact(grant.Stores)}, !grant.IsWholeChain()
}
