package outbox

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	headerName                        = "outbox"
	headerFormat      encoding.Format = "SSOUTBX2"
	firstHeaderFormat encoding.Format = "SSOUTBX1"
)

func newCipher(secret []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, secret, nil, "storesum outbox 1", 32)
	if err != nil {
		return nil, err
	}
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(blockCipher)
}

// deriveSecret returns lane.Header.Secret, which reveals nothing of key.
func deriveSecret(key []byte, laneID string) string {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte("storesum lane cursor 1 " + laneID))
	return hex.EncodeToString(hash.Sum(nil)[:16])
}

// deletion has state.Start and state.DeletedBefore, which the header gets before a state record does.
type deletion struct {
	start  txlog.Position
	before time.Time
}

func encodeHeader(lineCipher cipher.AEAD, deleted deletion) []byte {
	payload := binary.LittleEndian.AppendUint64(lineCipher.Seal(nil, nil, nil, nil), uint64(deleted.start))
	return headerFormat.Encode(binary.LittleEndian.AppendUint64(payload, uint64(deleted.before.Unix())))
}

// readHeader refuses a directory that has another program's log, which txlog.Open would modify, a later format
// version or another key. It writes the header of a new outbox, and upgrades that of version 1.
func readHeader(directory vfs.Directory, lineCipher cipher.AEAD) (deleted deletion, err error) {
	payload, err := vfs.ReadChecksummed(directory, headerName, firstHeaderFormat)
	needsUpgrade := err == nil
	if errors.Is(err, encoding.ErrOtherFormat) {
		payload, err = vfs.ReadChecksummed(directory, headerName, headerFormat)
	}
	switch {
	case errors.Is(err, encoding.ErrDamaged):
		return deleted, nil // buildIndex checks the key too.
	case errors.Is(err, fs.ErrNotExist):
		return deleted, createHeader(directory, lineCipher)
	case err != nil:
		return deleted, err
	}
	decoder := encoding.NewDecoder(payload)
	if _, err := lineCipher.Open(nil, nil, decoder.ReadFixed(lineCipher.Overhead()), nil); err != nil {
		return deleted, errors.New("the outbox was written with another key")
	}
	if needsUpgrade {
		return deleted, overwriteHeader(directory, lineCipher, deleted)
	}
	return deletion{txlog.Position(decoder.ReadUint64()), time.Unix(int64(decoder.ReadUint64()), 0)}, nil
}

func createHeader(directory vfs.Directory, lineCipher cipher.AEAD) error {
	names, err := directory.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, isSegment := txlog.ParseSegmentName(name); isSegment {
			return fmt.Errorf("the directory has %s but no file %s; an outbox needs its own directory", name, headerName)
		}
	}
	if err := vfs.Replace(directory, headerName, encodeHeader(lineCipher, deletion{})); err != nil {
		return err
	}
	return directory.Sync()
}

// overwriteHeader writes within the file's first sector, so it is atomic and needs no free space.
func overwriteHeader(directory vfs.Directory, lineCipher cipher.AEAD, deleted deletion) error {
	file, err := directory.Open(headerName)
	if err != nil {
		return err
	}
	content := encodeHeader(lineCipher, deleted)
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close())
}
