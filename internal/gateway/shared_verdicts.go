package gateway

// Two verdicts depend on the order of arrivals and releases, which a replay does not repeat: whether a prompt void
// refunds its sale, and whether a malformed line precedes the owner of its id. So they follow the doubts in each reply,
// and a successor gives a replayed line its first verdict. A missing or outdated one changes no net amount.
// The verdicts of retention_verdicts.go and resolved_lines.go are shared in the same way.
// See docs/internals/formats/gateway-checkpoint.md.

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	verdictSeparator = "."
	verdictHashBytes = 6
	// maxVerdictCount bounds a verdictSet. It is more than lane.MaxDoubtsBytes can hold.
	maxVerdictCount = 256
)

// verdictKey identifies a line by its day and a hash. That is keyed, since an outbox saves it as plaintext, and ids and
// times can be enumerated.
type verdictKey struct {
	Day  cell.Day `json:"day"`
	Hash uint64   `json:"hash"`
}

// verdictSet is ascending, and keeps the latest days.
type verdictSet []verdictKey

// sharedVerdicts is the part of a checkpoint that the outboxes copy.
type sharedVerdicts struct {
	// RefundedVoids are prompt voids that some gateway has booked as refunds. See also getCompletenessKey.
	RefundedVoids verdictSet `json:"refunded_voids,omitempty"`
	// UnclaimedVoids join those once this process has claimed an epoch. An adoption before that can still cancel them.
	UnclaimedVoids verdictSet `json:"unclaimed_voids,omitempty"`
	// MalformedLines had an id without an owner at their first delivery.
	MalformedLines verdictSet `json:"malformed_lines,omitempty"`
	// ResolvedLines were rejected, and resolved by an operator. See checkResolvedLine.
	ResolvedLines verdictSet `json:"resolved_lines,omitempty"`
	// DeletedOriginals are refunds that lacked their originals after a deletion. See getDeletedOriginalKey.
	DeletedOriginals verdictSet `json:"deleted_originals,omitempty"`
	// WindowEdits decide the links of refunds. They are shared at any age, since a standby's catalog can be older.
	WindowEdits windowEdits `json:"window_edits,omitempty"`
}

func compareVerdictKeys(a, b verdictKey) int {
	return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.Hash, b.Hash))
}

func (s verdictSet) contains(key verdictKey) bool {
	_, found := slices.BinarySearchFunc(s, key, compareVerdictKeys)
	return found
}

// selectSince returns the keys of day and later.
func (s verdictSet) selectSince(day cell.Day) verdictSet {
	index, _ := slices.BinarySearchFunc(s, verdictKey{Day: day}, compareVerdictKeys)
	return s[index:]
}

// selectLatest returns up to count keys.
func (s verdictSet) selectLatest(count int) verdictSet { return s[max(len(s)-count, 0):] }

// addKeys reports whether s lacked one of keys.
func (s *verdictSet) addKeys(keys ...verdictKey) (hasChanged bool) {
	for _, key := range keys {
		if index, found := slices.BinarySearchFunc(*s, key, compareVerdictKeys); !found {
			*s, hasChanged = slices.Insert(*s, index, key).selectLatest(maxVerdictCount), true
		}
	}
	return hasChanged
}

func (s *session) newVerdictKey(kind, id string, unixTime int64) verdictKey {
	mac := hmac.New(sha256.New, s.verdictSecret)
	mac.Write(fmt.Append(nil, "storesum verdict ", kind, " ", unixTime, " ", id))
	return verdictKey{s.getDay(unixTime), binary.BigEndian.Uint64(mac.Sum(nil)) >> (64 - 8*verdictHashBytes)}
}

// getVoidKey omits the suffix of a reused id, which depends on the order of arrival too.
func (s *session) getVoidKey(void, sale *link.Record) verdictKey {
	return s.newVerdictKey("void", strings.Replace(void.OriginalID, s.formatReuseSuffix(sale.Time), "", 1), void.Time)
}

func (s *session) getMalformedLineKey(id string, arrived *arrival) verdictKey {
	return s.newVerdictKey("malformed", id, arrived.confirmation.Time)
}

// getCompletenessKey states that RefundedVoids has every refunded void after day. A set drops its earliest keys first,
// and another secret gives another key, so the statement cannot outlast one of those voids.
func (s *session) getCompletenessKey(day cell.Day) verdictKey {
	return verdictKey{day, s.newVerdictKey("complete", day.String(), 0).Hash}
}

// findLastIncompleteDay returns the last day of which RefundedVoids may lack a refunded void.
func (e *engine) findLastIncompleteDay() cell.Day {
	for _, key := range e.state.Lanes.Verdicts.RefundedVoids {
		if key == e.getCompletenessKey(key.Day) {
			return key.Day
		}
	}
	return cell.MaxDay
}

// noteRefundedVoid follows the booking of r. sale is the sale that r is linked to, or nil.
func (e *engine) noteRefundedVoid(r, sale *link.Record) {
	if r.Kind != link.KindVoid || sale == nil || !e.hasLanes(r.Day) || !e.links.IsPromptVoid(r, sale) {
		return
	}
	unclaimed, key := &e.state.Lanes.Verdicts.UnclaimedVoids, e.getVoidKey(r, sale)
	if r.IsUndo {
		*unclaimed = slices.DeleteFunc(*unclaimed, func(other verdictKey) bool { return other == key })
	} else if r.SumLines() == sale.SumLines() {
		unclaimed.addKeys(key)
	}
}

