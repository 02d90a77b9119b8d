package chainfile

import (
	"net/url"

	"github.com/storesum/storesum/internal/chain"
)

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
	if lifetime := s.GetSessionLifetime(); lifetime < chain.MinSessionLifetime || lifetime > chain.MaxSessionLifetime {
		v.reportProblem(path.extend("session_lifetime"), "%q is not a duration from 5s to 168h", s.SessionLifetime)
	}
	if len(s.Groups) == 0 {
		v.reportProblem(path.extend("groups"), "is required")
	}
	seen := map[string]bool{}
	for index, group := range s.Groups {
		path := path.extend("groups", index)
		v.checkNamed(path, chain.Named{ID: group.ID}, seen)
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
