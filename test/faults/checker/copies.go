package checker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// copyCount is the number of other operators. The first renames the first store, and the second the first category.
const copyCount = 2

// directoryCopy is another operator's output directory and chain file. Only that operator's commands update them.
type directoryCopy struct {
	index                      int
	outputDirectory, chainPath string
}

func (r *localRun) copyOutputDirectory() (err error) {
	for index := range r.copies {
		directory := filepath.Join(r.options.Directory, fmt.Sprint("output-copy-", index))
		r.copies[index] = directoryCopy{index, directory, directory + ".yaml"}
		err = errors.Join(err, os.CopyFS(directory, os.DirFS(r.cluster.BundleDirectory)),
			r.copies[index].writeChainFile(r.cluster.ChainPath, ""))
	}
	return err
}

func (c directoryCopy) setName(file *chainfile.File, name string) {
	*[copyCount]*string{&file.Stores[0].Name, &file.Categories[0].Name}[c.index] = name
}

// writeChainFile replaces the copy's chain file by the one at sourcePath, with name as its edit.
func (c directoryCopy) writeChainFile(sourcePath, name string) error {
	var file chainfile.File
	content, err := os.ReadFile(sourcePath)
	if err := errors.Join(err, yaml.Unmarshal(content, &file)); err != nil {
		return err
	}
	c.setName(&file, name)
	return writeChainFile(c.chainPath, &file)
}

// editFromCopies applies one edit from each stale copy, at the same time, during a round of faults.
func (r *localRun) editFromCopies(ctx context.Context) error {
	name := fmt.Sprintf("edit %06d", r.roundCount) // Later names sort after earlier ones.
	commandContext, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	delay := r.pickDuration(maxFaultDuration)
	var group errgroup.Group
	var fileMutex sync.Mutex
	for _, source := range r.copies {
		r.recordFault("edit_from_stale_copy", fmt.Sprint(source.index, " ", name))
		group.Go(func() error {
			sleepFor(ctx, delay)
			return r.applyFromCopy(commandContext, source, name, &fileMutex)
		})
	}
	if err := errors.Join(r.runRound(ctx), group.Wait()); err != nil {
		return err
	}
	return waitUntil(ctx, func() error { return r.requireRevision(r.revisionLog.getAckedRevision()) })
}

// applyFromCopy first applies the copy's stale chain file. After each failure it starts again from the main chain file,
// which fileMutex guards, and which gets each edit once it is acknowledged.
func (r *localRun) applyFromCopy(ctx context.Context, source directoryCopy, name string, fileMutex *sync.Mutex) error {
	sourcePath := source.chainPath
	err := localcluster.WaitUntil(ctx, func() error {
		fileMutex.Lock()
		err := source.writeChainFile(sourcePath, name)
		fileMutex.Unlock()
		sourcePath = r.cluster.ChainPath
		if err != nil {
			return err
		}
		return r.runCommand(ctx, "cluster", "apply", "--chain", source.chainPath, "--output-dir", source.outputDirectory)
	})
	if err != nil {
		return err
	}
	edited, err := readCatalog(source.outputDirectory)
	if err != nil {
		return err
	}
	r.revisionLog.addEdit(ackedEdit{source.index, name, edited.Revision})
	r.revisionLog.addCatalog(filepath.Base(source.outputDirectory), edited)
	fileMutex.Lock()
	defer fileMutex.Unlock()
	source.setName(r.cluster.Chain, name)
	return writeChainFile(r.cluster.ChainPath, r.cluster.Chain)
}
