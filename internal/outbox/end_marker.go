package outbox

// A restore that overwrites the files in place keeps their creation times. So an empty file has a recent committed
// sequence number in its name. A restore either leaves that later marker, or deletes it and creates the backup's again.
// The name also has the identity of the file, which no tool can give to a new one.

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const endMarkerPrefix = "end-"

type endMarker struct {
	// identity is 0 if the name has none.
	sequence, identity uint64
}

func (m endMarker) formatName() string {
	if m.identity == 0 {
		return fmt.Sprint(endMarkerPrefix, m.sequence)
	}
	return fmt.Sprint(endMarkerPrefix, m.sequence, "-", m.identity)
}

func (o *Outbox) listEndMarkers() (markers []endMarker, _ error) {
	names, err := o.config.Directory.List()
	for _, name := range names {
		var marker endMarker
		sequence, identity, _ := strings.Cut(strings.TrimPrefix(name, endMarkerPrefix), "-")
		marker.sequence, _ = strconv.ParseUint(sequence, 10, 64) // Any other name differs from that of marker.
		marker.identity, _ = strconv.ParseUint(identity, 10, 64)
		if marker.formatName() == name {
			markers = append(markers, marker)
		}
	}
	return markers, err
}

// readIdentity returns 0 if the file system has no creation times.
func (o *Outbox) readIdentity(marker endMarker) (uint64, error) {
	file, err := o.config.Directory.Open(marker.formatName())
	if err != nil {
		return 0, err
	}
	creationTime, timeError := file.GetCreationTime()
	id, idError := file.GetFileID()
	return uint64(creationTime) ^ id, errors.Join(timeError, idError, file.Close())
}

// isRecreated reports whether the file of marker is not the one that the outbox has created.
func (o *Outbox) isRecreated(marker endMarker) bool {
	identity, err := o.readIdentity(marker)
	return err == nil && marker.identity != 0 && identity != 0 && identity != marker.identity
}

// isOriginal reports whether the name of marker has the identity of its file.
func (o *Outbox) isOriginal(marker endMarker) bool {
	identity, err := o.readIdentity(marker)
	return err == nil && identity == marker.identity
}

// hasRestoredMarker reports whether the directory may have had more entries than its log has now.
func (o *Outbox) hasRestoredMarker() (bool, error) {
	markers, err := o.listEndMarkers()
	return slices.ContainsFunc(markers, func(marker endMarker) bool {
		return marker.sequence > o.state.NextSequence || o.isRecreated(marker)
	}), err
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
	markers, err := o.listEndMarkers()
	if err != nil {
		return
	}
	if len(markers) == 1 && markers[0].sequence == o.committedSequence && o.isOriginal(markers[0]) {
		return
	}
	current, err := o.createEndMarker()
	for _, marker := range markers {
		if err == nil && marker != current {
			_ = o.config.Directory.Remove(marker.formatName())
		}
	}
}

// createEndMarker needs logMutex.
func (o *Outbox) createEndMarker() (endMarker, error) {
	directory, plain := o.config.Directory, endMarker{sequence: o.committedSequence}
	file, err := directory.Create(plain.formatName())
	if err != nil {
		return plain, err
	}
	err = file.Close()
	identity, identityError := o.readIdentity(plain)
	named := endMarker{plain.sequence, identity}
	if err != nil || identityError != nil || identity == 0 ||
		directory.Rename(plain.formatName(), named.formatName()) != nil {
		return plain, err
	}
	if o.isRecreated(named) { // On FAT, a rename changes the file id.
		return plain, directory.Rename(named.formatName(), plain.formatName())
	}
	return named, nil
}
