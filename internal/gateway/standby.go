package gateway

// To the engine, a takeover is a restart on a mirrored directory, and a time in which the pair can confirm nothing is a
// downtime. Package standby has the rest.

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/vfs"
)

// Standby is the mirror of a gateway's directory. Its methods must not call the Gateway.
type Standby interface {
	// GetLocalDirectory returns the data directory without the mirror, for the files that IsLocalFile selects.
	GetLocalDirectory() vfs.Directory
	// GetWaitCount counts the starts and the ends of the times in which requests are refused, so it is odd during one.
	GetWaitCount() uint64
	// CheckCopy returns nil if the other machine has a current copy, and otherwise the reason.
	CheckCopy() error
	// HandleDamage precedes the writes of a salvage or a rebuild, which must not replace an intact copy.
	HandleDamage()
}

// IsLocalFile reports whether the file name describes one machine's disk, and so must not be mirrored.
func IsLocalFile(name string) bool {
	return strings.Contains(name, runningMarkName) || name == stoppedMarkName
}

// MarkInstalledCopy follows the installation of a mirror's copy in directory, which is then no restored backup.
func MarkInstalledCopy(directory vfs.Directory) error {
	return (&session{directory: directory}).writeRunningMark()
}

// ReadEpoch returns the epoch of a data directory that is not open, and whether a gateway has run on it. It returns
// zero values for a damaged one.
func ReadEpoch(config Config) (epoch uint64, hasRun bool, _ error) {
	s := &session{directory: config.Directory, logger: config.Logger}
	s.setCatalog(config.Catalog)
	saved, err := s.readCheckpoint()
	if errors.Is(err, encoding.ErrDamaged) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	return saved.state.Epoch, len(saved.progress) > 0, nil
}

func (s *session) getLocalDirectory() vfs.Directory {
	if s.standby == nil {
		return s.directory
	}
	return s.standby.GetLocalDirectory()
}

func (s *session) reportDamage() {
	if s.standby != nil {
		s.standby.HandleDamage()
	}
}

// recordWait follows each reading of the clock. If requests have been refused since the reading at previous, all time
// since then extends the late windows and marks days, like a restart.
func (c *trustedClock) recordWait(previous time.Time) {
	if c.standby == nil || !c.isStarted {
		return
	}
	count := c.standby.GetWaitCount()
	isWaiting := count%2 == 1
	if isWaiting || count != c.waitCount {
		c.waitStart = minTime(cmp.Or(c.waitStart, previous), c.now)
		wait := privacy.Downtime{Start: c.waitStart.Unix(), End: c.now.Unix()}
		c.jumps = joinDowntime(c.jumps, wait)
		if c.now.Sub(c.waitStart) >= minDowntime {
			c.downtimes = joinDowntime(c.downtimes, wait)
		}
	}
	c.waitCount = count
	if !isWaiting {
		c.waitStart = time.Time{}
	}
}

// joinDowntime appends added, which ends now, to downtimes, and merges it with those that it touches.
func joinDowntime(downtimes []privacy.Downtime, added privacy.Downtime) []privacy.Downtime {
	downtimes = slices.DeleteFunc(downtimes, func(d privacy.Downtime) bool {
		isTouching := d.End >= added.Start && d.End <= added.End
		if isTouching {
			added.Start = min(added.Start, d.Start)
		}
		return isTouching
	})
	return append(downtimes, added)
}
