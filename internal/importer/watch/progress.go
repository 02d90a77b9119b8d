package watch

// A new catalog can give a saved receipt other categories, and the gateway would reject that copy as a conflict. So an
// annotation records the part of each unfinished file whose whole receipts are saved.

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/importer"
)

func (f *watchedFile) getProgressName() string {
	return fmt.Sprint(annotationPrefix, "progress:", f.id.inode)
}

// encodeProgress covers the mapping, since a corrected one must read every receipt again.
func (w *Watcher) encodeProgress(content []byte) []byte {
	mapping, _ := json.Marshal(w.Options.Mapping) // It has only strings, numbers and maps of them.
	progress := binary.AppendUvarint(nil, uint64(len(content)))
	return binary.AppendUvarint(progress, xxh3.HashSeed(content, xxh3.Hash(mapping)))
}

// recallProgress remembers the saved receipts of content as the current catalog encodes them.
func (w *Watcher) recallProgress(ctx context.Context, file *watchedFile, content []byte, storeTime time.Time) {
	progress := w.sink.GetAnnotations()[file.getProgressName()]
	size, _ := binary.Uvarint(progress)
	if size > uint64(len(content)) || !slices.Equal(progress, w.encodeProgress(content[:size])) {
		return
	}
	journal, _ := importer.ReadJournal(ctx, file.name, content[:size], false, storeTime, w.Options) // None on an error.
	hashes := map[uint64]bool{}
	for _, receipt := range journal.Receipts {
		if !receipt.MayGrow {
			w.selectNewLines(file, receipt, hashes)
		}
	}
	maps.Copy(w.saved, hashes)
}
