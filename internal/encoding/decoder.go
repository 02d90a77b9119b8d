// Package encoding has the binary decoder and the checksummed envelope that stored and transmitted formats share.
package encoding

import (
	"encoding/binary"
	"errors"
)

// AppendBytes appends value after its length as a uvarint.
func AppendBytes[T string | []byte](output []byte, value T) []byte {
	return append(binary.AppendUvarint(output, uint64(len(value))), value...)
}

// Decoder reads the fields of a payload. After its first failure it has no input left and every read returns zero, so
// a caller checks Err or IsComplete once, at the end. A copy of a Decoder reads independently.
type Decoder struct {
	input []byte
	err   error
}

// NewDecoder returns a Decoder for input.
func NewDecoder(input []byte) Decoder { return Decoder{input: input} }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.input) }

// HasMore reports whether unread input remains.
func (d *Decoder) HasMore() bool { return len(d.input) > 0 }

// Err returns the first failure.
func (d *Decoder) Err() error { return d.err }

// IsComplete reports whether every read succeeded and no input remains.
func (d *Decoder) IsComplete() bool { return d.err == nil && !d.HasMore() }

// Check returns isValid. If that is false, the decoder fails with the message problem.
func (d *Decoder) Check(isValid bool, problem string) bool {
	if !isValid && d.err == nil {
		d.input, d.err = nil, errors.New(problem)
	}
	return isValid
}

// ReadFixed reads size bytes. The result aliases the input.
func (d *Decoder) ReadFixed(size int) []byte {
	if !d.Check(uint(size) <= uint(len(d.input)), "unexpected end") {
		return nil
	}
	taken := d.input[:size]
	d.input = d.input[size:]
	return taken
}

// ReadUvarint reads an unsigned varint.
func (d *Decoder) ReadUvarint() uint64 {
	if input := d.input; len(input) > 0 && input[0] < 0x80 {
		d.input = input[1:]
		return uint64(input[0])
	}
	value, size := binary.Uvarint(d.input)
	if d.Check(size > 0, "invalid varint") {
		d.input = d.input[size:]
	}
	return value
}

// ReadVarint reads a zigzag varint.
func (d *Decoder) ReadVarint() int64 {
	zigzag := d.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadCount reads an unsigned varint that must not exceed limit.
func (d *Decoder) ReadCount(limit int) int {
	count := d.ReadUvarint()
	if !d.Check(limit >= 0 && count <= uint64(limit), "count exceeds its limit") {
		return 0
	}
	return int(count)
}

// ReadUint64 reads eight little-endian bytes.
func (d *Decoder) ReadUint64() uint64 {
	word := d.ReadFixed(8)
	if word == nil {
		return 0
	}
	return binary.LittleEndian.Uint64(word)
}

// ReadBytes reads a value from AppendBytes. The result aliases the input.
func (d *Decoder) ReadBytes() []byte { return d.ReadFixed(d.ReadCount(d.Len())) }

// ReadString reads a value from AppendBytes.
func (d *Decoder) ReadString() string { return string(d.ReadBytes()) }
