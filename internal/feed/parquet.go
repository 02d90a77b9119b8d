package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// While there are more pages, a batch is committed at maxBatchRows or after maxCommitInterval. A feed without changes
	// also commits that often, for its caught_up_at.
	maxBatchRows      = 16 << 20
	maxCommitInterval = 30 * time.Second
)

// parquetDestination is a log of batches. A batch is one file of each of factTables, with one number. Each version of a
// store-day has a higher day_id than the last, so the order and the division of the batches have no meaning.
type parquetDestination struct {
	path          string
	directory     *vfs.LockedDirectory
	fileRetention time.Duration
	commitTime    time.Time
	// isCatchingUp is the last page's HasMore.
	isCatchingUp bool

	// These include the pages that are not committed yet. manifest is nil after a failure.
	manifest *manifest
	// locations holds the last version of each store-day, by store and ascending day.
	locations map[string][]dayLocation
	batches   map[int64]*batch
	// openBatch is the one whose files are being written, which are aligned with factTables.
	openBatch *batch
	files     []*parquetFile
}

type dayLocation struct {
	day cell.Day
	// rowCount is 0 for a deletion, which stays so that it hides the earlier versions in other batches.
	rowCount int32
	id       int64
	batch    *batch
}

type batch struct{ number, rowCount, replacedRowCount int64 }

// NewParquetDestination creates the directory at path if needed, and locks it against other feeds.
func NewParquetDestination(path string) (Destination, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		err = os.MkdirAll(path, 0o777)
	}
	if err != nil {
		return nil, fmt.Errorf("--parquet: %w", err)
	}
	directory, err := vfs.Lock(path)
	if err != nil {
		return nil, err
	}
	return &parquetDestination{path: path, directory: directory, fileRetention: defaultFileRetention}, nil
}

func (d *parquetDestination) getPath(t *table, number int64) string {
	return filepath.Join(d.path, formatFileName(t.name, number))
}

func (d *parquetDestination) Close() error {
	d.discardState()
	return d.directory.Close()
}

func (d *parquetDestination) discardState() {
	for _, f := range d.files {
		_ = f.file.Close() // No manifest names it.
	}
	d.manifest, d.openBatch, d.files = nil, nil, nil
}

func (d *parquetDestination) LoadCursor(context.Context) (string, error) {
	if d.manifest != nil {
		return d.manifest.Cursor, nil
	}
	m, err := readManifest(d.path)
	if err != nil {
		return "", err
	}
	d.locations, d.batches, d.commitTime = map[string][]dayLocation{}, map[int64]*batch{}, time.Time{}
	for _, number := range m.Files[daysTable.name] {
		d.batches[number] = &batch{number: number}
		err := visitParquetRows(d.getPath(daysTable, number), func(row parquet.Row) {
			d.addLocation(parseLocation(row, d.batches[number]))
		})
		if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		if err != nil {
			return "", permanentError{fmt.Errorf("%w; if the file is lost, load the chain into an empty directory", err)}
		}
	}
	// A commit needs free space, so it must not be the only step that frees any.
	if err := d.deleteUnusedFiles(m); err != nil {
		return "", err
	}
	d.manifest = m
	return m.Cursor, nil
}

// parseLocation reads the first columns of daysTable.
func parseLocation(row parquet.Row, b *batch) (store string, location dayLocation) {
	return row[1].String(), dayLocation{cell.Day(row[2].Int32()), int32(row[3].Int64()), row[0].Int64(), b}
}

func (d *parquetDestination) findLocation(store string, day cell.Day) (index int, found bool) {
	return slices.BinarySearchFunc(d.locations[store], day, func(l dayLocation, day cell.Day) int {
		return cmp.Compare(l.day, day)
	})
}

// addLocation counts a version of a store-day in its batch. Of two versions, the earlier one counts as replaced.
func (d *parquetDestination) addLocation(store string, location dayLocation) {
	location.batch.rowCount += int64(location.rowCount)
	index, found := d.findLocation(store, location.day)
	if !found {
		d.locations[store] = slices.Insert(d.locations[store], index, location)
		return
	}
	if last := &d.locations[store][index]; location.id >= last.id {
		*last, location = location, *last
	}
	location.batch.replacedRowCount += int64(location.rowCount)
}

