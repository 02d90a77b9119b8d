// Package notifytest runs a mail server and a webhook on loopback, and records what they accept.
package notifytest

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"mime/quotedprintable"
	"net"
	"net/http"
	"net/http/httptest"
	"net/mail"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/storesum/storesum/client/model"
)

// Inbox holds what a server has accepted. It is safe for concurrent use.
type Inbox[Message any] struct {
	mutex    sync.Mutex
	messages []Message
	check    func(Message) error
}

// SetCheck makes the server call check before it accepts a message, and refuse it temporarily on an error.
func (i *Inbox[Message]) SetCheck(check func(Message) error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.check = check
}

func (i *Inbox[Message]) addMessage(message Message) error {
	i.mutex.Lock()
	check := i.check
	i.mutex.Unlock()
	if check != nil {
		if err := check(message); err != nil {
			return err
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.messages = append(i.messages, message)
	return nil
}

// ListMessages returns them in the order of their acceptance.
func (i *Inbox[Message]) ListMessages() []Message {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Clone(i.messages)
}

// Email is a decoded message. Its Text has "\n" line ends.
type Email struct {
	Recipients              []string
	Header                  mail.Header
	Subject, Text, Password string
	Workbook                *model.Workbook
}

// MailServer is an SMTP server.
type MailServer struct {
	Inbox[Email]
	// ImplicitTLSAddress is empty without a TLS configuration.
	Address, ImplicitTLSAddress string
}

// StartMailServer offers STARTTLS and authentication if tlsConfig is not nil. The server runs until the test ends.
func StartMailServer(t testing.TB, tlsConfig *tls.Config) *MailServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &MailServer{Address: listener.Addr().String()}
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return &session{server: s}, nil }))
	server.TLSConfig = tlsConfig
	go func() { _ = server.Serve(listener) }() // It ends at Close.
	t.Cleanup(func() { server.Close() })
	if tlsConfig != nil {
		tlsListener, err := tls.Listen("tcp", "127.0.0.1:0", tlsConfig)
		if err != nil {
			t.Fatal(err)
		}
		s.ImplicitTLSAddress = tlsListener.Addr().String()
		go func() { _ = server.Serve(tlsListener) }()
	}
	return s
}

type session struct {
	server *MailServer
	email  Email
}

func (s *session) Reset()                               { s.email = Email{Password: s.email.Password} }
func (s *session) Logout() error                        { return nil }
func (s *session) Mail(string, *smtp.MailOptions) error { return nil }
func (s *session) AuthMechanisms() []string             { return []string{sasl.Plain} }

func (s *session) Auth(string) (sasl.Server, error) {
	return sasl.NewPlainServer(func(_, _, password string) error {
		s.email.Password = password
		return nil
	}), nil
}

func (s *session) Rcpt(address string, _ *smtp.RcptOptions) error {
	s.email.Recipients = append(s.email.Recipients, address)
	return nil
}

func (s *session) Data(data io.Reader) error {
	if err := s.email.decodeMessage(data); err != nil {
		return err
	}
	if err := s.server.addMessage(s.email); err != nil {
		return &smtp.SMTPError{Code: 451, Message: err.Error()}
	}
	return nil
}

func (e *Email) decodeMessage(data io.Reader) error {
	message, err := mail.ReadMessage(data)
	if err != nil {
		return err
	}
	e.Header = message.Header
	e.Subject, err = new(mime.WordDecoder).DecodeHeader(message.Header.Get("Subject"))
	mediaType, parameters, typeErr := mime.ParseMediaType(message.Header.Get("Content-Type"))
	if err := errors.Join(err, typeErr); err != nil {
		return err
	}
	if mediaType == "text/plain" {
		return e.readText(quotedprintable.NewReader(message.Body))
	}
	for parts := multipart.NewReader(message.Body, parameters["boundary"]); err == nil; {
		var part *multipart.Part
		part, err = parts.NextPart()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case part.FileName() == "":
			err = e.readText(part)
		default:
			e.Workbook = &model.Workbook{Name: part.FileName()}
			e.Workbook.Content, err = io.ReadAll(base64.NewDecoder(base64.StdEncoding, part))
		}
	}
	return err
}

func (e *Email) readText(body io.Reader) error {
	text, err := io.ReadAll(body)
	e.Text = strings.ReplaceAll(string(text), "\r\n", "\n")
	return err
}

// Webhook is an HTTP server that verifies signatures.
type Webhook struct {
	Inbox[model.Notification]
	URL string
}

// StartWebhook fails the test on a request that the secret from getSecret has not signed.
func StartWebhook(t testing.TB, getSecret func() string) *Webhook {
	w := &Webhook{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil { // The sender was killed.
			return
		}
		var notification model.Notification
		verifier, err := standardwebhooks.NewWebhook(getSecret())
		if err == nil {
			err = errors.Join(verifier.Verify(body, request.Header), json.Unmarshal(body, &notification))
		}
		if id := request.Header.Get(standardwebhooks.HeaderWebhookID); err != nil || id != notification.ID {
			t.Errorf("the webhook got the id %q and the body %.300s, error %v", id, body, err)
		}
		if err := w.addMessage(notification); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	w.URL = server.URL
	return w
}
