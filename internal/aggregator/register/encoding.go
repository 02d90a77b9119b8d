package register

import (
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/control"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/wire"
)

// encodedValue is a signed Value in a message or a file.
type encodedValue struct {
	Version control.Version `json:"version"`
	// Base is the value whose objects Update omits, or zero.
	Base     control.Version `json:"base,omitzero"`
	Unsigned *unsignedPart   `json:"unsigned,omitempty"`
	Update   *signed.Update  `json:"update,omitempty"`
}

var errUnknownBase = errors.New("the update is relative to a catalog that this node does not have")

// encodeValue omits the objects of base, unless that is nil or unsigned. value has all that base has.
func encodeValue(value, base *Value) *encodedValue {
	encoded := &encodedValue{Version: value.version, Unsigned: value.getUnsignedPart()}
	var held *signed.Snapshot
	if base != nil && base.Snapshot != nil {
		encoded.Base, held = base.version, base.Snapshot
	}
	encoded.Update = value.Snapshot.BuildUpdate(held)
	return encoded
}

// decode verifies the signatures with key, unless that is nil.
func (e *encodedValue) decode(bases []*Value, key *ecdsa.PublicKey) (*Value, error) {
	var held *signed.Snapshot
	if base := findValue(bases, e.Base); base != nil {
		held = base.Snapshot
	} else if e.Base != (control.Version{}) {
		return nil, errUnknownBase
	}
	snapshot, err := held.Apply(e.Update, key)
	if err != nil {
		return nil, err
	}
	value, err := newSignedValue(snapshot, e.Unsigned)
	if err == nil && value.version != e.Version {
		return nil, fmt.Errorf("the catalog has version %v; expected %v", value.version, e.Version)
	}
	return value, err
}

func findValue(values []*Value, version control.Version) *Value {
	if index := slices.IndexFunc(values, func(v *Value) bool { return v.version == version }); index >= 0 {
		return values[index]
	}
	return nil
}

// message carries signed objects between two registers, as JSON.
type message struct {
	// Installed is the sender's value, for a peer that has reported an older one.
	Installed *encodedValue `json:"installed,omitempty"`
	Proposed  *encodedValue `json:"proposed,omitempty"`
	// Offered is a whole update: a fork, or an offer that the sender cannot commit because it is no member.
	Offered *signed.Update `json:"offered,omitempty"`
}

func decodeMessage(data []byte) (*message, error) {
	if err := chain.CheckDecodingLimits(data); err != nil {
		return nil, err
	}
	decoded := &message{}
	return decoded, json.Unmarshal(data, decoded)
}

// encodeReport does not use JSON, which would triple the size of each heartbeat.
func encodeReport(report control.Report) *wire.RegisterReport {
	encodeRecord := func(r control.Record) *wire.RegisterReport_Record {
		return &wire.RegisterReport_Record{
			HeaderRevision: r.Version.HeaderRevision, Revision: r.Version.Revision, Hash: r.Version.Hash,
			Sequence: r.Sequence, Excluded: r.Excluded,
		}
	}
	return &wire.RegisterReport{
		Record: encodeRecord(report.Record), Proposal: encodeRecord(report.Proposal), Ready: report.IsReady,
		PromisedNumber: report.Promised.Number, PromisedId: report.Promised.ID,
		AcceptedNumber: report.Accepted.Number, AcceptedId: report.Accepted.ID,
		Incarnation: report.Incarnation, Index: report.Index, Nonce: report.Nonce, EchoedNonce: report.EchoedNonce,
		NeedsReply: report.NeedsReply, Incarnations: report.Incarnations, WitnessIds: report.WitnessIDs,
		AttestedIncarnation: report.AttestedStop.Incarnation, AttestedWitnessIds: report.AttestedStop.WitnessIDs,
		KeepsInSyncMajority: report.KeepsInSyncMajority, AreMembersUpgraded: report.AreMembersUpgraded,
	}
}

func decodeReport(encoded *wire.RegisterReport) control.Report {
	decodeRecord := func(r *wire.RegisterReport_Record) control.Record {
		version := control.Version{HeaderRevision: r.GetHeaderRevision(), Revision: r.GetRevision(), Hash: r.GetHash()}
		return control.Record{Version: version, Sequence: r.GetSequence(), Excluded: r.GetExcluded()}
	}
	report := control.Report{
		IsReady: encoded.Ready, Incarnation: encoded.Incarnation, Index: encoded.Index,
		Nonce: encoded.Nonce, EchoedNonce: encoded.EchoedNonce, NeedsReply: encoded.NeedsReply,
		Incarnations: encoded.Incarnations, WitnessIDs: encoded.WitnessIds,
		AttestedStop: control.Stop{Incarnation: encoded.AttestedIncarnation, WitnessIDs: encoded.AttestedWitnessIds},
	}
	report.KeepsInSyncMajority, report.AreMembersUpgraded = encoded.KeepsInSyncMajority, encoded.AreMembersUpgraded
	report.Record, report.Proposal = decodeRecord(encoded.Record), decodeRecord(encoded.Proposal)
	report.Promised = control.Ballot{Number: encoded.PromisedNumber, ID: encoded.PromisedId}
	report.Accepted = control.Ballot{Number: encoded.AcceptedNumber, ID: encoded.AcceptedId}
	return report
}
