package storehost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/cores"
)

// maxStoresPerProcess keeps a process under a limit of 20,000 file descriptors, even with a connection to each replica.
const maxStoresPerProcess = 6000

// Pipe joins a child's two standard streams into one connection.
type Pipe struct {
	io.Reader
	io.WriteCloser
}

// Fleet is the parent's handle on the child processes.
type Fleet struct {
	StoreCount int

	processes []*exec.Cmd
	clients   []*rpc.Client
}

// StartFleet starts enough processes of command, each of which must call Serve on its standard streams, and divides
// request between them. It returns when the stores are ready for the storm. The caller must call Close.
func StartFleet(ctx context.Context, command []string, request PrepareRequest) (*Fleet, error) {
	fleet := &Fleet{StoreCount: len(request.Scripts)}
	requests := make([]PrepareRequest, (len(request.Scripts)+maxStoresPerProcess-1)/maxStoresPerProcess)
	for index, script := range request.Scripts {
		part := &requests[index%len(requests)]
		part.Scripts, part.Link = append(part.Scripts, script), request.Link
	}
	var err error
	for index := 0; index < len(requests) && err == nil; index++ {
		err = fleet.startProcess(command)
	}
	if err == nil {
		err = fleet.callAll(ctx, "Host.Prepare", func(index int) (any, any) { return &requests[index], &struct{}{} })
	}
	if err != nil {
		fleet.Close()
		return nil, fmt.Errorf("start the stores: %w", err)
	}
	return fleet, nil
}

func (f *Fleet) startProcess(command []string) error {
	process := exec.Command(command[0], command[1:]...)
	process.Stderr = os.Stderr
	input, inputError := process.StdinPipe()
	output, outputError := process.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return err
	}
	// Real stores have cores of their own, so their handshakes must not delay the query generator. A process inherits the
	// priority of the thread that starts it.
	started := make(chan error)
	go func() {
		cores.LowerPriority()
		started <- process.Start()
	}()
	if err := <-started; err != nil {
		return err
	}
	f.processes, f.clients = append(f.processes, process), append(f.clients, rpc.NewClient(Pipe{output, input}))
	return nil
}

func (f *Fleet) callAll(ctx context.Context, method string, getArguments func(index int) (request, reply any)) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, client := range f.clients {
		group.Go(func() error {
			request, reply := getArguments(index)
			select {
			case call := <-client.Go(method, request, reply, nil).Done:
				return call.Error
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	}
	return group.Wait()
}

// RunStorm runs the storm in every process and returns once every release is acknowledged.
func (f *Fleet) RunStorm(ctx context.Context, request StormRequest) (merged AckLatencies, err error) {
	request.SingleInterval *= time.Duration(len(f.clients))
	replies := make([]AckLatencies, len(f.clients))
	if err := f.callAll(ctx, "Host.Storm", func(index int) (any, any) { return &request, &replies[index] }); err != nil {
		return merged, err
	}
	for _, reply := range replies {
		merged.Offline = append(merged.Offline, reply.Offline...)
		merged.Burst = append(merged.Burst, reply.Burst...)
		merged.Single = append(merged.Single, reply.Single...)
	}
	return merged, nil
}

// Close kills the processes and waits for them.
func (f *Fleet) Close() {
	for index, process := range f.processes {
		_, _, _ = process.Process.Kill(), process.Wait(), f.clients[index].Close() // Each reports only the kill.
	}
}
