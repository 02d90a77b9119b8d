package signin

import (
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/wire"
)

// maxAliasesPerWrite keeps a request near 80 KB. Each write saves the whole table on every aggregator.
const maxAliasesPerWrite = 1000

// An alias links a subject with the digest of a name that one of its tokens has had. The operator revokes a name, and
// other tokens of the same subject may have another name, or none.
func formatAliasKey(subject, nameDigest string) string {
	return "alias/" + nameDigest[:min(len(nameDigest), 32)] + "/" + subject
}

// ListSubjects returns, ascending, the subjects that have had the name with nameDigest.
func (s *Service) ListSubjects(nameDigest string) ([]string, error) {
	if err := s.table.ConfirmCurrent(); err != nil {
		return nil, err
	}
	prefix, subjects := formatAliasKey("", nameDigest), []string{}
	for key := range s.table.GetEntries() {
		if subject, isAlias := strings.CutPrefix(key, prefix); isAlias {
			subjects = append(subjects, subject)
		}
	}
	slices.Sort(subjects)
	return subjects, nil
}

// RecordAliases saves on a majority those aliases that this aggregator lacks.
func (s *Service) RecordAliases(nameDigestsBySubject map[string][]string) error {
	var missingKeys []string
	for subject, digests := range nameDigestsBySubject {
		for _, digest := range digests {
			if key := formatAliasKey(subject, digest); s.table.GetEntry(key) == nil {
				missingKeys = append(missingKeys, key)
			}
		}
	}
	for keys := range slices.Chunk(missingKeys, maxAliasesPerWrite) {
		entries := userdata.Entries{}
		for _, key := range keys {
			entries[key] = &wire.UserEntry{}
		}
		if err := s.table.PutAll(entries); err != nil {
			return err
		}
	}
	return nil
}

// HasAlias reports whether subject has had one of nameDigests. It fails if this aggregator cannot know that.
func (s *Service) HasAlias(subject string, nameDigests []string) (bool, error) {
	if len(nameDigests) == 0 {
		return false, nil
	}
	err := s.table.ConfirmRecent()
	isAlias := func(digest string) bool { return s.table.GetEntry(formatAliasKey(subject, digest)) != nil }
	if slices.ContainsFunc(nameDigests, isAlias) {
		return true, nil
	}
	return false, err
}
