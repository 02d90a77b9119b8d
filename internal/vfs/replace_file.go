//go:build unix

package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// aclAttribute is the extended attribute that holds a file's POSIX access control list.
const aclAttribute = "system.posix_acl_access"

// ReplaceFile atomically and durably replaces the operating system's file at path. It keeps the permissions that an
// administrator gave the previous file.
func ReplaceFile(path string, content []byte) error {
	directory := permissionKeepingDirectory{&osDirectory{path: filepath.Dir(path)}}
	if err := Replace(directory, filepath.Base(path), content); err != nil {
		return err
	}
	return directory.Sync()
}

// permissionKeepingDirectory gives a renamed file the permissions of the file that it replaces.
type permissionKeepingDirectory struct{ *osDirectory }

func (d permissionKeepingDirectory) Rename(oldName, newName string) error {
	if err := copyPermissions(filepath.Join(d.path, newName), filepath.Join(d.path, oldName)); err != nil {
		return err
	}
	return d.osDirectory.Rename(oldName, newName)
}

// copyPermissions copies the group, mode, access control list and, for a privileged process, owner. If the process may
// not set the group, targetPath stays private, since the mode would admit another group.
func copyPermissions(sourcePath, targetPath string) error {
	info, err := os.Stat(sourcePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if os.Chown(targetPath, -1, int(owner.Gid)) != nil {
		return nil
	}
	acl := make([]byte, 64<<10) // The largest extended attribute on Linux.
	if size, err := unix.Getxattr(sourcePath, aclAttribute, acl); err == nil {
		if err := unix.Setxattr(targetPath, aclAttribute, acl[:size], 0); err != nil {
			return &fs.PathError{Op: "setxattr", Path: targetPath, Err: err}
		}
	}
	err = os.Chmod(targetPath, info.Mode().Perm())
	_ = os.Chown(targetPath, int(owner.Uid), -1) // An unprivileged process stays the owner.
	return err
}
