package server

import (
	"io"
	"net/http"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

// maxSignInBytes fits an authorization code that is itself an encrypted token.
const maxSignInBytes = 16 << 10

func (h *handler) serveSignInStatus(writer http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(writer, map[string]bool{"is_enabled": h.Node.GetCatalog().SignIn != nil})
}

// decodeSignInRequest decodes the request into body, and returns the chain's settings.
func (h *handler) decodeSignInRequest(
	writer http.ResponseWriter, request *http.Request, body any,
) (*chain.SignIn, error) {
	request.Body = io.NopCloser(httpapi.GuardBody(writer, request, maxSignInBytes, stallTimeout))
	if err := httpapi.DecodeJSON(writer, request, maxSignInBytes, body); err != nil {
		return nil, err
	}
	settings := h.Node.GetCatalog().SignIn
	if settings == nil {
		return nil, refusal.New(refusal.NotFound, "the chain file has no sign_in section")
	}
	return settings, nil
}

func (h *handler) startSignIn(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		RedirectURI string `json:"redirect_uri"`
	}
	settings, err := h.decodeSignInRequest(writer, request, &body)
	if err != nil {
		return err
	}
	attempt, err := h.Tokens.SignIn.StartSignIn(settings, body.RedirectURI)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(writer, attempt)
}

// finishSignIn sends the new session as the reply to its first request, which checks and logs it like any other.
func (h *handler) finishSignIn(writer http.ResponseWriter, request *http.Request) error {
	var callback signin.Callback
	settings, err := h.decodeSignInRequest(writer, request, &callback)
	if err != nil {
		return err
	}
	session, err := h.Tokens.SignIn.FinishSignIn(request.Context(), settings, callback)
	if err != nil {
		return err
	}
	sendSession := func(writer http.ResponseWriter, _ *http.Request) error { return httpapi.WriteJSON(writer, session) }
	sessionRoute := route{request.Pattern, permitAnalyst, sendSession}
	return h.serveCaller(&caller{token: session.Token}, sessionRoute, writer, request)
}

func (h *handler) signOut(e *exchange) error {
	if err := httpapi.DecodeJSON(e.writer, e.request, maxControlBytes, &struct{}{}); err != nil {
		return err
	}
	user := e.getCaller().User
	if user == nil || user.SessionID == "" {
		return httpapi.NewInvalidError("the token is no session token; only the operator can revoke it")
	}
	if err := h.Tokens.SignIn.SignOut(user); err != nil {
		return err
	}
	e.writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (h *handler) listSubjects(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		User string `json:"user"`
	}
	if err := httpapi.DecodeJSON(writer, request, maxControlBytes, &body); err != nil {
		return err
	}
	name := chain.UserRevocation{User: body.User}.ComputeDigest(h.Tokens.GetCatalog().ChainID)
	subjects, err := h.Tokens.SignIn.ListSubjects(name.Digest)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(writer, map[string][]string{"subjects": subjects})
}
