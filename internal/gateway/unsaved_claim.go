package gateway

// A full disk cannot commit a granted epoch. The name of an empty file, which needs no data block, then shows that the
// epoch was this directory's own. Without that file, a move counts as a copy.

import (
	"errors"
	"fmt"
)

const unsavedClaimNameFormat = "unsaved-claim-%d-%d"

// unsavedClaim is a grant of grantedEpoch that this directory failed to save while its epoch was savedEpoch.
type unsavedClaim struct{ savedEpoch, grantedEpoch uint64 }

func (c unsavedClaim) formatName() string {
	return fmt.Sprintf(unsavedClaimNameFormat, c.savedEpoch, c.grantedEpoch)
}

func (s *session) readUnsavedClaim() error {
	names, err := s.directory.List()
	for _, name := range names {
		var claim unsavedClaim
		if _, err := fmt.Sscanf(name, unsavedClaimNameFormat, &claim.savedEpoch, &claim.grantedEpoch); err == nil {
			s.unsavedClaim = claim
		}
	}
	return err
}

// setUnsavedClaim creates, renames or, for a zero claim, removes the file.
func (s *session) setUnsavedClaim(claim unsavedClaim) error {
	var err error
	switch {
	case claim == s.unsavedClaim:
		return nil
	case claim == unsavedClaim{}:
		err = s.directory.Remove(s.unsavedClaim.formatName())
	case s.unsavedClaim != unsavedClaim{}:
		err = s.directory.Rename(s.unsavedClaim.formatName(), claim.formatName())
	default:
		file, createError := s.directory.Create(claim.formatName())
		if createError != nil {
			return createError
		}
		s.unsavedClaim = claim
		return errors.Join(file.Close(), s.directory.Sync())
	}
	if err != nil {
		return err
	}
	s.unsavedClaim = claim
	return s.directory.Sync()
}

// mayFollowOriginal reports whether the original of this moved directory may have claimed an epoch before epoch. Each
// process claims one before its first push, so the original has sent nothing if epoch follows this directory's grant.
func (e *engine) mayFollowOriginal(epoch uint64) bool {
	lastEpoch := e.state.Epoch
	if e.unsavedClaim.savedEpoch == lastEpoch {
		lastEpoch = max(lastEpoch, e.unsavedClaim.grantedEpoch)
	}
	return len(e.state.MovedDays) > 0 && !e.state.IsMoveUnproven && epoch > lastEpoch+1
}
