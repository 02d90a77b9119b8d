package access

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/aggregator/audit"
)

const importRetryDelay = time.Second

// ImportAliases records the aliases that the audit log in directory shows: 0.5.0 recorded none, and a restore loses
// those that followed its backup. It returns once this aggregator has saved them all, or ctx ends.
func (a *Authenticator) ImportAliases(ctx context.Context, directory string, logger *slog.Logger) {
	catalog := a.GetCatalog()
	if catalog.SignIn == nil {
		return
	}
	users, err := audit.ListUsers(ctx, directory)
	if err != nil {
		logger.Warn("cannot read all users of the audit log; revoke their subjects with their names", "error", err)
	}
	digests := map[string][]string{}
	for user := range users {
		if name := strings.TrimPrefix(user.Token, "user:"); name != user.Subject {
			digests[user.Subject] = append(digests[user.Subject], digestNames(catalog, name, user.Token)...)
		}
	}
	for ctx.Err() == nil && a.SignIn.RecordAliases(digests) != nil {
		select {
		case <-ctx.Done():
		case <-time.After(importRetryDelay):
		}
	}
}
