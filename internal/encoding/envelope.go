package encoding

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrDamaged reports stored content that is unreadable, or that cannot be what was written.
var ErrDamaged = errors.New("damaged")

// ErrOtherFormat reports an intact file of another kind or format version.
var ErrOtherFormat = errors.New("another format")

// CRCTable is the CRC-32C table of every format.
var CRCTable = crc32.MakeTable(crc32.Castagnoli)

// Format is the eight bytes that start a file: seven name the kind, and the last is the format version.
type Format string

// Encode returns the format, the concatenated parts, and the CRC-32C of both.
func (f Format) Encode(parts ...[]byte) []byte {
	content := []byte(f)
	for _, part := range parts {
		content = append(content, part...)
	}
	return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, CRCTable))
}

// Decode returns the payload of content, which is the result of Encode for the file name.
func (f Format) Decode(name string, content []byte) ([]byte, error) {
	end := len(content) - crc32.Size
	if end < len(f) || crc32.Checksum(content[:end], CRCTable) != binary.LittleEndian.Uint32(content[end:]) {
		return nil, fmt.Errorf("file %s is %w: checksum mismatch", name, ErrDamaged)
	}
	if string(content[:len(f)]) != string(f) {
		return nil, fmt.Errorf("file %s has %w, %q, and this build reads %q; run the storesum version that wrote it",
			name, ErrOtherFormat, content[:len(f)], f)
	}
	return content[len(f):end], nil
}
