// Package notify sends one notification to one destination, by SMTP or as a Standard Webhook. It does not retry.
package notify

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/wneessen/go-mail"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/chain"
)

const attemptTimeout = 30 * time.Second

// ErrUnreachable marks a failure that is the destination's or the network's, whatever the notification.
var ErrUnreachable = errors.New("cannot reach the server")

// Sender holds an aggregator's secrets.
type Sender struct {
	OperatorToken, SMTPPassword string
}

// DeriveWebhookSecret returns the secret that signs the requests to the webhook with id. Every aggregator has
// operatorToken, so no secret needs distribution, and one webhook's reveals no other's.
func DeriveWebhookSecret(operatorToken, id string) string {
	key := hmac.New(sha256.New, []byte(operatorToken))
	fmt.Fprintf(key, "webhook1 %q", id)
	return "whsec_" + base64.StdEncoding.EncodeToString(key.Sum(nil))
}

var webhookClient = &http.Client{
	Timeout: attemptTimeout,
	// The operator has allowed only this URL.
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// SendWebhook succeeds on a 2xx status. Its error has no part of the URL's path, or of the response, which the rule's
// owner must not read.
func (s Sender) SendWebhook(ctx context.Context, webhook *chain.Webhook, notification *model.Notification) error {
	body, err := json.Marshal(notification)
	if err != nil {
		return err
	}
	signer, err := standardwebhooks.NewWebhook(DeriveWebhookSecret(s.OperatorToken, webhook.ID))
	if err != nil {
		return err
	}
	now := time.Now()
	signature, err := signer.Sign(notification.ID, now, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, webhook.URL, bytes.NewReader(body))
	if err != nil {
		return errors.New("the webhook's URL is invalid")
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, notification.ID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := webhookClient.Do(request)
	if urlErr, isFailure := errors.AsType[*url.Error](err); isFailure {
		return fmt.Errorf("%w: %w", ErrUnreachable, urlErr.Err)
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook answered with status %d; expected 2xx", response.StatusCode)
	}
	return nil
}

// SendEmail succeeds once server has accepted the message for recipient.
func (s Sender) SendEmail(
	ctx context.Context, server *chain.SMTP, recipient string, notification *model.Notification,
) error {
	message, err := buildMessage(server.From, recipient, notification)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	client, err := s.newMailClient(ctx, server)
	if err != nil {
		return err
	}
	if err := client.DialWithContext(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	defer client.Close() // The server has the message, whatever it answers to QUIT.
	return client.Send(message)
}

// newMailClient returns a client whose connection closes when ctx ends. The library leaves it open after a failed
// handshake, and ignores ctx once it has dialed.
func (s Sender) newMailClient(ctx context.Context, server *chain.SMTP) (*mail.Client, error) {
	host, portText, _ := net.SplitHostPort(server.Address) // NewClient refuses an empty host and port 0.
	port, _ := strconv.Atoi(portText)
	dial := new(net.Dialer).DialContext
	options := []mail.Option{
		mail.WithPort(port), mail.WithTimeout(attemptTimeout), mail.WithoutRset(),
		mail.WithDialContextFunc(func(_ context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			if err == nil {
				context.AfterFunc(ctx, func() { connection.Close() })
			}
			return connection, err
		}),
	}
	switch server.TLS {
	case chain.SMTPNoTLS:
		options = append(options, mail.WithTLSPolicy(mail.NoTLS))
	case chain.SMTPImplicitTLS:
		dial, options = new(tls.Dialer).DialContext, append(options, mail.WithSSL())
	default:
		options = append(options, mail.WithTLSPolicy(mail.TLSMandatory))
	}
	if server.Username != "" {
		options = append(options, mail.WithOpportunisticSMTPAuth(mail.SMTPAuthPlain, mail.SMTPAuthLogin),
			mail.WithUsername(server.Username), mail.WithPassword(s.SMTPPassword))
	}
	return mail.NewClient(host, options...)
}

// buildMessage returns plain text, so that no name is read as markup.
func buildMessage(sender, recipient string, notification *model.Notification) (*mail.Msg, error) {
	message := mail.NewMsg(mail.WithNoDefaultUserAgent())
	_, domain, _ := strings.Cut(sender, "@")
	message.SetMessageIDWithValue(notification.ID + "@" + domain)
	message.SetGenHeaderPreformatted("Subject", encodeSubject(notification.RuleName+": "+notification.Summary))
	message.SetGenHeader("Auto-Submitted", "auto-generated")
	message.SetBodyString(mail.TypeTextPlain, FormatText(notification))
	err := errors.Join(message.From(sender), message.To(recipient))
	if workbook := notification.Workbook; workbook != nil {
		message.AttachReadSeeker(workbook.Name, bytes.NewReader(workbook.Content),
			mail.WithFileContentType(mail.ContentType(export.XLSX.MediaType)))
	}
	return message, err
}

// encodeSubject returns RFC 2047 words on folded lines. It encodes ASCII too, unlike mime.WordEncoder, after which a
// mail reader would decode a name that resembles such a word.
func encodeSubject(subject string) string {
	const maxWordBytes = 36
	var words []string
	for rest := formatLine(subject); rest != ""; {
		length := len(rest)
		for offset := range rest {
			if offset >= maxWordBytes {
				length = offset
				break
			}
		}
		words = append(words, "=?UTF-8?b?"+base64.StdEncoding.EncodeToString([]byte(rest[:length]))+"?=")
		rest = rest[length:]
	}
	return strings.Join(words, "\r\n ")
}

// formatLine replaces each character that would end the line or control a terminal.
func formatLine(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) {
			return ' '
		}
		return character
	}, text)
}

// FormatText returns notification for people.
func FormatText(notification *model.Notification) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s\n", formatLine(notification.RuleName), formatLine(notification.Summary))
	for _, finding := range notification.Findings {
		fmt.Fprintf(&text, "- %s\n", formatLine(finding.Text))
	}
	if omittedCount := notification.FindingCount - len(notification.Findings); omittedCount > 0 {
		fmt.Fprintf(&text, "- and %d more\n", omittedCount)
	}
	for _, caveat := range notification.Caveats {
		fmt.Fprintln(&text, formatLine(caveat))
	}
	return text.String()
}
