package chainfile

import (
	"strings"
	"testing"
)

func TestNotificationsAreValidated(t *testing.T) {
	const (
		prefix = `
regions: [{id: r}]
stores: [{id: s, region: r, time_zone: UTC}]
aggregators: [{id: a, sync_address: "a:1", http_address: "a:2"}]
replication_factor: 1
notifications:
`
		section = `
  smtp: {address: "mail.example.com:587", username: u, from: s@example.com, recipients: ["@example.com", a@b.example]}
  webhooks: [{id: one, url: "https://example.com/a"}, {id: two, url: "http://127.0.0.1:9/"}]`
	)
	for _, example := range []struct{ old, new, expected string }{
		{"", "", ""},
		{":587", "", "notifications.smtp.address"},
		{"username: u", "tls: maybe", "notifications.smtp.tls"},
		{"username: u", "username: u, tls: none", "needs TLS"},
		{"s@example.com", `"Sales <s@example.com>"`, "notifications.smtp.from"},
		{`"@example.com"`, "example.com", "@DOMAIN"},
		{`"@example.com"`, `"@"`, "@DOMAIN"},
		{"https://", "http://", "webhooks[0].url"},
		{"id: two", "id: one", "listed twice"},
	} {
		_, err := compileText(prefix+strings.Replace(section, example.old, example.new, 1), nil)
		if (err == nil) != (example.expected == "") || err != nil && !strings.Contains(err.Error(), example.expected) {
			t.Errorf("%q gave the error %v, expected %q", example.new, err, example.expected)
		}
	}
}
