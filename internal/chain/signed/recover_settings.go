package signed

import (
	"crypto/sha256"
	"reflect"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/chain"
)

// No holder keeps the sections of an ancestor, but its header has their hash. If no field has changed in both of two
// branches, then some choice of each field from one of them has that hash, which shows who changed it.

// maxAncestorCandidates bounds the search, of which each step encodes the sections.
const maxAncestorCandidates = 1 << 12

// differingField is a field in which two branches differ.
type differingField struct {
	name string
	// candidate is the field in the copy that is compared with the ancestor's hash.
	candidate, own, other reflect.Value
}

// listDifferences descends into structs, so that two settings of one section are two fields.
func listDifferences(name string, candidate, own, other reflect.Value) (fields []differingField) {
	if own.Kind() != reflect.Struct {
		if string(encodeJSON(own.Interface())) == string(encodeJSON(other.Interface())) {
			return nil
		}
		return []differingField{{name, candidate, own, other}}
	}
	for index := range own.NumField() {
		key, _, _ := strings.Cut(own.Type().Field(index).Tag.Get("json"), ",")
		fields = append(fields, listDifferences(strings.Trim(name+"."+key, "."),
			candidate.Field(index), own.Field(index), other.Field(index))...)
	}
	return fields
}

// listCandidates returns the values that f may have had in the ancestor. Both branches can append to a list.
func (f differingField) listCandidates() []reflect.Value {
	candidates := []reflect.Value{f.own, f.other}
	if f.own.Kind() != reflect.Slice {
		return candidates
	}
	length, maxLength := 0, min(f.own.Len(), f.other.Len())
	for length < maxLength && reflect.DeepEqual(f.own.Index(length).Interface(), f.other.Index(length).Interface()) {
		length++
	}
	if length < maxLength {
		candidates = append(candidates, f.own.Slice(0, length))
	}
	return candidates
}

// findAncestor sets the candidate of each of fields so that isAncestor holds, if that is possible.
func findAncestor(fields []differingField, isAncestor func() bool) bool {
	if len(fields) == 0 {
		return isAncestor()
	}
	for _, value := range fields[0].listCandidates() {
		fields[0].candidate.Set(value)
		if findAncestor(fields[1:], isAncestor) {
			return true
		}
	}
	return false
}

// mergeFields copies into merged each field of other that own has kept as in their ancestor, which has ancestorHash. It
// returns the names of the fields that it has copied, and of those of which it cannot tell that only one has changed.
func mergeFields[Sections any](merged *Sections, own, other Sections, ancestorHash Hash) (copied, contested []string) {
	candidate, stepCount, isFound := own, 0, false
	fields := listDifferences("", reflect.ValueOf(&candidate).Elem(), reflect.ValueOf(own), reflect.ValueOf(other))
	findAncestor(fields, func() bool {
		stepCount, isFound = stepCount+1, sha256.Sum256(encodeJSON(&candidate)) == ancestorHash
		return isFound || stepCount == maxAncestorCandidates
	})
	targets := listDifferences("", reflect.ValueOf(merged).Elem(), reflect.ValueOf(own), reflect.ValueOf(other))
	for index, field := range fields {
		isKeptIn := func(value reflect.Value) bool {
			return isFound && reflect.DeepEqual(field.candidate.Interface(), value.Interface())
		}
		if isKeptIn(field.own) {
			targets[index].candidate.Set(field.other)
			copied = append(copied, field.name)
		} else if !isKeptIn(field.other) {
			contested = append(contested, field.name)
		}
	}
	return copied, contested
}

// findCommonHeader returns the last header that a and b share, or an empty one.
func findCommonHeader(a, b *Snapshot) *Header {
	index := a.history.findLastIndex(func(header *decodedHeader) bool { return b.Contains(header.hash) })
	if index < 0 {
		return &Header{}
	}
	return &a.history.headers[index].Header
}

// combinedFields are merged by rules of their own, which lose the edit of neither branch.
var combinedFields = map[string]bool{
	"format": true, "regions": true, "departments": true, "products": true, "time_zone_hashes": true,
	"former_time_zone_hashes": true, "earlier_hourly_retention_days": true, "first_retained_day": true,
	"privacy.earlier_min_shoppers": true, "shared_token_revoked": true, "analyst_tokens": true, "certificates": true,
	"revoked_users": true, "aggregators": true,
}

func (m *Merge) recordContested(names []string) {
	for _, name := range names {
		if !combinedFields[name] {
			m.ContestedSettings = append(m.ContestedSettings, listAdditions(m.ContestedSettings, []string{name})...)
		}
	}
}

// mergeSettings takes each shared setting from the branch that has changed it, and otherwise from the last branch.
func (m *Merge) mergeSettings() {
	last := m.branches[len(m.branches)-1]
	merged := last.shared.value
	m.closureSource = last
	for _, branch := range m.branches[:len(m.branches)-1] {
		ancestor := findCommonHeader(last, branch)
		copied, contested := mergeFields(&merged, last.shared.value, branch.shared.value, ancestor.Shared)
		m.recordContested(contested)
		if slices.Contains(copied, "closure_rules") {
			m.closureSource = branch
		}
		// Cells cannot be taken back, so the stricter privacy setting holds until the operator has decided.
		if privacy := branch.shared.value.Privacy; len(contested) > 0 {
			merged.Privacy.RefundsByDay = merged.Privacy.RefundsByDay || privacy.RefundsByDay
			merged.Privacy.DistinctAnonymous = merged.Privacy.DistinctAnonymous && privacy.DistinctAnonymous
		}
		merged.Format = max(merged.Format, last.shared.value.Format, branch.shared.value.Format)
	}
	shared := m.union.shared.value
	shared.Catalog = merged.Catalog
	m.union.shared = newObject(shared)
}

// mergeCentral takes sign_in, notifications and the store groups from the branch that has changed them, and otherwise
// from base. It runs once the stores have their codes.
func (m *Merge) mergeCentral(base *Snapshot) {
	for _, branch := range m.branches {
		// Sections that are not current can still be the newest that anybody has.
		if branch == base || branch.central == nil ||
			!branch.HasCentral() && base.history.rankCentral(branch.central.hash) >= 0 {
			continue
		}
		other, copied := branch.central.value, []string{"sign_in", "notifications", "store_groups"}
		if base.central != nil && (base.HasCentral() || branch.history.rankCentral(base.central.hash) < 0) {
			var contested []string
			ancestor := findCommonHeader(base, branch)
			copied, contested = mergeFields(&centralSections{}, base.central.value, other, ancestor.Central)
			m.recordContested(contested)
		}
		for _, name := range copied {
			switch name {
			case "sign_in":
				m.Catalog.SignIn = other.SignIn
			case "notifications":
				m.Catalog.Notifications = other.Notifications
			case "store_groups":
				m.Catalog.StoreGroups = m.translateGroups(base, branch)
			}
		}
	}
}

// translateGroups returns the store groups of source, with the merged catalog's codes.
func (m *Merge) translateGroups(base, source *Snapshot) []chain.StoreGroup {
	groups, codesByID := slices.Clone(source.central.value.StoreGroups), chain.NewIndex(m.Catalog).Stores
	for index, group := range groups {
		var codes []chain.StoreCode
		for _, code := range group.Stores {
			if !isAllocatedTwice(base, source, code) {
				codes = append(codes, code)
			} else if entry := source.getEntry(code); entry != nil {
				codes = append(codes, codesByID[entry.store.ID])
			}
		}
		slices.Sort(codes)
		groups[index].Stores = slices.Compact(codes)
	}
	return groups
}
