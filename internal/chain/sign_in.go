package chain

import (
	"cmp"
	"net/url"
	"slices"
	"time"
)

const (
	defaultSessionLifetime = "1h"
	minSessionLifetime     = 5 * time.Second
	maxSessionLifetime     = 7 * 24 * time.Hour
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

func (v *validator) checkSignIn(regions, stores map[string]bool) {
	s, path := v.file.SignIn, keyPath{"sign_in"}
	if s == nil {
		return
	}
	if issuer, err := url.Parse(s.Issuer); err != nil || issuer.Scheme != "https" || issuer.Host == "" {
		v.reportProblem(path.extend("issuer"), "%q is not an https URL", s.Issuer)
	}
	if s.ClientID == "" {
		v.reportProblem(path.extend("client_id"), "is required")
	} else if s.APIAudience == s.ClientID {
		v.reportProblem(path.extend("api_audience"), "must differ from client_id, or ID tokens would outlast a sign-out")
	}
	if lifetime := s.GetSessionLifetime(); lifetime < minSessionLifetime || lifetime > maxSessionLifetime {
		v.reportProblem(path.extend("session_lifetime"), "%q is not a duration from 5s to 168h", s.SessionLifetime)
	}
	if len(s.Groups) == 0 {
		v.reportProblem(path.extend("groups"), "is required")
	}
	seen := map[string]bool{}
	for index, group := range s.Groups {
		path := path.extend("groups", index)
		v.checkNamed(path, Named{ID: group.ID}, seen)
		if group.HasAllStores != group.IsWholeChain() {
			v.reportProblem(path, "needs either all_stores: true, or regions or stores")
		}
		for index, id := range group.Regions {
			v.checkReference(path.extend("regions", index), id, "regions", regions)
		}
		for index, id := range group.Stores {
			v.checkReference(path.extend("stores", index), id, "stores", stores)
		}
	}
}
