package checker

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// sumsFile is a derived file of an aggregator, which may be damaged at any time at the cost of a rebuild.
type sumsFile struct {
	*os.File
	content []byte
	// oldContent is what a file of that name held earlier, on any aggregator.
	oldContent []byte
}

// sumsDamages change a file in place, so that a process that has mapped it sees the change.
var sumsDamages = []struct {
	kind   string
	damage func(file sumsFile, random *rand.Rand) error
}{
	{"sums_bit_flip", func(file sumsFile, random *rand.Rand) error {
		var err error
		for range 1 + random.IntN(2)*len(file.content)/256 { // Reads reach only a small part of a file.
			offset := random.IntN(len(file.content))
			_, writeErr := file.WriteAt([]byte{file.content[offset] ^ 1<<random.IntN(8)}, int64(offset))
			err = errors.Join(err, writeErr)
		}
		return err
	}},
	{"sums_truncation", func(file sumsFile, random *rand.Rand) error {
		return file.Truncate(int64(random.IntN(len(file.content))))
	}},
	{"sums_old_copy", func(file sumsFile, _ *rand.Rand) error {
		_, err := file.WriteAt(file.oldContent, 0)
		return errors.Join(err, file.Truncate(int64(len(file.oldContent))))
	}},
	{"sums_deletion", func(file sumsFile, _ *rand.Rand) error { return os.Remove(file.Name()) }},
}

// pickSumsFault damages every file in a node's sums directory, while it runs or between a stop and a start.
func (r *localRun) pickSumsFault(node *localcluster.Node, damageIndex int, isStopped bool) fault {
	chosen, random := sumsDamages[damageIndex%len(sumsDamages)], rand.New(rand.NewPCG(r.random.Uint64(), 0))
	damageFiles := func(func()) error {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "sums", "*"))
		for _, path := range paths {
			fileErr := r.damageSumsFile(path, func(file sumsFile) error { return chosen.damage(file, random) })
			if !errors.Is(fileErr, fs.ErrNotExist) { // A running node replaces its files.
				err = errors.Join(err, fileErr)
			}
		}
		return err
	}
	if !isStopped {
		return fault{chosen.kind, node.ID, damageFiles}
	}
	return fault{chosen.kind + "_stopped", node.ID, func(wait func()) error {
		node.Kill()
		return errors.Join(damageFiles(wait), node.Start())
	}}
}

func (r *localRun) damageSumsFile(path string, damage func(sumsFile) error) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var content bytes.Buffer
	if _, err := content.ReadFrom(file); err != nil || content.Len() == 0 {
		return err
	}
	oldContent, _ := r.oldSums.LoadOrStore(filepath.Base(path), content.Bytes())
	r.report.addEvents("sums_files", 1)
	if !bytes.Equal(oldContent.([]byte), content.Bytes()) {
		r.report.addEvents("sums_files_with_older_copy", 1)
	}
	return damage(sumsFile{file, content.Bytes(), oldContent.([]byte)})
}
