// Package operator changes a running chain: its catalog, its aggregators and its certificates. Every change is
// made against the cluster's catalog and committed there by compare-and-swap, so any copy of the output directory
// works, and rerunning an interrupted procedure resumes it.
package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// Operator runs one procedure at a time on one output directory, which it locks until Close.
type Operator struct {
	// IsRemovalConfirmed lets a procedure apply a chain file that removes a store or category that has data.
	IsRemovalConfirmed bool
	// IsOverwriteConfirmed lets a procedure apply a chain file that overwrites another output directory's edits.
	IsOverwriteConfirmed bool
	// Warnings receives the messages that must not mix with a command's output.
	Warnings io.Writer
	// ReadChainFile is chainfile.ReadFile, unless the caller has begun to parse the file before Open.
	ReadChainFile func(path string) (*chainfile.File, error)

	directory                   *bundle.Directory
	cluster                     *cluster
	output                      io.Writer
	pollInterval, quorumTimeout time.Duration
}

// Open returns an Operator that reports its progress to output.
func Open(outputDirectory string, output io.Writer) (*Operator, error) {
	directory, err := bundle.OpenDirectory(outputDirectory)
	if err != nil {
		return nil, err
	}
	const pollInterval = 200 * time.Millisecond
	return &Operator{
		Warnings: io.Discard, directory: directory, cluster: &cluster{directory: directory}, output: output,
		pollInterval: pollInterval, quorumTimeout: quorumTimeout, ReadChainFile: chainfile.ReadFile,
	}, nil
}

// Close releases the output directory.
func (o *Operator) Close() error { return o.directory.Close() }

func (o *Operator) printLine(format string, arguments ...any) {
	fmt.Fprintf(o.output, format+"\n", arguments...)
}

// callAny sends a request to one aggregator after another, until one answers it or refuses it for good.
func (o *Operator) callAny(ctx context.Context, method, path string, request, response any) error {
	var failures []error
	for _, aggregator := range o.directory.Catalog.Aggregators {
		if aggregator.Lost {
			continue
		}
		err := o.cluster.callEndpoint(ctx, aggregator, method, path, request, response)
		if err == nil || hasStatus(err, http.StatusBadRequest) || isConflict(err) {
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", aggregator.ID, err))
	}
	return errors.Join(failures...)
}

func revokeSerials(next *chain.Catalog, serials ...string) {
	for _, serial := range serials {
		if !slices.Contains(next.RevokedSerials, serial) {
			next.RevokedSerials = append(next.RevokedSerials, serial)
		}
	}
}
