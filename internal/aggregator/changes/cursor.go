package changes

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"strings"

	"github.com/klauspost/compress/zlib"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	cursorFormat = 1
	// MaxCursorBytes bounds a cursor, and what it decompresses to. It fits chain.MaxStores.
	MaxCursorBytes = 32 << 20
	// decodedSizeFactor bounds the memory of a decoded cursor by its decompressed size.
	decodedSizeFactor = 16
)

// cursor describes what a consumer has. It names no node, shard or file, so that every aggregator can continue from it.
type cursor struct {
	chainID        string
	dimensionsHash uint64
	// clock and firstDay are the latest time and the earliest recorded day that any aggregator has used.
	clock    int64
	firstDay cell.Day
	// nextStore is the id of the store at which the next page starts, so that no store starves.
	nextStore string
	stores    []storeCursor
}

// storeCursor is the part of a cursor for one store.
type storeCursor struct {
	ID            string
	IsUnavailable bool
	// Segments ascend by From, which starts at 0. There are several only if a page ended within the store, or while it is
	// unavailable.
	Segments []segment
}

// segment says that the consumer has the days from From, up to the next segment, as they are in State.
type segment struct {
	From  cell.Day
	State storeState
}

func (c *cursor) encode() string {
	data := encoding.AppendBytes(encoding.AppendBytes([]byte{cursorFormat}, c.chainID), c.nextStore)
	appendIntegers := func(values ...uint64) {
		for _, value := range values {
			data = binary.AppendUvarint(data, value)
		}
	}
	appendIntegers(c.dimensionsHash, uint64(c.clock), uint64(c.firstDay), uint64(len(c.stores)))
	var hashes, openHashes []byte // They do not compress, and would interrupt the matches of the rest.
	for _, store := range c.stores {
		data = append(encoding.AppendBytes(data, store.ID), byte(len(store.Segments)), 0)
		if store.IsUnavailable {
			data[len(data)-1] = 1
		}
		for index := range store.Segments {
			s := &store.Segments[index].State
			appendIntegers(uint64(store.Segments[index].From), uint64(s.First), uint64(s.End), uint64(s.WindowStart),
				uint64(s.ExpiredEnd), uint64(len(s.Runs)))
			for _, r := range s.Runs {
				appendIntegers(uint64(s.End-r.First), uint64(r.Flags))
			}
			appendIntegers(s.Epoch, s.Version)
			for _, hash := range s.listHashes() {
				hashes = binary.LittleEndian.AppendUint32(hashes, *hash)
			}
			for _, hash := range s.OpenHashes {
				openHashes = binary.LittleEndian.AppendUint32(openHashes, hash)
			}
		}
	}
	var compressed bytes.Buffer
	compressor := zlib.NewWriter(&compressed)
	_, _ = compressor.Write(append(encoding.AppendBytes(nil, data), hashes...)) // A bytes.Buffer takes every write.
	_ = compressor.Close()
	// An aggregator of 0.5.0 ignores what follows the zlib stream, so it can continue from this cursor during an upgrade.
	return base64.RawURLEncoding.EncodeToString(append(compressed.Bytes(), openHashes...))
}

// decodeCursor parses the result of encode, or an empty text. It calls reserveBytes before it uses much memory.
func decodeCursor(text string, reserveBytes func(int) error) (*cursor, error) {
	if text == "" {
		return &cursor{firstDay: cell.MaxDay}, nil
	}
	const chunkBytes = 16 << 10
	var data bytes.Buffer
	// zlib reads no byte past its stream from an io.ByteReader.
	source := bufio.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(text)))
	decompressor, err := zlib.NewReader(source)
	isEnded := false
	for err == nil && data.Len() < MaxCursorBytes {
		if err := reserveBytes(decodedSizeFactor * chunkBytes); err != nil {
			return nil, err
		}
		_, err = io.CopyN(&data, decompressor, chunkBytes)
		isEnded = err == io.EOF //nolint:errorlint // CopyN returns it unwrapped, after the checksum has matched.
	}
	hashes := encoding.NewDecoder(data.Bytes())
	d := cursorDecoder{encoding.NewDecoder(hashes.ReadBytes()), &hashes}
	d.Check(isEnded && d.ReadUvarint() == cursorFormat, "unknown format")
	c := &cursor{
		chainID: d.ReadString(), nextStore: d.ReadString(), dimensionsHash: d.ReadUvarint(),
		clock: int64(d.ReadCount(math.MaxInt64)), firstDay: d.readDay(cell.MaxDay),
	}
	for count := d.ReadCount(chain.MaxStores); count > 0 && d.Err() == nil && hashes.Err() == nil; count-- {
		c.stores = append(c.stores, d.readStore())
	}
	if !d.IsComplete() || !hashes.IsComplete() || !c.readOpenHashes(source) {
		return nil, refusal.New(refusal.Invalid,
			"cursor %.20q is damaged or from a later release; pass the whole cursor of the last page", text)
	}
	return c, nil
}

// readOpenHashes reports whether the rest of source is empty, or has the OpenHashes of every segment.
func (c *cursor) readOpenHashes(source *bufio.Reader) bool {
	isAtEnd := func() bool {
		_, err := source.Peek(1)
		return errors.Is(err, io.EOF)
	}
	if isAtEnd() {
		return true
	}
	for _, store := range c.stores {
		for index := range store.Segments {
			if binary.Read(source, binary.LittleEndian, store.Segments[index].State.OpenHashes[:]) != nil {
				return false
			}
		}
	}
	return isAtEnd()
}

type cursorDecoder struct {
	encoding.Decoder
	hashes *encoding.Decoder
}

func (d *cursorDecoder) readDay(limit cell.Day) cell.Day { return cell.Day(d.ReadCount(int(limit))) }

func (d *cursorDecoder) readStore() storeCursor {
	store := storeCursor{ID: d.ReadString(), Segments: make([]segment, d.ReadCount(maxSegments))}
	store.IsUnavailable = d.ReadCount(1) == 1
	d.Check(len(store.Segments) > 0, "no segment")
	for index := range store.Segments {
		from, s := d.readDay(endOfDays), &store.Segments[index].State
		d.Check(index == 0 && from == 0 || index > 0 && from > store.Segments[index-1].From, "segments do not ascend")
		store.Segments[index].From = from
		s.First, s.End = d.readDay(endOfDays), d.readDay(endOfDays)
		s.WindowStart, s.ExpiredEnd = d.readDay(endOfDays), d.readDay(endOfDays)
		for position := range d.ReadCount(maxRuns) {
			s.Runs = append(s.Runs, run{s.End - d.readDay(s.End-s.First), dayFlags(d.ReadUvarint())})
			d.Check(position == 0 || s.Runs[position].First > s.Runs[position-1].First, "runs do not ascend")
		}
		s.Epoch, s.Version = d.ReadUvarint(), d.ReadUvarint()
		for _, hash := range s.listHashes() {
			if field := d.hashes.ReadFixed(4); field != nil {
				*hash = binary.LittleEndian.Uint32(field)
			}
		}
	}
	return store
}
