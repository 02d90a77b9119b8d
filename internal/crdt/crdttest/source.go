// Package crdttest provides an in-memory crdt.Source for tests and simulations.
package crdttest

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// Source is an in-memory crdt.Source. The zero value is an empty disk.
type Source struct {
	mutex        sync.Mutex
	state        crdt.State
	ackedVersion uint64
	// unacked holds the acked version and each later one.
	unacked []release
}

type release struct {
	version, digest uint64
	cells           []cell.Cell
}

// Clone returns a copy of the disk.
func (s *Source) Clone() *Source {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &Source{state: s.state, ackedVersion: s.ackedVersion, unacked: slices.Clone(s.unacked)}
}

// GetState returns the newest state.
func (s *Source) GetState() crdt.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// Release creates the next version, in which cells have the given absolute values. Their keys must be distinct.
func (s *Source) Release(cells []cell.Cell, releasedThrough int64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	version := s.state.Summary.GetVersion() + 1
	cells = slices.SortedFunc(slices.Values(cells), cell.Compare)
	state, err := s.state.ApplyBlocks(crdt.EncodeBlocks(cells, version))
	if err != nil {
		panic(err)
	}
	s.commitVersion(state, version, releasedThrough, cells)
	return version
}

func (s *Source) commitVersion(state crdt.State, version uint64, releasedThrough int64, cells []cell.Cell) {
	state.Summary = &wire.Summary{Version: version, Digest: state.ComputeDigest(), ReleasedThrough: releasedThrough}
	s.state = state
	s.unacked = append(s.unacked, release{version, state.Summary.Digest, cells})
}

// GetSummary implements crdt.Source.
func (s *Source) GetSummary() *wire.Summary { return cloneSummary(s.GetState().Summary) }

func cloneSummary(summary *wire.Summary) *wire.Summary {
	if summary == nil {
		return &wire.Summary{}
	}
	return proto.CloneOf(summary)
}

// ReadDelta implements crdt.Source.
func (s *Source) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := cloneSummary(s.state.Summary)
	if manifest != nil || fromVersion < s.ackedVersion {
		delta := s.state.ReadDelta(fromVersion, manifest)
		delta.Summary = summary
		return delta, nil
	}
	changed := map[cell.Key]cell.Cell{}
	for _, release := range s.unacked {
		if release.version > fromVersion {
			for _, c := range release.cells {
				changed[c.Key] = c
			}
		}
	}
	blocks := crdt.EncodeBlocks(slices.SortedFunc(maps.Values(changed), cell.Compare), summary.Version)
	return &wire.Delta{FromVersion: fromVersion, Summary: summary, Blocks: blocks}, nil
}

// GetManifest implements crdt.Source.
func (s *Source) GetManifest() *wire.Manifest { return crdt.BuildManifest(s.GetState().ListDays()) }

// GetAckedVersion implements crdt.Source.
func (s *Source) GetAckedVersion() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ackedVersion
}

// SetAckedVersion implements crdt.Source.
func (s *Source) SetAckedVersion(version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ackedVersion = version
	s.unacked = slices.DeleteFunc(s.unacked, func(r release) bool { return r.version < version })
}

// HasVersion implements crdt.Source.
func (s *Source) HasVersion(version, digest uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return version == 0 || version < s.ackedVersion ||
		slices.ContainsFunc(s.unacked, func(r release) bool { return r.version == version && r.digest == digest })
}

// ReserveVersion implements uplink.PartialSource.
func (s *Source) ReserveVersion(digest uint64) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reserved := s.state.Summary.GetVersion() + 1
	s.unacked = append(s.unacked, release{version: reserved, digest: digest})
	s.commitVersion(s.state, reserved+1, s.state.Summary.GetReleasedThrough(), nil)
	return reserved, nil
}

// Rebase implements crdt.Source. Cells that central lacks are discarded.
func (s *Source) Rebase(minVersion uint64, central *wire.Delta) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, err := s.state.ApplyBlocks(central.GetBlocks())
	if err != nil {
		return err
	}
	if central != nil {
		if state.ComputeDigest() != central.Summary.Digest {
			return crdt.ErrDiverged
		}
		s.unacked = []release{{version: central.Summary.Version, digest: central.Summary.Digest}}
	}
	s.commitVersion(state, max(minVersion, s.state.Summary.GetVersion()+1), s.state.Summary.GetReleasedThrough(), nil)
	return nil
}
