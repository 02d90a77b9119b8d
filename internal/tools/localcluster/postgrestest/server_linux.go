// Package postgrestest runs a PostgreSQL server on loopback for one test.
package postgrestest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	// nobodyID is the user and group that the server runs as under root, which PostgreSQL refuses.
	nobodyID     = 65534
	startTimeout = 2 * time.Minute
)

// Server is a database cluster with its process.
type Server struct {
	URL string

	t                          testing.TB
	programDirectory, dataPath string
	arguments                  []string
	process                    *os.Process
	exited                     chan struct{}
}

// Start creates and starts a server with settings such as "max_wal_size=8GB". It skips the test unless initdb is on the
// PATH or in Debian's directory.
func Start(t testing.TB, settings ...string) *Server {
	t.Helper()
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // The pattern is valid.
	if path, err := exec.LookPath("initdb"); err == nil {
		paths = append(paths, path)
	}
	if len(paths) == 0 {
		t.Skip("PostgreSQL is not installed")
	}
	initdbPath, linkError := filepath.EvalSymlinks(paths[len(paths)-1])
	dataPath, directoryError := os.MkdirTemp("", "postgres-") // Another user cannot enter t.TempDir.
	address, reservation, addressError := localcluster.ReserveAddress()
	if err := cmp.Or(linkError, directoryError, addressError); err != nil {
		t.Fatal(err)
	}
	host, port, _ := net.SplitHostPort(address)
	s := &Server{
		URL: "postgres://postgres@" + address + "/postgres?sslmode=disable", t: t, dataPath: dataPath,
		programDirectory: filepath.Dir(initdbPath), arguments: []string{"-h", host, "-p", port, "-k", ""},
	}
	for _, setting := range settings {
		s.arguments = append(s.arguments, "-c", setting)
	}
	t.Cleanup(func() {
		s.stopWithSignal(syscall.SIGQUIT) // This also frees the shared memory.
		_, _ = reservation.Close(), os.RemoveAll(dataPath)
	})
	if os.Geteuid() == 0 {
		if err := os.Chown(dataPath, nobodyID, nobodyID); err != nil {
			t.Fatal(err)
		}
	}
	command := s.buildCommand("initdb", "-U", "postgres", "--auth=trust", "--no-sync", "--no-locale", "-E", "UTF8")
	runtime.LockOSThread() // initdb ends with this thread, which another goroutine could lock and end.
	output, err := command.CombinedOutput()
	runtime.UnlockOSThread()
	if err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	s.Restart()
	return s
}

func (s *Server) buildCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.programDirectory, program), append(arguments, "-D", s.dataPath)...)
	command.Dir, command.SysProcAttr = s.dataPath, &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
	}
	return command
}

func (s *Server) stopWithSignal(signal syscall.Signal) {
	if s.process != nil {
		_ = s.process.Signal(signal) // It fails only if the process has exited.
		<-s.exited
	}
}

// Restart kills the server, and waits until a new one has recovered.
func (s *Server) Restart() {
	s.t.Helper()
	s.stopWithSignal(syscall.SIGKILL)
	ctx, cancel := context.WithTimeout(s.t.Context(), startTimeout)
	defer cancel()
	logFile, err := os.Create(filepath.Join(s.dataPath, "server.log"))
	if err != nil {
		s.t.Fatal(err)
	}
	defer logFile.Close()
	s.startProcess(logFile)
	err = localcluster.WaitUntil(ctx, func() error {
		select {
		case <-s.exited: // A server refuses to start until the last one's children have ended.
			s.startProcess(logFile)
		default:
		}
		connection, err := pgx.Connect(ctx, s.URL)
		if err != nil {
			return err
		}
		return connection.Close(ctx)
	})
	if err != nil {
		log, _ := os.ReadFile(logFile.Name())
		s.t.Fatalf("start PostgreSQL: %v\n%s", err, log)
	}
}

func (s *Server) startProcess(logFile *os.File) {
	command, exited, started := s.buildCommand("postgres", s.arguments...), make(chan struct{}), make(chan error)
	command.Stderr = logFile
	go func() {
		defer close(exited)
		runtime.LockOSThread() // The server ends with this thread.
		started <- command.Start()
		_ = command.Wait()
	}()
	if err := <-started; err != nil {
		s.t.Fatal(err)
	}
	s.process, s.exited = command.Process, exited
}

// QueryTexts runs a statement that returns no column, or one of text.
func (s *Server) QueryTexts(statement string) ([]string, error) {
	connection, err := pgx.Connect(s.t.Context(), s.URL)
	if err != nil {
		return nil, err
	}
	defer connection.Close(s.t.Context())
	rows, _ := connection.Query(s.t.Context(), statement) // CollectRows returns its error.
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("%.80s: %w", statement, err)
	}
	return texts, nil
}
