// Package clustertest builds the storesum binary and starts local clusters for tests.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// BinaryVariable names an environment variable that selects a prebuilt binary, such as one built with -race.
const BinaryVariable = "STORESUM_TEST_BINARY"

const (
	startTimeout = 2 * time.Minute
	// maxLoggedNodes bounds the logs that a failed test prints.
	maxLoggedNodes = 8
)

// buildDirectory is empty until Main has created it.
var buildDirectory string

// Main runs a package's tests and then deletes the binary. Call it from TestMain.
func Main(m *testing.M) {
	// go test deletes the directory of the test's executable even after a panic or a timeout.
	executable, err := os.Executable()
	if err == nil {
		buildDirectory, err = os.MkdirTemp(filepath.Dir(executable), "storesum-test-")
	}
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return path, nil
	}
	if buildDirectory == "" {
		return "", fmt.Errorf("add func TestMain(m *testing.M) { clustertest.Main(m) } to the package")
	}
	path := filepath.Join(buildDirectory, "storesum")
	output, err := exec.Command("go", "build", "-o", path, "github.com/storesum/storesum/cmd/storesum").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, output)
	}
	return path, nil
})

// GetBinary returns the path of the storesum binary, which it builds once per test process.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// New returns a cluster whose nodes are not started. It defaults options.Binary and options.Directory.
// The cluster is closed when the test ends, and a failed test prints the ends of the logs.
func New(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = GetBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	cluster, err := localcluster.New(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
		if nodes := cluster.ListNodes(); t.Failed() {
			for _, node := range nodes[:min(len(nodes), maxLoggedNodes)] {
				t.Logf("log of %s:\n%s", node.ID, node.ReadLogTail())
			}
		}
	})
	return cluster
}

// Start is New followed by Cluster.Start.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	cluster := New(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := cluster.Start(ctx); err != nil {
		t.Fatal(err)
	}
	return cluster
}