// upgradeVerdicts notes the refunded voids that a checkpoint before state version 9 reflects.
func (e *engine) upgradeVerdicts() error {
	if len(e.store.Lanes) == 0 {
		return nil
	}
	return e.scanRecords(e.state.Log, func(r *link.Record) error {
		if r.Kind != link.KindVoid {
			return nil
		}
		sale, err := e.readSale(r)
		e.noteRefundedVoid(r, sale)
		return err
	})
}

// appendOwnVerdicts returns encodedDoubts with as many of the latest verdicts of a replay as fit.
func (e *engine) appendOwnVerdicts(encodedDoubts string) string {
	own, replayStart := &e.state.Lanes.Verdicts, e.getReplayStart()
	if e.hasClaimed {
		own.RefundedVoids.addKeys(own.UnclaimedVoids...)
		own.UnclaimedVoids = nil
	}
	if hasExpired := len(own.RefundedVoids.selectSince(replayStart)) < len(own.RefundedVoids); hasExpired &&
		e.findLastIncompleteDay() < replayStart { // The key is replaced, since an unproven day may still need it.
		own.RefundedVoids.addKeys(e.getCompletenessKey(replayStart))
	}
	for _, set := range own.listSharedSets() {
		*set = slices.DeleteFunc(*set, func(key verdictKey) bool { return key.Day < replayStart })
	}
	shared := *own
	if e.hasClaimed { // Only the outboxes keep this key: one that saves no doubts brings no void of a later gateway.
		shared.RefundedVoids = slices.Clone(own.RefundedVoids)
		shared.RefundedVoids.addKeys(e.getCompletenessKey(max(replayStart, e.getDay(e.state.Recovery.Horizon))))
	}
	return encodedDoubts + shared.encodeVerdicts(lane.MaxDoubtsBytes-len(encodedDoubts))
}

func (v *sharedVerdicts) listSharedSets() [4]*verdictSet {
	return [...]*verdictSet{&v.RefundedVoids, &v.MalformedLines, &v.ResolvedLines, &v.DeletedOriginals}
}

// addVerdicts reports whether v lacked one of added.
func (v *sharedVerdicts) addVerdicts(added sharedVerdicts) bool {
	hasChanged := v.WindowEdits.addEdits(added.WindowEdits...)
	for index, set := range added.listSharedSets() {
		hasChanged = v.listSharedSets()[index].addKeys(*set...) || hasChanged
	}
	return hasChanged
}

// encodeVerdicts returns at most maxBytes that start with verdictSeparator, or "" if v is empty or none fits.
// DeletedOriginals displaces no other verdict, since a till can name an unknown id in each void.
func (v *sharedVerdicts) encodeVerdicts(maxBytes int) string {
	kept := *v
	for {
		var output []byte
		count := 0
		for _, set := range kept.listSharedSets() {
			previous := cell.Day(0)
			output, count = binary.AppendUvarint(output, uint64(len(*set))), max(count, len(*set))
			for _, key := range *set {
				output, previous = binary.AppendUvarint(output, uint64(key.Day-previous)), key.Day
				output = append(output, binary.LittleEndian.AppendUint64(nil, key.Hash)[:verdictHashBytes]...)
			}
		}
		switch text := verdictSeparator + base64.RawURLEncoding.EncodeToString(v.WindowEdits.appendEncoded(output)); {
		case len(text) <= maxBytes && count+len(v.WindowEdits) > 0:
			return text
		case count == 0:
			return ""
		case len(kept.DeletedOriginals) > 0:
			kept.DeletedOriginals = kept.DeletedOriginals.selectLatest(len(kept.DeletedOriginals) * 7 / 8)
		default:
			for _, set := range kept.listSharedSets() {
				*set = set.selectLatest(count * 7 / 8)
			}
		}
	}
}

// decodeVerdicts reads the part of lane.Header.Doubts that follows verdictSeparator.
func decodeVerdicts(doubtsText string) (v sharedVerdicts, _ error) {
	_, text, found := strings.Cut(doubtsText, verdictSeparator)
	if !found {
		return v, nil
	}
	input, err := base64.RawURLEncoding.DecodeString(text)
	decoder := encoding.NewDecoder(input)
	for _, set := range v.listSharedSets() {
		day := cell.Day(0)
		for range decoder.ReadCount(maxVerdictCount) {
			day += cell.Day(decoder.ReadCount(int(cell.MaxDay - day)))
			var hash [8]byte
			copy(hash[:], decoder.ReadFixed(verdictHashBytes))
			set.addKeys(verdictKey{day, binary.LittleEndian.Uint64(hash[:])})
		}
	}
	v.WindowEdits = decodeWindowEdits(&decoder)
	if err != nil || !decoder.IsComplete() {
		return sharedVerdicts{}, newDoubtsRefusal(doubtsText)
	}
	return v, nil
}

func newDoubtsRefusal(text string) error {
	return refusal.New(refusal.Invalid, "doubts is %.80q; expected the doubts of a gateway's reply", text)
}
