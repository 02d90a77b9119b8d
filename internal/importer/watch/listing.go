package watch

import (
	"cmp"
	"time"
)

// applyListing brings the records up to current, and accounts for the content that has gone since the last.
func (w *Watcher) applyListing(current listing) {
	if w.state.IsTimeUnknown && !current.IsTimeUnknown {
		w.endUnknownTime(current.StoreTime)
	}
	lastSeenAt, latestWrittenAt := w.state.SystemTime, time.Time{}
	w.previousListingTime, w.state.observation, w.listedAt = w.state.StoreTime, current.observation, current.listedAt
	w.markers, w.latestTime = markerIndex{}, period{}.include(current.StoreTime, current.laneTime).Last
	w.pendingByNumber = map[uint64][]pendingReceipt{}
	for _, lost := range w.losses {
		w.markers.addMarkers(lost.markers, lost.owner)
	}
	hasOtherNames, isNameInUse, predecessors := false, map[string]bool{}, map[string]*watchedFile{}
	for _, file := range w.files {
		if other := predecessors[file.Status.Name]; other == nil || file.ListedAt.After(other.ListedAt) {
			predecessors[file.Status.Name] = file
		}
	}
	var added []*watchedFile
	for id, listed := range current.files {
		isNameInUse[listed.Name] = isNameInUse[listed.Name] || listed.isPresent
		if w.files[id] == nil {
			w.addFile(id, current.files, predecessors[listed.Name])
			added = append(added, w.files[id])
		}
		file := w.files[id]
		hasOtherNames = hasOtherNames || file.Status.Name != listed.Name ||
			file.listed.isPresent != listed.isPresent || file.Path != listed.path
		if file.WrittenAt.After(latestWrittenAt) {
			latestWrittenAt = file.WrittenAt
		}
	}
	for id, listed := range current.files {
		file := w.files[id]
		hasLeft := file.listed.isPresent && !listed.isPresent && !isNameInUse[listed.Name]
		if hasLeft && listed.Size > 0 && !file.ListedAt.IsZero() {
			residence := max(current.SystemTime.Sub(file.ListedAt), pollInterval)
			w.state.MinResidence = min(cmp.Or(w.state.MinResidence, residence), residence)
		}
		if !listed.isPresent && listed.handle == nil &&
			(file.isSuperseded(lastSeenAt, latestWrittenAt) || file.isAbandoned(current.files)) {
			w.lister.releaseFile(id, listed.fileStatus)
			w.forgetFile(file)
			continue
		}
		if !listed.isPresent && listed.handle == nil && current.isInterrupted {
			file.missingName = w.noteMissingJournal(file, lastSeenAt)
		}
		file.isInterrupted = current.isInterrupted || file.isInterrupted && !file.Unread.isEmpty()
		w.markers.addMarkers(file.Markers, file)
		w.applyStatus(file, current.files)
		w.indexPending(file)
	}
	if len(w.legacyAnnotations) > 0 {
		w.adoptLegacyFiles(current, added)
	}
	hasOtherNames = hasOtherNames || w.hadOtherNames
	w.hadOtherNames = hasOtherNames && current.IsTimeUnknown
	w.checkUnobservedTime(current.unobservedTime, hasOtherNames)
}

// endUnknownTime extends the periods that listings of an unknown time have ended to now, the first known one.
func (w *Watcher) endUnknownTime(now time.Time) {
	assumed := w.state.StoreTime
	extendPeriod := func(p *period) bool {
		if p.isEmpty() || p.Last.Before(assumed) {
			return false
		}
		*p = period{p.include(now).First, now.UTC()}
		return true
	}
	for index := range w.losses {
		extendPeriod(&w.losses[index].period)
	}
	for _, file := range w.files {
		for _, open := range [...]*period{&file.Unread, &file.Pending, &file.Unreadable, &file.Suspected} {
			file.isChanged = extendPeriod(open) || file.isChanged
		}
	}
	if missing := &w.state.Missing; len(missing.Journals) > 0 { // The losses of those journals now end at now.
		missing.FlaggedAt = cmp.Or(missing.FlaggedAt, now)
	}
	w.state.StoreTime = period{}.include(assumed, now).First
}

