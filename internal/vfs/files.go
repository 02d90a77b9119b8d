package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/storesum/storesum/internal/encoding"
)

// maxUnsyncedBytes bounds the dirty bytes of a large write, which a concurrent log sync may have to wait for.
const maxUnsyncedBytes = 4 << 20

// ReadFile returns the content of a file.
func ReadFile(directory Directory, name string) ([]byte, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, size), content); err != nil {
		return nil, err
	}
	return content, nil
}

// ReadRange fills buffer from a file at offset.
func ReadRange(directory Directory, name string, buffer []byte, offset int64) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err
}

// WriteFile creates a file with content and syncs it. On failure it leaves no file. The caller syncs the directory.
func WriteFile(directory Directory, name string, content []byte) error {
	file, err := directory.Create(name)
	if err != nil {
		return err
	}
	for offset := 0; offset < len(content) && err == nil; offset += maxUnsyncedBytes {
		_, err = file.WriteAt(content[offset:min(len(content), offset+maxUnsyncedBytes)], int64(offset))
		if err == nil {
			err = file.Sync()
		}
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, directory.Remove(name))
	}
	return nil
}

// Replace atomically replaces a file of directory itself. The replacement is durable after directory.Sync. Callers
// serialize the replacements of one name.
func Replace(directory Directory, name string, content []byte) error {
	temporaryName := "staging-" + name + ".tmp"
	if err := WriteFile(directory, temporaryName, content); err != nil {
		return err
	}
	return directory.Rename(temporaryName, name)
}

// WriteChecksummed is Replace with the content format.Encode(parts...).
func WriteChecksummed(directory Directory, name string, format encoding.Format, parts ...[]byte) error {
	return Replace(directory, name, format.Encode(parts...))
}

// ReadChecksummed returns the payload of a file from WriteChecksummed. A missing file gives fs.ErrNotExist, and an
// unreadable or corrupt one encoding.ErrDamaged.
func ReadChecksummed(directory Directory, name string, format encoding.Format) ([]byte, error) {
	content, err := ReadFile(directory, name)
	if IsDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("file %s is %w: %w", name, encoding.ErrDamaged, err)
	}
	if err != nil {
		return nil, err
	}
	return format.Decode(name, content)
}
