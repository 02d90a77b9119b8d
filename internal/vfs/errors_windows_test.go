package vfs

import (
	"io/fs"
	"testing"

	"golang.org/x/sys/windows"
)

func TestWindowsErrorsAreClassified(t *testing.T) {
	badSector := &fs.PathError{Op: "read", Path: "log", Err: windows.ERROR_CRC}
	if !IsUnreadable(badSector) || !IsDamage(badSector) || IsFull(badSector) {
		t.Errorf("%v is not classified as damage", badSector)
	}
	if !IsFull(windows.ERROR_DISK_FULL) || IsDamage(windows.ERROR_SHARING_VIOLATION) {
		t.Error("ERROR_DISK_FULL is not a full disk, or ERROR_SHARING_VIOLATION is damage")
	}
}
