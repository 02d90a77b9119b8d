package chainfile

import (
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/storesum/storesum/internal/chain"
)

func isLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (v *validator) checkNotifications() {
	n, path := v.file.Notifications, keyPath{"notifications"}
	seen := map[string]bool{}
	for index, webhook := range n.ListWebhooks() {
		path := path.extend("webhooks", index)
		v.checkNamed(path, chain.Named{ID: webhook.ID}, seen)
		parsed, err := url.Parse(webhook.URL)
		if err != nil || parsed.Hostname() == "" ||
			parsed.Scheme != "https" && (parsed.Scheme != "http" || !isLoopbackHost(parsed.Hostname())) {
			v.reportProblem(path.extend("url"), "is neither an https URL nor an http URL of a loopback address")
		}
	}
	if n != nil && n.SMTP != nil {
		v.checkSMTP(path.extend("smtp"), n.SMTP)
	}
}

func (v *validator) checkSMTP(path keyPath, s *chain.SMTP) {
	host, port, _ := net.SplitHostPort(s.Address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		v.reportProblem(path.extend("address"), "%q is not HOST:PORT", s.Address)
	}
	if !slices.Contains([]string{"", chain.SMTPStartTLS, chain.SMTPImplicitTLS, chain.SMTPNoTLS}, s.TLS) {
		v.reportProblem(path.extend("tls"), "%q is not starttls, implicit or none", s.TLS)
	} else if s.TLS == chain.SMTPNoTLS && s.Username != "" {
		v.reportProblem(path.extend("username"), "needs TLS, which protects the password")
	}
	if !chain.IsEmailAddress(s.From) {
		v.reportProblem(path.extend("from"), "%q is not an email address without a display name", s.From)
	}
	if len(s.Recipients) == 0 {
		v.reportProblem(path.extend("recipients"), "is required")
	}
	for index, recipient := range s.Recipients {
		isDomain := strings.HasPrefix(recipient, "@") && chain.IsEmailAddress("x"+recipient)
		if !isDomain && !chain.IsEmailAddress(recipient) {
			v.reportProblem(path.extend("recipients", index), "%q is neither an email address nor @DOMAIN", recipient)
		}
	}
}
