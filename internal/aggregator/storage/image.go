package storage

// An image is a data directory without a WAL, which BulkLoad or CloseAsImage has written and nothing has opened since.
// Its checkpoint and segments hold the whole state.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// CloseAsImage closes a DB that has no writer, and leaves its directory as an image.
func (db *DB) CloseAsImage() error {
	if err := errors.Join(db.Checkpoint(), db.Close()); err != nil {
		return err
	}
	c, _, err := readCheckpoint(db.directory)
	if c == nil {
		return errors.Join(errors.New("cannot read back the checkpoint"), err)
	}
	if err := errors.Join(db.directory.Remove(getWALName(0)), db.directory.Remove(getWALName(1))); err != nil {
		return err
	}
	c.WALStart = newCheckpoint(c.ChainID).WALStart
	return c.writeFile(db.directory)
}

// LinkImage creates the image target from the shards that keepShard accepts (nil: all) of the image source.
// It hard-links the segments, which are never modified in place. A missing one is left to Open, which drops its day.
func LinkImage(source, target string, keepShard func(chain.ShardCode) bool) error {
	return cloneImage(source, target, keepShard, func(_ vfs.Directory, sourcePath string) error {
		err := os.Link(sourcePath, filepath.Join(target, segmentDirectoryName, filepath.Base(sourcePath)))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// CopyImage is LinkImage with copies, and needs every segment. It only reads source.
func CopyImage(source, target string, keepShard func(chain.ShardCode) bool) error {
	return cloneImage(source, target, keepShard, func(segments vfs.Directory, sourcePath string) error {
		data, err := os.ReadFile(sourcePath)
		if err != nil {
			return err
		}
		return vfs.WriteFile(segments, filepath.Base(sourcePath), data)
	})
}

// ReadImageSummaries returns the summary of each store of an image that has one.
func ReadImageSummaries(path string) (map[chain.StoreCode]*wire.Summary, error) {
	c, err := readImageCheckpoint(path)
	if err != nil {
		return nil, err
	}
	return c.decodeSummaries()
}

// ReadImageMaxEpoch returns the highest epoch of any state or promise in an image.
func ReadImageMaxEpoch(path string) (epoch uint64, err error) {
	c, err := readImageCheckpoint(path)
	if err != nil {
		return 0, err
	}
	summaries, err := c.decodeSummaries()
	for _, store := range c.Stores {
		epoch = max(epoch, store.Epoch, summaries[store.Store].GetEpoch())
	}
	return epoch, err
}

// EditImageSummaries replaces each summary of an image with the result of edit, which must keep its head and digest.
func EditImageSummaries(
	path string, edit func(store chain.StoreCode, summary *wire.Summary, promisedEpoch uint64) *wire.Summary,
) error {
	c, err := readImageCheckpoint(path)
	if err != nil {
		return err
	}
	summaries, err := c.decodeSummaries()
	if err != nil {
		return err
	}
	for index, store := range c.Stores {
		if summary := summaries[store.Store]; summary != nil {
			summary = edit(store.Store, summary, store.Epoch)
			c.Stores[index].Summary, _ = proto.Marshal(summary) // It has no string, so it always encodes.
		}
	}
	root, err := vfs.Lock(path)
	if err != nil {
		return err
	}
	defer root.Close()
	directory, err := openDataDirectory(root)
	if err != nil {
		return err
	}
	return c.writeFile(directory)
}

func (c *checkpoint) decodeSummaries() (map[chain.StoreCode]*wire.Summary, error) {
	summaries := map[chain.StoreCode]*wire.Summary{}
	for _, store := range c.Stores {
		if len(store.Summary) == 0 {
			continue
		}
		summaries[store.Store] = &wire.Summary{}
		if err := proto.Unmarshal(store.Summary, summaries[store.Store]); err != nil {
			return nil, fmt.Errorf("summary of store code %d: %w", store.Store, err)
		}
	}
	return summaries, nil
}

func cloneImage(
	source, target string, keepShard func(chain.ShardCode) bool,
	cloneSegment func(segments vfs.Directory, sourcePath string) error,
) error {
	c, err := readImageCheckpoint(source)
	if err != nil {
		return err
	}
	directory, lock, err := lockNewDirectory(target)
	if err != nil {
		return err
	}
	defer lock.Close()
	if keepShard != nil {
		c.Days = slices.DeleteFunc(c.Days, func(day checkpointDay) bool { return !keepShard(day.Shard) })
		c.Stores = slices.DeleteFunc(c.Stores, func(store checkpointStore) bool { return !keepShard(store.Shard) })
	}
	var group errgroup.Group
	group.SetLimit(fileConcurrency)
	for _, day := range c.Days {
		for _, s := range day.toShardDay().segments {
			group.Go(func() error {
				return cloneSegment(directory.segments, filepath.Join(source, segmentDirectoryName, s.getFileName()))
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.writeFile(directory)
}

func readImageCheckpoint(path string) (*checkpoint, error) {
	if _, err := os.Stat(filepath.Join(path, getWALName(0))); err == nil {
		return nil, fmt.Errorf("directory %s has been opened by an aggregator, which may have changed it", path)
	}
	failures := []error{fmt.Errorf("directory %s has no intact checkpoint", path)}
	for _, name := range checkpointFileNames {
		data, readError := os.ReadFile(filepath.Join(path, name))
		c, err := decodeCheckpoint(data)
		if c != nil || err != nil {
			return c, err
		}
		failures = append(failures, readError)
	}
	return nil, errors.Join(failures...)
}
