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
	for user := range users {
		name := strings.TrimPrefix(user.Token, "user:")
		for name != user.Subject && ctx.Err() == nil &&
			a.SignIn.RecordAliases(user.Subject, digestNames(catalog, name, user.Token)) != nil {
			select {
			case <-ctx.Done():
			case <-time.After(importRetryDelay):
			}
		}
	}
}
