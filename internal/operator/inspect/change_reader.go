package inspect

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

// ChangeReader is the client of a long-running command. It follows the aggregators and the revocations of the catalog
// in Access.Directory. It is not safe for concurrent use.
type ChangeReader struct {
	Access *Access

	analyst     *client.Analyst
	catalogInfo fs.FileInfo
}

// Refresh opens a new client if there is none, or if the catalog has changed.
func (r *ChangeReader) Refresh() error {
	info, err := os.Stat(filepath.Join(r.Access.Directory, catalogfile.FileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A catalog is replaced by a rename. An absent one leaves the last client in use.
	isUnchanged := info == nil || os.SameFile(info, r.catalogInfo) && info.ModTime().Equal(r.catalogInfo.ModTime())
	if r.analyst != nil && isUnchanged {
		return nil
	}
	analyst, err := r.Access.OpenAnalyst()
	if err != nil {
		return err
	}
	r.Close()
	r.analyst, r.catalogInfo = analyst, info
	return nil
}

// ReadChanges is client.Analyst.ReadChanges after Refresh.
func (r *ChangeReader) ReadChanges(ctx context.Context, cursor string) (*client.Changes, error) {
	if err := r.Refresh(); err != nil {
		return nil, err
	}
	return r.analyst.ReadChanges(ctx, cursor)
}

// Close closes the client, if there is one.
func (r *ChangeReader) Close() {
	if r.analyst != nil {
		r.analyst.Close()
	}
}
