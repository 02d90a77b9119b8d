package notify

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"mime"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"unicode/utf8"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/alert/notify/notifytest"
	"github.com/storesum/storesum/internal/chain"
)

var sender = Sender{OperatorToken: "token", SMTPPassword: "password"}

func TestNamesStayTextInAnEmail(t *testing.T) {
	server := notifytest.StartMailServer(t, nil)
	settings := &chain.SMTP{Address: server.Address, TLS: chain.SMTPNoTLS, From: "storesum@example.com"}
	for name, expected := range map[string]string{
		"a\r\nBcc: eve@example.org\r\n\r\n.\r\nQUIT": "a  Bcc: eve@example.org    .  QUIT",
		"=?UTF-8?q?other?=":                          "=?UTF-8?q?other?=",
		".<b>Süd</b> \u202e\x1b[2J":                  ".<b>Süd</b>   [2J",
		strings.Repeat("店", 66):                      strings.Repeat("店", 66),
	} {
		notification := &model.Notification{ID: "1", RuleName: name, Summary: "s", Findings: []model.Finding{{Text: name}}}
		if err := sender.SendEmail(t.Context(), settings, "vi@example.com", notification); err != nil {
			t.Fatal(err)
		}
		messages := server.ListMessages()
		email := messages[len(messages)-1]
		if email.Subject != expected+": s" || email.Text != expected+": s\n- "+expected+"\n" ||
			email.Header.Get("Bcc") != "" || !slices.Equal(email.Recipients, []string{"vi@example.com"}) {
			t.Errorf("the name %q gave %+v, expected the text %q", name, email, expected)
		}
	}
}

func FuzzEncodeSubject(f *testing.F) {
	f.Add("a\r\n=?UTF-8?q?b?= " + strings.Repeat("é店", 30))
	f.Fuzz(func(t *testing.T, subject string) {
		encoded := encodeSubject(subject)
		decoded, err := new(mime.WordDecoder).DecodeHeader(strings.ReplaceAll(encoded, "\r\n ", " "))
		if err != nil || decoded != formatLine(subject) || !utf8.ValidString(decoded) {
			t.Errorf("%q decodes to %q, error %v", encoded, decoded, err)
		}
		for line := range strings.SplitSeq("Subject: "+encoded, "\r\n") {
			if len(line) > 76 {
				t.Errorf("the line %q has over 76 bytes", line)
			}
		}
	})
}

// No other test may verify a certificate earlier: a process reads the system's roots once.
func TestMailServerMustOfferATrustedCertificate(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	rootPath := filepath.Join(t.TempDir(), "root.pem")
	root := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw})
	if err := os.WriteFile(rootPath, root, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SSL_CERT_FILE", rootPath)
	plain := notifytest.StartMailServer(t, nil)
	secure := notifytest.StartMailServer(t, &tls.Config{Certificates: source.TLS.Certificates})
	otherName := strings.Replace(secure.Address, "127.0.0.1", "localhost", 1)
	for address, expectsSuccess := range map[string]bool{
		secure.Address: true, secure.ImplicitTLSAddress: true, plain.Address: false, otherName: false,
	} {
		settings := &chain.SMTP{Address: address, Username: "storesum", From: "storesum@example.com"}
		if address == secure.ImplicitTLSAddress {
			settings.TLS = chain.SMTPImplicitTLS
		}
		err := sender.SendEmail(t.Context(), settings, "vi@example.com", &model.Notification{ID: "1"})
		if (err == nil) != expectsSuccess {
			t.Errorf("server %s gave the error %v, expected success: %t", address, err, expectsSuccess)
		}
	}
	messages := secure.ListMessages()
	if len(messages) != 2 || messages[0].Password != sender.SMTPPassword || messages[1].Password != sender.SMTPPassword {
		t.Errorf("the server has %+v, expected two messages with the password", messages)
	}
}

func TestWebhookFollowsNoRedirectAndRevealsNoURL(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 1 {
			panic(http.ErrAbortHandler)
		}
		http.Redirect(writer, request, "/private-target", http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	webhook := &chain.Webhook{ID: "a", URL: server.URL + "/private-key"}
	redirectErr := sender.SendWebhook(t.Context(), webhook, &model.Notification{ID: "1"})
	abortErr := sender.SendWebhook(t.Context(), webhook, &model.Notification{ID: "1"})
	if redirectErr == nil || requestCount.Load() != 2 || !errors.Is(abortErr, ErrUnreachable) ||
		strings.Contains(errors.Join(redirectErr, abortErr).Error(), "private") {
		t.Errorf("%d requests, errors %v and %v", requestCount.Load(), redirectErr, abortErr)
	}
}

// Receivers store the secret, so its derivation is a format.
func TestWebhookSecretIsStable(t *testing.T) {
	const expected = "whsec_7T4nc3Q6s74oxUMRq2hrokM86uSLgWC6nYxSIefr99g="
	if secret := DeriveWebhookSecret("token", "a"); secret != expected || secret == DeriveWebhookSecret("token", "b") {
		t.Errorf("the secret is %s, expected %s and another for each id", secret, expected)
	}
}
