package mirror

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"strings"

	"github.com/storesum/storesum/internal/encoding"
)

// batchFormat frames the stream's id, the batch's sequence number, and operations.
const batchFormat encoding.Format = "storesum mirror batch 1\n"

const (
	// maxDataBytes bounds the data of one operation, and maxQueuedBytes the operations that wait for the next batch.
	maxDataBytes   = 256 << 10
	maxQueuedBytes = 2 << 20
	// MaxBatchBytes bounds a batch.
	MaxBatchBytes = maxQueuedBytes + 2*maxDataBytes
	maxNameBytes  = 200
	// maxFileBytes keeps an offset plus a length far from an overflow.
	maxFileBytes = 1 << 40
)

type operationKind uint64

const (
	createFile operationKind = iota
	writeFile
	truncateFile
	syncFile
	renameFile
	removeFile
	syncDirectory
	// installCopy makes the staged files the directory's.
	installCopy
	kindCount
)

// operation names its file as it is called at that point of the stream, so a receiver keeps no handles.
type operation struct {
	kind operationKind
	name string
	// offset is the new size for truncateFile.
	offset int64
	// data is the new name for renameFile.
	data []byte
}

func (o operation) appendTo(output []byte) []byte {
	output = encoding.AppendBytes(binary.AppendUvarint(output, uint64(o.kind)), o.name)
	return encoding.AppendBytes(binary.AppendUvarint(output, uint64(o.offset)), o.data)
}

// isValidName accepts one path element that the receiver does not use itself.
func isValidName(name string) bool {
	return fs.ValidPath(name) && name != "." && len(name) <= maxNameBytes && !strings.ContainsAny(name, "/\\\x00") &&
		!isReserved(name)
}

type batch struct {
	streamID, sequence uint64
	operations         []operation
}

func encodeBatch(streamID, sequence uint64, operations []byte) []byte {
	return batchFormat.Encode(binary.AppendUvarint(binary.AppendUvarint(nil, streamID), sequence), operations)
}

// decodeBatch checks every operation, so that none of an invalid batch is applied. The result refers to content.
func decodeBatch(content []byte) (batch, error) {
	if len(content) > MaxBatchBytes {
		return batch{}, fmt.Errorf("mirror batch has %d bytes, over the limit of %d", len(content), MaxBatchBytes)
	}
	payload, err := batchFormat.Decode("mirror batch", content)
	if err != nil {
		return batch{}, err
	}
	d := encoding.NewDecoder(payload)
	b := batch{streamID: d.ReadUvarint(), sequence: d.ReadUvarint()}
	for d.HasMore() && d.Err() == nil {
		kind, name, offset, data := operationKind(d.ReadUvarint()), d.ReadString(), d.ReadUvarint(), d.ReadBytes()
		d.Check(kind < kindCount, "unknown kind of operation")
		d.Check(offset <= maxFileBytes, "offset out of range")
		d.Check(kind >= syncDirectory || isValidName(name), "invalid file name")
		d.Check(kind != renameFile || isValidName(string(data)), "invalid new file name")
		b.operations = append(b.operations, operation{kind, name, int64(offset), data})
	}
	if d.Err() != nil {
		return batch{}, fmt.Errorf("mirror batch %d, operation %d: %w", b.sequence, len(b.operations), d.Err())
	}
	return b, nil
}
