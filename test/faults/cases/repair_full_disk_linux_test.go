package cases

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

// See journal/bugs/repair-beside-a-nearly-full-disk-stops-reads.md.
func TestReadsContinueIfASurvivorCannotSaveTheCatalogOfARepair(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 3, spareCount: 1})
	observer, full, dead := f.Aggregators[0], f.Aggregators[1], f.Aggregators[2]
	f.sellAndSync(1)
	f.stores[0].Kill()
	info, err := os.Stat(filepath.Join(full.DataDirectory, catalogfile.FileName))
	f.requireNoError(err)
	var limit unix.Rlimit
	f.requireNoError(unix.Prlimit(full.GetPID(), unix.RLIMIT_FSIZE, nil, &limit))
	limit.Cur = uint64(info.Size() - 1) // A vote is smaller.
	f.requireNoError(unix.Prlimit(full.GetPID(), unix.RLIMIT_FSIZE, &limit, nil))
	dead.Kill()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var status aggregator.Status
		f.requireNoError(f.callEndpoint(observer.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status))
		if status.Shards[0].Next != nil {
			break
		}
	}
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		err = f.callEndpoint(observer.Node, f.OperatorToken, http.MethodPost, "/v1/query", buildQuery(), nil)
		if err == nil {
			return
		}
	}
	t.Fatalf("no answer during the repair: %v", err)
}
