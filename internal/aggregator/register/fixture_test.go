package register

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

const storeCount = 50

// fixture runs registers on real files and signatures, with a fake clock.
type fixture struct {
	*testing.T
	path      string
	directory *bundle.Directory
	nodes     []testNode
	// maxMessageBytes is the size of the largest message.
	maxMessageBytes atomic.Int64
}

type testNode struct {
	atomic.Pointer[Register]
	bundlePath, dataDirectory string
	stop                      func()
	isCutOff                  atomic.Bool
	// stateEpoch is that of the states on the disk, and stateShards has a bit for each shard with one.
	stateEpoch, stateShards atomic.Uint64
}

func runFixture(t *testing.T, test func(*fixture)) { runSizedFixture(t, 3, test) }

func runSizedFixture(t *testing.T, nodeCount int, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, path: t.TempDir(), nodes: make([]testNode, nodeCount)}
		f.directory = initSizedDirectory(t, f.path, nodeCount)
		defer f.directory.Close()
		for index := range f.nodes {
			f.nodes[index].stop = func() {}
			f.nodes[index].stateShards.Store(1)
			defer func() { f.nodes[index].stop() }()
		}
		f.loseAllDisks()
		test(f)
	})
}

func initDirectory(t testing.TB, path string) *bundle.Directory {
	return initSizedDirectory(t, path, 3)
}

func initSizedDirectory(t testing.TB, path string, nodeCount int) *bundle.Directory {
	text := "regions: [{id: north}]\ndepartments: [{id: food}]\ncategories: [{id: milk, department: food}]\naggregators:\n"
	for index := range nodeCount {
		text += fmt.Sprintf("- {id: a%d, sync_address: 'a%[1]d.test:1', http_address: 'a%[1]d.test:2'}\n", index)
	}
	text += "stores:\n"
	for index := range storeCount {
		text += fmt.Sprintf("- {id: S%d, region: north, time_zone: UTC}\n", index)
	}
	chainPath := filepath.Join(t.TempDir(), "chain.yaml")
	requireNoError(t, os.WriteFile(chainPath, []byte(text), 0o600))
	_, err := bundle.Init(chainPath, path)
	requireNoError(t, err)
	directory, err := bundle.OpenDirectory(path)
	requireNoError(t, err)
	return directory
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) requireRefusal(err error, code refusal.Code) {
	f.Helper()
	if err == nil || refusal.GetCode(err) != code {
		f.Fatalf("got error %v, expected %v", err, code)
	}
}

func (f *fixture) getRegister(index int) *Register { return f.nodes[index].Load() }

func (f *fixture) restartNode(index int) {
	node := &f.nodes[index]
	node.stop()
	bundle, err := bundle.Load(node.bundlePath)
	requireNoError(f, err)
	r, err := Open(Config{
		Bundle: bundle, DataDirectory: node.dataDirectory, Logger: slog.New(slog.DiscardHandler),
		Activate: func(Content) error { return nil }, IsStartConfirmed: func() bool { return true },
		HasStateSince: func(shard chain.ShardCode, minEpoch uint64) bool {
			return node.stateShards.Load()>>shard&1 != 0 && node.stateEpoch.Load() >= minEpoch
		},
		Send: func(id string, message *wire.PeerMessage) {
			for size := int64(proto.Size(message)); size > f.maxMessageBytes.Load(); {
				size = max(size, f.maxMessageBytes.Swap(size))
			}
			targetIndex := int(id[1] - '0')
			isCut := node.isCutOff.Load() || f.nodes[targetIndex].isCutOff.Load()
			if target := f.getRegister(targetIndex); target != nil && !isCut {
				target.HandleMessage(bundle.ID, message)
			}
		},
	})
	requireNoError(f, err)
	ctx, cancel := context.WithCancel(f.Context())
	node.Store(r)
	go r.Run(ctx)
	node.stop = func() { cancel(); <-r.stopped }
}

// loseAllDisks restarts every node on an empty data directory and, except for keptIndexes, with its first bundle.
func (f *fixture) loseAllDisks(keptIndexes ...int) {
	for index := range f.nodes {
		node := &f.nodes[index]
		node.stop()
		node.dataDirectory = f.TempDir()
		if !slices.Contains(keptIndexes, index) {
			node.bundlePath = f.TempDir()
			requireNoError(f, os.CopyFS(node.bundlePath, os.DirFS(fmt.Sprint(f.path, "/aggregators/a", index))))
		}
	}
	f.restartAll()
}

func (f *fixture) restartAll() {
	for index := range f.nodes {
		f.nodes[index].stop()
	}
	for index := range f.nodes {
		f.restartNode(index)
	}
	time.Sleep(time.Second)
}

// signEdit returns a child of the value that node 0 has installed.
func (f *fixture) signEdit(edit func(*chain.Catalog)) (base *Value, child *signed.Snapshot) {
	base = f.getRegister(0).GetStatus().Value
	next := base.Catalog.Clone()
	next.Revision++
	edit(next)
	child, err := signed.Sign(base.Snapshot, next, f.directory.GetSigner())
	requireNoError(f, err)
	return base, child
}

func (f *fixture) commitSnapshot(index int, base *Value, child *signed.Snapshot) error {
	_, err := f.getRegister(index).Commit(f.Context(), base.getTag(), child.BuildUpdate(base.Snapshot))
	return err
}

func (f *fixture) commitEdit(edit func(*chain.Catalog)) *signed.Snapshot {
	f.Helper()
	base, child := f.signEdit(edit)
	requireNoError(f, f.commitSnapshot(0, base, child))
	return child
}

// requireEverywhere waits for what spreads without a vote, and then checks every node.
func (f *fixture) requireEverywhere(condition string, check func(*Status) bool) {
	f.Helper()
	time.Sleep(3 * time.Second)
	for index := range f.nodes {
		if status := f.getRegister(index).GetStatus(); !check(status) {
			f.Fatalf("a%d has version %v and %d forks; expected %s", index, status.version, len(status.Forks), condition)
		}
	}
}

func renameStore(name string) func(*chain.Catalog) {
	return func(catalog *chain.Catalog) { catalog.Stores[0].Name = name }
}

func addStore(catalog *chain.Catalog) {
	store := catalog.Stores[0]
	store.ID, store.Code = "added", chain.StoreCode(len(catalog.Stores))
	catalog.Stores = append(catalog.Stores, store)
}
