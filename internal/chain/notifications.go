package chain

import (
	"regexp"
	"slices"
	"strings"
)

// The values of SMTP.TLS. The empty one is SMTPStartTLS.
const (
	SMTPStartTLS    = "starttls"
	SMTPImplicitTLS = "implicit"
	SMTPNoTLS       = "none"
)

// Notifications is the notifications section of the chain file and of the catalog: every destination to which alerts
// and reports may be sent. It holds no password. A nil one allows no destination.
type Notifications struct {
	SMTP     *SMTP     `json:"smtp,omitempty" yaml:"smtp,omitempty"`
	Webhooks []Webhook `json:"webhooks,omitempty" yaml:"webhooks,omitempty"`
}

// SMTP is the mail server that relays notifications.
type SMTP struct {
	Address  string `json:"address" yaml:"address"` // HOST:PORT
	TLS      string `json:"tls,omitempty" yaml:"tls,omitempty"`
	Username string `json:"username,omitempty" yaml:"username,omitempty"`
	From     string `json:"from" yaml:"from"`
	// Recipients has addresses, and domains as "@example.com".
	Recipients []string `json:"recipients" yaml:"recipients"`
}

// Webhook is a URL that a rule names by ID.
type Webhook struct {
	ID  string `json:"id" yaml:"id"`
	URL string `json:"url" yaml:"url"`
}

// emailPattern has no quotes, "%" or "!", with which a local part can route a message to another domain.
var emailPattern = regexp.MustCompile(
	`^[A-Za-z0-9_+'-]+(\.[A-Za-z0-9_+'-]+)*@[A-Za-z0-9-]+(\.[A-Za-z0-9-]+)*$`)

// IsEmailAddress reports whether text is one plain ASCII address, without a display name.
func IsEmailAddress(text string) bool {
	const maxAddressBytes = 254
	return len(text) <= maxAddressBytes && emailPattern.MatchString(text)
}

// ListRecipients returns SMTP.Recipients.
func (n *Notifications) ListRecipients() []string {
	if n == nil || n.SMTP == nil {
		return nil
	}
	return n.SMTP.Recipients
}

// AllowsRecipient reports whether address or its domain is listed, in any letter case.
func (n *Notifications) AllowsRecipient(address string) bool {
	_, domain, _ := strings.Cut(address, "@")
	return IsEmailAddress(address) && slices.ContainsFunc(n.ListRecipients(), func(allowed string) bool {
		return strings.EqualFold(allowed, address) || strings.EqualFold(allowed, "@"+domain)
	})
}

// ListWebhooks returns Webhooks.
func (n *Notifications) ListWebhooks() []Webhook {
	if n == nil {
		return nil
	}
	return n.Webhooks
}

// FindWebhook returns the webhook with id, or nil.
func (n *Notifications) FindWebhook(id string) *Webhook {
	for _, webhook := range n.ListWebhooks() {
		if webhook.ID == id {
			return &webhook
		}
	}
	return nil
}
