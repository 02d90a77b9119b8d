package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"
)

// TakeSnapshot replaces the snapshot of a paused or stopped node's data directory. It keeps each file's inode beside
// its content, so that a restored file has its creation time, as on a disk or VM snapshot.
func (n *Node) TakeSnapshot(ctx context.Context) error {
	inodes, contents := n.DataDirectory+".inodes", n.DataDirectory+".snapshot"
	if err := errors.Join(WaitUntil(ctx, n.checkPaused), os.RemoveAll(inodes), os.RemoveAll(contents)); err != nil {
		return err
	}
	return errors.Join(copyTree(n.DataDirectory, inodes, os.Link), copyTree(n.DataDirectory, contents, overwriteFile))
}

// RestoreSnapshot kills the process, and returns its data directory to the last snapshot.
func (n *Node) RestoreSnapshot() error {
	return errors.Join(n.Wipe(), copyTree(n.DataDirectory+".inodes", n.DataDirectory, os.Link),
		copyTree(n.DataDirectory+".snapshot", n.DataDirectory, overwriteFile))
}

// checkPaused fails while a thread has not acted on SIGSTOP, and so may still write.
func (n *Node) checkPaused() error {
	pid := n.GetPID()
	if pid == 0 {
		return nil
	}
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if status, err := thread.Stat(); err != nil || status.State != "T" {
			return errors.Join(fmt.Errorf("thread %d of %s is not stopped", thread.PID, n.ID), err)
		}
	}
	return err
}

func copyTree(source, target string, copyFile func(sourcePath, targetPath string) error) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(target, path), 0o700)
		}
		return copyFile(filepath.Join(source, path), filepath.Join(target, path))
	})
}

func overwriteFile(sourcePath, targetPath string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return os.WriteFile(targetPath, content, 0o600)
}