func (d *parquetDestination) ApplyPage(ctx context.Context, page *model.Changes) error {
	lastFile := d.manifest.LastFile
	err := cmp.Or(d.writeDimensions(page), d.writeStoreDays(page))
	d.manifest.Cursor = page.Cursor
	isDue := time.Since(d.commitTime) >= maxCommitInterval || d.openBatch != nil && d.openBatch.rowCount >= maxBatchRows
	if !page.HasMore {
		d.manifest.CaughtUpAt = time.Now().UTC()
		isDue = isDue || d.isCatchingUp || d.openBatch != nil || d.manifest.LastFile != lastFile
	}
	d.isCatchingUp = page.HasMore
	if err == nil && isDue {
		err = d.commitBatch()
		if err == nil {
			err = d.compactBatches(ctx)
		}
	}
	if err != nil {
		d.discardState()
	}
	return err
}

func (d *parquetDestination) writeDimensions(page *model.Changes) error {
	var tables []*table
	if page.Dimensions != nil {
		tables = slices.Clone(dimensionTables)
	}
	if page.Dimensions != nil || !slices.Equal(page.Unavailable, d.manifest.Unavailable) {
		tables, d.manifest.Unavailable = append(tables, unavailableTable), page.Unavailable
		d.manifest.LastFile++
	}
	for _, t := range tables {
		f, err := createParquetFile(d.getPath(t, d.manifest.LastFile), t)
		if err != nil {
			return err
		}
		f.rows.writeDimension(t, page)
		err = f.close()
		if err == nil && len(d.manifest.Files[t.name]) > 0 {
			err = d.retireFile(t, d.manifest.Files[t.name][0])
		}
		if err != nil {
			return err
		}
		d.manifest.Files[t.name] = []int64{d.manifest.LastFile}
	}
	return nil
}

func (d *parquetDestination) writeStoreDays(page *model.Changes) error {
	// DuckDB needs a file of each table, so the first batch may be empty.
	if len(page.StoreDays)+len(page.DeletedStores) == 0 && len(d.batches) > 0 {
		return nil
	}
	if err := d.startBatch(); err != nil {
		return err
	}
	for _, store := range page.DeletedStores {
		for _, location := range d.locations[store] {
			d.writeStoreDay(&model.StoreDay{Store: store, Day: location.day.String(), IsDeleted: true})
		}
	}
	for index := range page.StoreDays {
		d.writeStoreDay(&page.StoreDays[index])
	}
	return nil
}

func (d *parquetDestination) writeStoreDay(day *model.StoreDay) {
	d.manifest.LastDayID++
	id, days := d.manifest.LastDayID, &d.files[0].rows
	days.writeDay(id, day)
	for tableIndex, f := range d.files[1:] {
		for p := range iterateParts(day, tableIndex) {
			f.rows.writePart(id, p)
		}
	}
	date := cell.GetDay(days.parseTime(time.DateOnly, day.Day))
	d.addLocation(day.Store, dayLocation{date, int32(countStoredRows(day)), id, d.openBatch})
}

// startBatch opens a batch unless one is open.
func (d *parquetDestination) startBatch() error {
	if d.openBatch != nil {
		return nil
	}
	d.manifest.LastFile++
	d.openBatch = &batch{number: d.manifest.LastFile}
	d.batches[d.openBatch.number] = d.openBatch
	for _, t := range factTables {
		f, err := createParquetFile(d.getPath(t, d.openBatch.number), t)
		if err != nil {
			return err
		}
		d.files, d.manifest.Files[t.name] = append(d.files, f), append(d.manifest.Files[t.name], d.openBatch.number)
	}
	return nil
}

// commitBatch closes the open batch, if there is one, and commits the manifest.
func (d *parquetDestination) commitBatch() (err error) {
	for _, f := range d.files {
		err = cmp.Or(err, f.close())
	}
	d.openBatch, d.files = nil, nil
	if err != nil {
		return err
	}
	return d.commitManifest()
}
