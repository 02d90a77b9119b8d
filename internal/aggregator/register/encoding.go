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

// message travels between two registers, as JSON.
type message struct {
	Report *control.Report `json:"report,omitempty"`
	// Heads goes with Report. It has the hash of the sender's head, and then those of the forks that it has recorded.
	Heads  []signed.Hash `json:"heads,omitempty"`
	Origin int64         `json:"origin,omitempty"` // It goes with Report too.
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
