package feed

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	manifestName, viewsName = "manifest.json", "views.sql"
	// defaultFileRetention is how long a replaced file stays for the readers of an earlier manifest.
	defaultFileRetention = time.Hour
)

// manifest is the commit record of a directory. A file counts only once the manifest names it, and then never changes.
type manifest struct {
	Format     int       `json:"format"`
	CaughtUpAt time.Time `json:"caught_up_at,omitzero"`
	// Files lists, by stored table, the numbers of its files; see formatFileName.
	Files       map[string][]int64 `json:"files"`
	Unavailable []string           `json:"unavailable,omitempty"`
	LastFile    int64              `json:"last_file"`
	LastDayID   int64              `json:"last_day_id"`
	Cursor      string             `json:"cursor"`
}

func formatFileName(tableName string, number int64) string {
	return fmt.Sprintf("%s-%010d.parquet", tableName, number)
}

var (
	viewedFilePattern = regexp.MustCompile(`([a-z_]+)-\d{10}\.parquet`)
	fileNamePattern   = regexp.MustCompile("^" + viewedFilePattern.String() + "$")
)

// readManifest returns an empty one for a new directory. It refuses a directory with another program's files.
func readManifest(directory string) (*manifest, error) {
	path, m := filepath.Join(directory, manifestName), &manifest{}
	encoded, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if _, err := os.Stat(filepath.Join(directory, viewsName)); err == nil {
			return nil, permanentError{fmt.Errorf("%s has a %s but no %s; use an empty directory",
				directory, viewsName, manifestName)}
		}
		return &manifest{Format: parquetFormat, Files: map[string][]int64{}}, nil
	case err != nil:
		return nil, err
	case json.Unmarshal(encoded, m) != nil || m.Format != parquetFormat || m.Files[daysTable.name] == nil:
		return nil, permanentError{fmt.Errorf("%s is not a manifest of format %d; use an empty directory",
			path, parquetFormat)}
	}
	return m, nil
}

// replaceFile is atomic and durable. Unlike a node's files, the result is as readable as the umask allows.
func (d *parquetDestination) replaceFile(name string, content []byte) error {
	file, err := os.Create(filepath.Join(d.path, name+".tmp"))
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	// The first sync of the directory covers the files that content names.
	if err := cmp.Or(err, file.Sync(), file.Close(), d.directory.Sync()); err != nil {
		return err
	}
	return cmp.Or(d.directory.Rename(name+".tmp", name), d.directory.Sync())
}

// commitManifest saves the manifest, and then views.sql. Each names one committed state by itself.
func (d *parquetDestination) commitManifest() error {
	encoded, _ := json.Marshal(d.manifest) // Strings, integers and the current time always encode.
	if err := d.replaceFile(manifestName, encoded); err != nil {
		return err
	}
	if err := d.replaceFile(viewsName, d.manifest.formatViews(d.path)); err != nil {
		return err
	}
	d.commitTime = time.Now()
	return d.deleteUnusedFiles(d.manifest)
}

// pathEscaper keeps a path from ending DuckDB's string, and from being read as a glob.
var pathEscaper = strings.NewReplacer("'", "''", "*", "[*]", "?", "[?]", "[", "[[]")

func (m *manifest) formatViews(directory string) []byte {
	script := []byte("-- storesum feed replaces this file at each commit. Read it again for newer data.\n")
	for _, name := range slices.Sorted(maps.Keys(m.Files)) {
		var paths []string
		for _, number := range m.Files[name] {
			paths = append(paths, "\n  '"+pathEscaper.Replace(filepath.Join(directory, formatFileName(name, number)))+"'")
		}
		query := "SELECT * FROM read_parquet([" + strings.Join(paths, ",") + "], hive_partitioning = false)"
		if name == daysTable.name { // The last row of a store-day counts. The views join the other tables with it.
			query += "\nQUALIFY day_id = max(day_id) OVER (PARTITION BY store, day) AND row_count > 0"
		}
		script = fmt.Appendf(script, "CREATE OR REPLACE VIEW %s AS %s;\n\n", name, query)
	}
	caughtUpAt := "NULL"
	if !m.CaughtUpAt.IsZero() {
		caughtUpAt = m.CaughtUpAt.UTC().Format("'2006-01-02 15:04:05.000+00'")
	}
	return fmt.Appendf(script,
		"CREATE OR REPLACE VIEW feed_status AS SELECT CAST(%s AS timestamptz) AS caught_up_at;\n\n%s", caughtUpAt, viewsSQL)
}

// retireFile removes a file from the manifest. Its modification time then starts its retention, also across restarts.
func (d *parquetDestination) retireFile(t *table, number int64) error {
	d.manifest.Files[t.name] = slices.DeleteFunc(d.manifest.Files[t.name], func(n int64) bool { return n == number })
	return os.Chtimes(d.getPath(t, number), time.Time{}, time.Now())
}

// deleteUnusedFiles keeps the files of m, and those of views.sql, which a crash can leave one commit behind.
func (d *parquetDestination) deleteUnusedFiles(m *manifest) error {
	views, err := os.ReadFile(filepath.Join(d.path, viewsName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isUsed := map[string]bool{}
	for _, name := range viewedFilePattern.FindAll(views, -1) {
		isUsed[string(name)] = true
	}
	for name, numbers := range m.Files {
		for _, number := range numbers {
			isUsed[formatFileName(name, number)] = true
		}
	}
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		match := fileNamePattern.FindStringSubmatch(entry.Name())
		if match == nil || m.Files[match[1]] == nil || isUsed[entry.Name()] {
			continue
		}
		if info, statErr := entry.Info(); statErr == nil && time.Since(info.ModTime()) >= d.fileRetention {
			err = cmp.Or(err, os.Remove(filepath.Join(d.path, entry.Name())))
		}
	}
	return err
}
