//go:build unix

package vfs

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReplaceFileKeepsPermissions(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin.token")
	type permissions struct {
		mode            os.FileMode
		userID, groupID uint32
		acl             string
	}
	readPermissions := func() permissions {
		info, err := os.Stat(path)
		if err != nil {
			t.Fatal(err)
		}
		acl, owner := make([]byte, 1024), info.Sys().(*syscall.Stat_t)
		size, _ := unix.Getxattr(path, aclAttribute, acl)
		return permissions{info.Mode(), owner.Uid, owner.Gid, hex.EncodeToString(acl[:max(size, 0)])}
	}
	if err := ReplaceFile(path, []byte("old")); err != nil || readPermissions().mode != 0o600 {
		t.Fatalf("a new file has %+v and error %v, expected mode 0600", readPermissions(), err)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	// Another owner needs privileges, and a list that lets user 4242 read needs the file system's support.
	_ = os.Chown(path, 4240, 4241)
	acl, _ := hex.DecodeString("02000000" + "01000600ffffffff" + "0200040092100000" + "04000400ffffffff" +
		"10000400ffffffff" + "20000000ffffffff")
	_ = unix.Setxattr(path, aclAttribute, acl, 0)
	expected := readPermissions()

	replaceErr := ReplaceFile(path, []byte("new"))
	if content, err := os.ReadFile(path); !bytes.Equal(content, []byte("new")) || replaceErr != nil {
		t.Fatalf("the file has %q: %v", content, errors.Join(replaceErr, err))
	}
	if actual := readPermissions(); actual != expected {
		t.Errorf("the file has %+v, expected %+v", actual, expected)
	}
}
