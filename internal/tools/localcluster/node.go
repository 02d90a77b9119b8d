package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
)

const (
	stopTimeout  = 10 * time.Second
	logTailBytes = 2000
	minPollDelay = 2 * time.Millisecond
	maxPollDelay = 100 * time.Millisecond
)

// Node is an aggregator or gateway that can be started any number of times. Its methods are safe for
// concurrent use. Changes to its fields take effect at the next Start.
type Node struct {
	ID string
	// HTTPAddress is the HOST:PORT of the node's HTTP API.
	HTTPAddress     string
	BundleDirectory string
	DataDirectory   string
	// LogPath collects the standard output and standard error of every run.
	LogPath string
	// CPUs restricts the process to those CPU numbers (Linux only). Empty means no restriction.
	CPUs []int
	// ExtraArguments follow the arguments that the cluster passes.
	ExtraArguments []string
	// Environment holds NAME=VALUE entries to add to the parent's environment.
	Environment []string
	// Binary is the path of the executable.
	Binary string
	// Launcher, unless empty, is a command that precedes Binary and executes it in its own process.
	Launcher []string

	buildArguments func() []string
	// authorityPath is empty unless the node serves HTTP with TLS.
	authorityPath string
	// prepareStart, if set, precedes each start.
	prepareStart func() error

	mutex   sync.Mutex
	process *process
}

// Start starts the process and returns without waiting for it to listen.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process.isRunning() {
		return fmt.Errorf("%s is already running", n.ID)
	}
	if n.prepareStart != nil {
		if err := n.prepareStart(); err != nil {
			return err
		}
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	arguments := append(n.buildArguments(), "--bundle", n.BundleDirectory, "--data-dir", n.DataDirectory)
	arguments = slices.Concat(n.Launcher, []string{n.Binary}, arguments, n.ExtraArguments)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = logFile, logFile, append(os.Environ(), n.Environment...)
	n.process, err = startProcess(command, n.CPUs)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.ID, err)
	}
	return nil
}

// NewEndpoint returns a client of the node's HTTP API. The caller must close it.
func (n *Node) NewEndpoint(token string) (*client.Endpoint, error) {
	if n.authorityPath == "" {
		return client.NewEndpoint(n.HTTPAddress, token), nil
	}
	roots, err := bundle.ReadRoots(n.authorityPath)
	if err != nil {
		return nil, err
	}
	return client.NewEndpoint(n.HTTPAddress, token, client.WithTLS(bundle.BuildHTTPClientTLS(roots, nil))), nil
}

// WaitUntilReady waits for /readyz to return 200. It fails at once if the process has exited.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	endpoint, err := n.NewEndpoint("")
	if err != nil {
		return err
	}
	defer endpoint.Close()
	return n.waitUntil(ctx, func() error { return endpoint.Call(ctx, http.MethodGet, "/readyz", nil, nil) })
}

// Restart kills the process if it is running, starts it and waits until it is ready.
func (n *Node) Restart(ctx context.Context) error {
	n.Kill()
	if err := n.Start(); err != nil {
		return err
	}
	return n.WaitUntilReady(ctx)
}

// Kill sends SIGKILL and waits for the process to exit. It does nothing if the node is not running.
func (n *Node) Kill() {
	if p := n.sendSignal(syscall.SIGKILL); p != nil {
		<-p.exited
	}
}

// Stop sends SIGTERM and returns the exit error. It kills a process that does not exit within 10 seconds.
func (n *Node) Stop() error {
	p := n.sendSignal(syscall.SIGTERM)
	if p == nil {
		return nil
	}
	n.Resume()
	select {
	case <-p.exited:
		return p.exitError
	case <-time.After(stopTimeout):
		n.Kill()
		return fmt.Errorf("%s did not exit within %s of SIGTERM", n.ID, stopTimeout)
	}
}

// Pause sends SIGSTOP, and waits until the process has stopped. The signal is asynchronous: the other threads keep
// answering until the one that receives it is scheduled. The deadline covers a concurrent Resume.
func (n *Node) Pause() {
	p, deadline := n.sendSignal(syscall.SIGSTOP), time.Now().Add(stopTimeout)
	for p.isRunning() && !isStopped(p.command.Process.Pid) && time.Now().Before(deadline) {
		time.Sleep(time.Millisecond)
	}
}

// Resume sends SIGCONT.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// Wipe kills the process and deletes its data directory.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDirectory)
}

// GetPID returns the process id, or 0 if the node is not running.
func (n *Node) GetPID() int {
	if p := n.getProcess(); p.isRunning() {
		return p.command.Process.Pid
	}
	return 0
}

// ReadLogTail returns the last lines of the node's log.
func (n *Node) ReadLogTail() string {
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	if len(content) > logTailBytes {
		_, content, _ = bytes.Cut(content[len(content)-logTailBytes:], []byte("\n"))
	}
	return string(content)
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// sendSignal returns the process that was signalled, or nil if none is running.
func (n *Node) sendSignal(signal syscall.Signal) *process {
	p := n.getProcess()
	if !p.isRunning() {
		return nil
	}
	_ = p.command.Process.Signal(signal) // Fails only if the process has just exited.
	return p
}

// waitUntil is WaitUntil that also gives up when the process is not running.
func (n *Node) waitUntil(ctx context.Context, check func() error) error {
	var exitError error
	err := WaitUntil(ctx, func() error {
		if n.GetPID() == 0 {
			exitError = fmt.Errorf("%s is not running; its log ends with:\n%s", n.ID, n.ReadLogTail())
			return nil
		}
		return check()
	})
	if exitError != nil {
		return exitError
	}
	return err
}

// WaitUntil calls check until it returns nil. If ctx ends first, the error includes the last failure of check.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastError error
	for delay := minPollDelay; ; delay = min(delay*3/2, maxPollDelay) {
		err := check()
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastError)
		case <-time.After(delay):
		}
	}
}
