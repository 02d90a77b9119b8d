package storage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/vfs"
)

// directoryFormat is the version of the checkpoint and WAL formats. See docs/internals/formats/checkpoint.md.
const directoryFormat = 1

// checkpointFileNames lists the two copies of the checkpoint in the order in which they are written and read.
var checkpointFileNames = [...]string{"checkpoint", "checkpoint.copy"}

// checkpoint describes the whole state of a data directory at one position of the WAL.
type checkpoint struct {
	Format        int               `json:"format"`
	ChainID       string            `json:"chain_id"`
	WALStart      walPosition       `json:"wal_start"`
	LastSegmentID uint64            `json:"last_segment_id"`
	Stores        []checkpointStore `json:"stores"`
	Days          []checkpointDay   `json:"days"`
	PendingCount  int               `json:"pending_count"`
	// pendingPayloads holds the state records that are in no segment. They follow the JSON as frames.
	pendingPayloads [][]byte
}

type checkpointStore struct {
	promiseRecord
	Shard      chain.ShardCode `json:"shard"`
	Summary    []byte          `json:"summary,omitempty"` // A wire.Summary.
	Magnitudes magnitudes      `json:"magnitudes"`
}

type checkpointDay struct {
	Shard      chain.ShardCode  `json:"shard"`
	Day        cell.Day         `json:"day"`
	IsExpired  bool             `json:"is_expired,omitempty"`
	Segments   []segmentInfo    `json:"segments"`
	SpanTotals []checkpointSpan `json:"span_totals,omitempty"`
}

type checkpointSpan struct {
	Key    uint64      `json:"key"` // cell.Key.Pack.
	Values cell.Values `json:"values"`
}

// newCheckpoint returns the checkpoint of an empty directory. Its random checksum starts a chain that no old WAL
// file continues.
func newCheckpoint(chainID string) *checkpoint {
	return &checkpoint{Format: directoryFormat, ChainID: chainID, WALStart: walPosition{Checksum: rand.Uint64()}}
}

func (c *checkpoint) addDay(shard chain.ShardCode, d *shardDay) {
	day := checkpointDay{Shard: shard, Day: d.day, IsExpired: d.isExpired}
	for _, s := range d.segments {
		day.Segments = append(day.Segments, s.segmentInfo)
	}
	for _, span := range d.spanTotals {
		day.SpanTotals = append(day.SpanTotals, checkpointSpan{span.Pack(), span.Values})
	}
	c.Days = append(c.Days, day)
}

// toShardDay returns the day with unmapped segments.
func (day *checkpointDay) toShardDay() shardDay {
	d := shardDay{day: day.Day, isExpired: day.IsExpired}
	for _, info := range day.Segments {
		d.segments = append(d.segments, &segment{segmentInfo: info, shard: day.Shard, day: day.Day})
	}
	for _, span := range day.SpanTotals {
		total := cell.Cell{Key: cell.UnpackKey(span.Key), Values: span.Values}
		d.spanTotals = append(d.spanTotals, SpanCell{AllStores, total})
	}
	return d
}

func (c *checkpoint) encode() (output []byte, err error) {
	c.PendingCount = len(c.pendingPayloads)
	description, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	var checksum uint64
	for _, payload := range append([][]byte{description}, c.pendingPayloads...) {
		checksum = chainChecksum(checksum, xxh3.Hash(payload))
		output = appendFrame(output, checksum, payload)
	}
	return output, nil
}

// decodeCheckpoint returns nil, and no error, if data is damaged.
func decodeCheckpoint(data []byte) (*checkpoint, error) {
	reader := frameReader{input: bytes.NewReader(data), size: int64(len(data))}
	description, err := reader.readNext()
	if description == nil {
		return nil, err
	}
	c := &checkpoint{}
	if err := json.Unmarshal(description, c); c.Format != directoryFormat {
		return nil, fmt.Errorf("checkpoint has format %d, and this version reads format %d; run the version that wrote it",
			c.Format, directoryFormat)
	} else if err != nil {
		return nil, fmt.Errorf("checkpoint is malformed: %w", err)
	}
	for range c.PendingCount {
		payload, err := reader.readNext()
		if payload == nil {
			return nil, err
		}
		c.pendingPayloads = append(c.pendingPayloads, payload)
	}
	return c, nil
}

// writeFile durably replaces both copies, after syncing the directory entries of the segments.
func (c *checkpoint) writeFile(directory dataDirectory) error {
	data, err := c.encode()
	if err != nil {
		return err
	}
	if err := directory.segments.Sync(); err != nil {
		return err
	}
	for _, name := range checkpointFileNames {
		if err := vfs.Replace(directory, name, data); err != nil {
			return err
		}
		if err := directory.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// readCheckpoint returns the first intact copy, or nil, and whether both copies are that checkpoint.
func readCheckpoint(directory vfs.Directory) (c *checkpoint, areCopiesEqual bool, err error) {
	var copies [len(checkpointFileNames)][]byte
	for index, name := range checkpointFileNames {
		copies[index], err = vfs.ReadFile(directory, name)
		if err != nil && !vfs.IsDamage(err) {
			return nil, false, err
		}
	}
	for _, data := range copies {
		c, err = decodeCheckpoint(data)
		if c != nil || err != nil {
			return c, bytes.Equal(copies[0], copies[1]), err
		}
	}
	return nil, false, nil
}