// addFile needs the last file that had the name of listedFiles[id], or nil.
func (w *Watcher) addFile(id fileID, listedFiles map[fileID]listedFile, predecessor *watchedFile) {
	file := &watchedFile{id: id, listed: listedFiles[id], isNew: true, isChanged: true}
	file.listed.isPresent = true
	if predecessor != nil { // The file can have been truncated before a read has found its header.
		file.Position = predecessor.Position.Truncate()
		if !listedFiles[predecessor.id].isLinked { // A rename truncates nothing.
			file.FormerSize = cmp.Or(predecessor.Status.Size, predecessor.FormerSize)
		}
	} else if !w.previousListingTime.IsZero() {
		file.namedAt = w.listedAt
	}
	if !w.previousListingTime.IsZero() {
		file.ListedAt = w.state.SystemTime
	} else if len(w.legacyAnnotations) == 0 {
		file.InitialEnd = -1
	}
	w.files[id] = file
	delete(w.obsoleteAnnotations, file.getAnnotationName())
}

func (w *Watcher) applyStatus(file *watchedFile, listedFiles map[fileID]listedFile) {
	listed, previous, wasRead := listedFiles[file.id], file.Status, file.Unread.isEmpty()
	hasMoved := previous.Name != "" && previous.Name != listed.Name || file.listed.isPresent != listed.isPresent
	isGone := !listed.isPresent && listed.handle == nil
	if wasRead {
		file.idleTime = w.state.SystemTime.Sub(file.WrittenAt)
	}
	file.Status, file.listed, file.IsRotated = listed.fileStatus, listed, file.IsRotated || hasMoved
	file.Path, file.isChanged = listed.path, file.isChanged || file.Path != listed.path
	if previous == file.Status && !isGone && listed.overwritten == nil {
		return
	}
	hasContent := func(status fileStatus) bool {
		return status.Size == previous.Size && status.ModifiedAt == previous.ModifiedAt &&
			status.HeadHash == previous.HeadHash
	}
	if !hasContent(file.Status) {
		file.WrittenAt = w.state.SystemTime
		if file.Position.End == 0 && file.Position.InheritedHeader != nil {
			file.headerlessWriteAt = file.WrittenAt
		}
	}
	if file.IsArchived {
		file.IsWrittenOutside = file.IsWrittenOutside || !hasContent(file.Status)
		file.IsArchived, file.lacksAnnotation, file.isChanged = false, false, true
		delete(w.obsoleteAnnotations, file.getAnnotationName())
	}
	file.Unread, file.isDeferred = file.Unread.include(w.previousListingTime, w.state.StoreTime), true
	file.IsFinished, file.isChanged = file.IsFinished && hasContent(file.Status), file.isChanged || hasMoved
	for _, status := range listed.overwritten {
		// A POSLog file without a transaction has only tags, which its first transaction can overwrite.
		if isRead := wasRead && hasContent(status); !isRead || file.Position.End > 0 || !file.Unreadable.isEmpty() {
			w.loseContent(file, status, isRead)
			wasRead = false
		}
	}
	if listed.overwritten == nil && file.mayHaveLostUnlistedContent(previous, wasRead) {
		w.loseUnlistedContent(file, listedFiles)
	}
	if isGone {
		w.loseContent(file, file.Status, wasRead && hasContent(file.Status))
		w.lister.releaseFile(file.id, file.Status) // A file that has returned is read as a new one.
		w.forgetFile(file)
	}
}

func (w *Watcher) forgetFile(file *watchedFile) {
	delete(w.files, file.id)
	w.obsoleteAnnotations[file.getAnnotationName()] = true
}
