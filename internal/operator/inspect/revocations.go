package inspect

// A directory's catalog misses the revocations that another copy of it has committed. Aggregators list them without a
// token. The lists are unsigned, which is safe because a listed serial only ever removes trust.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

const (
	learnedRevocationsFile   = "learned-revocations.json"
	learnedRevocationsFormat = 1
	revocationsTimeout       = 2 * time.Second
)

// ErrNoRevocationList means that no aggregator has listed the revocations of a revision.
var ErrNoRevocationList = errors.New("no aggregator lists its revocations")

// learnedRevocations has the serials that the directory's catalog lacked, and the last revision that was listed.
type learnedRevocations struct {
	Format int `json:"format"`
	catalogapi.Revocations
}

func (a *Access) readLearnedRevocations() (learned learnedRevocations, err error) {
	path := filepath.Join(a.Directory, learnedRevocationsFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || a.StoreBundle != "" {
		return learned, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &learned)
	}
	if err == nil && learned.Format != learnedRevocationsFormat {
		err = fmt.Errorf("the format is %d, expected %d", learned.Format, learnedRevocationsFormat)
	}
	if err != nil {
		return learned, fmt.Errorf("%s: %w; delete it, and run storesum status", path, err)
	}
	return learned, nil
}

// LearnRevocations saves in Directory the revoked serials of revision that its catalog lacks. It asks every aggregator,
// since a revoked one can leave itself out.
func (a *Access) LearnRevocations(ctx context.Context, revision uint64) error {
	catalog, err := a.readCatalogWith(catalogfile.ReadShared)
	if err != nil {
		return err
	}
	learned, err := a.readLearnedRevocations()
	if err != nil || catalog.Revision >= revision || learned.Revision == revision {
		return err
	}
	config, err := a.loadTLS(catalog)
	if err != nil {
		return err
	}
	fetchList := func(address string, ctx context.Context) (list catalogapi.Revocations, err error) {
		endpoint := client.NewAggregator(address, "", client.WithTLS(config))
		defer endpoint.Close()
		err = endpoint.Call(ctx, http.MethodGet, catalogapi.RevocationsPath, nil, &list)
		return list, err
	}
	knownCount, listError := len(learned.Serials), ErrNoRevocationList
	isKnown := map[string]bool{}
	for _, serial := range slices.Concat(catalog.RevokedSerials, learned.Serials) {
		isKnown[serial] = true
	}
	for _, listed := range callAll(ctx, revocationsTimeout, listAddresses(catalog), fetchList) {
		for _, serial := range listed.value.Serials {
			if !isKnown[serial] {
				isKnown[serial], learned.Serials = true, append(learned.Serials, serial)
			}
		}
		if listed.value.Revision >= revision {
			learned.Revision, listError = revision, nil
		}
	}
	// A read-only directory is no error while there is no revocation to save.
	if err := a.saveLearnedRevocations(learned); err != nil && len(learned.Serials) > knownCount {
		return fmt.Errorf("chain revision %d revokes certificates that %s still trusts; replace it with a current copy: %w",
			revision, a.Directory, err)
	}
	return listError
}

// saveLearnedRevocations uses a temporary file of its own, since concurrent commands and several users share Directory.
func (a *Access) saveLearnedRevocations(learned learnedRevocations) error {
	learned.Format = learnedRevocationsFormat
	file, err := os.CreateTemp(a.Directory, learnedRevocationsFile+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	err = errors.Join(json.NewEncoder(file).Encode(learned), file.Chmod(0o644), file.Sync(), file.Close())
	if err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(a.Directory, learnedRevocationsFile))
}
