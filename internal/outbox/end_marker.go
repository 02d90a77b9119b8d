package outbox

// A backup that overwrites the files in place keeps their creation times, and leaves the files that it lacks. So an
// empty file has a recent committed sequence number in its name, which no older backup has.

import (
	"errors"
	"slices"
	"strconv"
	"strings"
)

const endMarkerPrefix = "end-"

func formatEndMarker(sequence uint64) string {
	return endMarkerPrefix + strconv.FormatUint(sequence, 10)
}

// listEndMarkers returns the sequence numbers of the directory's markers.
func (o *Outbox) listEndMarkers() (sequences []uint64, _ error) {
	names, err := o.config.Directory.List()
	for _, name := range names {
		text, isMarker := strings.CutPrefix(name, endMarkerPrefix)
		if sequence, err := strconv.ParseUint(text, 10, 64); isMarker && err == nil {
			sequences = append(sequences, sequence)
		}
	}
	return sequences, err
}

// hasLaterEndMarker reports whether the directory has had more entries than its log has now.
func (o *Outbox) hasLaterEndMarker() (bool, error) {
	sequences, err := o.listEndMarkers()
	return len(sequences) > 0 && slices.Max(sequences) > o.state.NextSequence, err
}

// finishCommit takes the result of a commit that can wait for free space, at Open, at Close and once a minute.
func (o *Outbox) finishCommit(err error) error {
	if err == nil {
		o.refreshEndMarker()
	} else if errors.Is(err, ErrFull) {
		return nil
	}
	return err
}

// refreshEndMarker follows a successful commit, which has saved what an earlier marker has shown. A marker that lags
// only detects less, so it needs no fsync, and the next call repeats what has failed.
func (o *Outbox) refreshEndMarker() {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	sequences, err := o.listEndMarkers()
	if err != nil {
		return
	}
	if o.committedSequence > 0 && !slices.Contains(sequences, o.committedSequence) {
		file, err := o.config.Directory.Create(formatEndMarker(o.committedSequence))
		if err != nil || file.Close() != nil {
			return
		}
	}
	for _, sequence := range sequences {
		if sequence != o.committedSequence {
			_ = o.config.Directory.Remove(formatEndMarker(sequence))
		}
	}
}
