package chain

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// The names of the tokens in an aggregator's bundle. No AnalystToken has them.
const (
	SharedTokenName   = "shared"
	OperatorTokenName = "operator"
)

// DirectoryTokenName names the token in the output directory's analyst.token, once the shared one is revoked.
const DirectoryTokenName = "chain-dir"

// AnalystToken describes a named bearer token. A revoked one stays listed, so that the audit log can name it.
type AnalystToken struct {
	// Name is unique among the tokens that are not revoked.
	Name   string `json:"name"`
	Digest string `json:"digest"` // See HashToken.
	Grant
	Created cell.Day `json:"created"`
	Revoked bool     `json:"revoked,omitempty"`
	// Expires is the first instant at which the token is refused, or zero.
	Expires time.Time `json:"expires,omitzero"`
}

// HasExpired reports whether the token has an expiry that now has reached.
func (t AnalystToken) HasExpired(now time.Time) bool {
	return !t.Expires.IsZero() && !now.Before(t.Expires)
}

// needsFormat7 reports whether a reader of an earlier format would miss a limit of the token.
func (t AnalystToken) needsFormat7() bool { return len(t.Stores) > 0 || !t.Expires.IsZero() }

// HashToken returns the hexadecimal SHA-256 of a token. A token has 128 random bits, so it needs no salt.
func HashToken(token string) string {
	digest := sha256.Sum256([]byte(token))
	return hex.EncodeToString(digest[:])
}

// FindToken returns the token with name that is not revoked, or nil.
func (c *Catalog) FindToken(name string) *AnalystToken {
	index := slices.IndexFunc(c.AnalystTokens, func(t AnalystToken) bool { return t.Name == name && !t.Revoked })
	if index < 0 {
		return nil
	}
	return &c.AnalystTokens[index]
}

func (c *Catalog) validateTokens() error {
	isNameInUse := map[string]bool{SharedTokenName: true, OperatorTokenName: true}
	for _, token := range c.AnalystTokens {
		if token.Revoked {
			continue
		}
		if err := CheckID(token.Name); err != nil {
			return fmt.Errorf("token name %w", err)
		}
		if isNameInUse[token.Name] {
			return fmt.Errorf("token name %q is in use", token.Name)
		}
		isNameInUse[token.Name] = true
		// Stores are not checked, because a loss can replace the id of a store with a placeholder.
		for _, id := range token.Regions {
			if !slices.ContainsFunc(c.Regions, func(region Named) bool { return region.ID == id }) {
				return fmt.Errorf("token %q has the unknown region %q", token.Name, id)
			}
		}
	}
	return nil
}

// checkTokensKept prevents a successor from undoing a revocation.
func (c *Catalog) checkTokensKept(next *Catalog) error {
	if c.SharedTokenRevoked && !next.SharedTokenRevoked {
		return fmt.Errorf("token %q is no longer revoked", SharedTokenName)
	}
	for index, token := range c.AnalystTokens {
		if index >= len(next.AnalystTokens) || next.AnalystTokens[index].Digest != token.Digest {
			return fmt.Errorf("token %q is missing", token.Name)
		}
		if token.Revoked && !next.AnalystTokens[index].Revoked {
			return fmt.Errorf("token %q is no longer revoked", token.Name)
		}
	}
	return nil
}
