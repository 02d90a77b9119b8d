//go:build linux

package packaging

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

const waitTimeout = 2 * time.Minute

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v: %s", name, arguments, err, output)
	}
	return string(output)
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	requireNoError(t, localcluster.WaitUntil(ctx, check))
}

// network is a bridge between network namespaces. It has no route to anywhere else.
type network struct {
	t         *testing.T
	namespace string
	hostCount int
}

func addNamespace(t *testing.T, name string) error {
	t.Cleanup(func() { _ = exec.Command("ip", "netns", "delete", name).Run() }) // It fails if the addition did.
	return exec.CommandContext(t.Context(), "ip", "netns", "add", name).Run()
}

func createNetwork(t *testing.T) *network {
	n := &network{t: t, namespace: fmt.Sprint("storesum-test-", os.Getpid())}
	if err := addNamespace(t, n.namespace); err != nil {
		t.Skipf("cannot create a network namespace, which needs root: %v", err)
	}
	runProgram(t, "ip", "-n", n.namespace, "link", "add", "bridge0", "up", "type", "bridge")
	return n
}

// host is a network namespace with a root directory. Its processes run as uid and gid.
type host struct {
	t                        *testing.T
	namespace, address, root string
	uid, gid                 int
}

func (n *network) addHost() *host {
	n.hostCount++
	h := &host{
		t: n.t, namespace: fmt.Sprint(n.namespace, "-", n.hostCount), address: fmt.Sprint("192.0.2.", n.hostCount),
		root: n.t.TempDir(),
	}
	requireNoError(n.t, addNamespace(n.t, h.namespace))
	for _, arguments := range []string{
		fmt.Sprint(n.namespace, " link add port", n.hostCount, " up master bridge0 type veth peer eth0 netns ", h.namespace),
		h.namespace + " address add dev eth0 " + h.address + "/24",
		h.namespace + " link set eth0 up",
		h.namespace + " link set lo up",
	} {
		runProgram(n.t, "ip", strings.Fields("-n "+arguments)...)
	}
	return h
}

// runInNamespace calls action on a thread in the host's network namespace, which sockets and children inherit.
func (h *host) runInNamespace(action func() error) error {
	enterNamespace := func(file *os.File, err error) error {
		if err != nil {
			return err
		}
		defer file.Close()
		return unix.Setns(int(file.Fd()), unix.CLONE_NEWNET)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer func() {
		if err := enterNamespace(original, nil); err != nil {
			panic(err)
		}
	}()
	if err := enterNamespace(os.Open("/run/netns/" + h.namespace)); err != nil {
		return err
	}
	return action()
}

func (h *host) getPath(path string) string { return filepath.Join(h.root, path) }

// createDirectory leaves its parents to root, so that the host's processes can write nowhere else.
func (h *host) createDirectory(path string, uid int, mode fs.FileMode) {
	requireNoError(h.t, os.MkdirAll(h.getPath(path), 0o755))
	requireNoError(h.t, os.Chown(h.getPath(path), uid, h.gid))
	requireNoError(h.t, os.Chmod(h.getPath(path), mode))
}

// writeFile writes a file that the host's processes can only read.
func (h *host) writeFile(path, content string) {
	requireNoError(h.t, os.MkdirAll(filepath.Dir(h.getPath(path)), 0o755))
	requireNoError(h.t, os.WriteFile(h.getPath(path), []byte(content), 0o644))
}

func (h *host) startProcess(arguments []string) (*exec.Cmd, *strings.Builder) {
	command, output := exec.CommandContext(h.t.Context(), arguments[0], arguments[1:]...), &strings.Builder{}
	command.Dir, command.Env, command.Stdout, command.Stderr = "/", []string{}, output, output
	command.SysProcAttr = &syscall.SysProcAttr{
		Chroot: h.root, Credential: &syscall.Credential{Uid: uint32(h.uid), Gid: uint32(h.gid)}, Pdeathsig: syscall.SIGKILL,
	}
	requireNoError(h.t, h.runInNamespace(command.Start))
	return command, output
}

func (h *host) runCommand(arguments ...string) error {
	command, output := h.startProcess(arguments)
	if err := command.Wait(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

// startService returns a function that sends SIGTERM and requires a clean exit.
func (h *host) startService(arguments []string) (stop func()) {
	command, output := h.startProcess(arguments)
	h.t.Cleanup(func() {
		_ = command.Wait() // The end of the test has killed it.
		if h.t.Failed() {
			h.t.Logf("log of %q:\n%s", arguments, output)
		}
	})
	return func() {
		requireNoError(h.t, command.Process.Signal(syscall.SIGTERM))
		requireNoError(h.t, command.Wait())
	}
}

// request is sent to a port of a host. A request with a body is a POST.
type request struct {
	tlsConfig                  *tls.Config
	url, token, body, expected string
}

// checkReply requires the status 200 and a reply with r.expected.
func (h *host) checkReply(r request) error {
	dial := func(_ context.Context, network, address string) (connection net.Conn, err error) {
		_, port, _ := net.SplitHostPort(address)
		err = h.runInNamespace(func() (err error) {
			connection, err = net.Dial(network, net.JoinHostPort(h.address, port))
			return err
		})
		return connection, err
	}
	method := http.MethodGet
	if r.body != "" {
		method = http.MethodPost
	}
	httpRequest, err := http.NewRequestWithContext(h.t.Context(), method, r.url, strings.NewReader(r.body))
	requireNoError(h.t, err)
	httpRequest.Header.Set("Authorization", "Bearer "+r.token)
	transport := &http.Transport{DialContext: dial, TLSClientConfig: r.tlsConfig, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: waitTimeout}).Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != http.StatusOK || !strings.Contains(string(reply), r.expected)) {
		err = fmt.Errorf("%s: status %d, reply %.2000q; expected %q", r.url, response.StatusCode, reply, r.expected)
	}
	return err
}

func (h *host) waitForReply(r request) {
	h.t.Helper()
	waitUntil(h.t, func() error { return h.checkReply(r) })
}
