// Package pos parses the JSON Lines that tills send. No error for a line quotes a value, since a till can put a
// shopper id into any field.
package pos

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/gateway/basket"
)

// Limits on one transaction.
const (
	MaxIDBytes       = 128
	MaxShopperBytes  = 1024
	MaxCategoryBytes = 256
	MaxItemCount     = 10_000
	MaxItemMagnitude = 1 << 41
	MaxLineBytes     = 1 << 20
)

const minYear, maxYear = 1971, 2148

// Type is the kind of a transaction.
type Type string

// The transaction types.
const (
	Sale   Type = "sale"
	Return Type = "return"
	Void   Type = "void"
)

// Item is one element of a transaction's "lines".
type Item struct {
	Category    string `json:"category"`
	Units       int64  `json:"units"`
	AmountCents int64  `json:"amount_cents"`
}

// Transaction is a validated transaction. Its Items must not change.
type Transaction struct {
	ID         string    `json:"id"`
	Type       Type      `json:"type"`
	OriginalID string    `json:"original_id,omitempty"`
	Time       time.Time `json:"time"`
	// ShopperID is the id as sent. The gateway replaces it with its keyed hash, Shopper, before it saves anything.
	ShopperID string         `json:"-"`
	Shopper   basket.Shopper `json:"shopper_hash,omitempty"`
	// CasedShopper is the hash of an id with capitals as it was sent, which stored records can have, or 0.
	CasedShopper basket.Shopper `json:"-"`
	Items        []Item         `json:"lines"`
	// Currency is the code as sent, or empty. It is checked on arrival, and is no part of the content.
	Currency string `json:"-"`
	// HasDerivedID is set if a relay's mapping has derived ID. It is no part of the content either.
	HasDerivedID bool `json:"-"`
	// StartsReceipt is set if such an ID is a receipt's own, although it has the form of a later part's.
	StartsReceipt bool `json:"-"`
	// CategoryHash, unless it is empty, is chain.Index.GetCategoryHash of the catalog in which a relay has looked up
	// the names of the categories.
	CategoryHash string `json:"-"`
	// itemsHash is hashItems(Items), or 0 if not computed. Parse sets it, since it runs outside the gateway's lock.
	itemsHash uint64
}

// HashContent returns a hash of everything but ID, ShopperID and Currency. It ignores the spelling of the time and the
// order of the items.
func (t *Transaction) HashContent() uint64 {
	itemsHash := t.itemsHash
	if itemsHash == 0 {
		itemsHash = hashItems(t.Items)
	}
	return hashWords(xxh3.HashString(string(t.Type)), xxh3.HashString(t.OriginalID),
		uint64(t.Time.Unix()), uint64(t.Time.Nanosecond()), uint64(t.Shopper), itemsHash)
}

func hashItems(items []Item) (sum uint64) {
	for _, item := range items {
		sum += hashWords(xxh3.HashString(item.Category), uint64(item.Units), uint64(item.AmountCents))
	}
	return sum
}

func hashWords(words ...uint64) uint64 {
	buffer := make([]byte, 0, 48)
	for _, word := range words {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return xxh3.Hash(buffer)
}

// Parse parses one line, and ignores unknown fields. With an error, the result has only the id, the time, and the type
// and original id of a void or return, and only if they were readable.
func Parse(line []byte) (Transaction, error) {
	if len(line) > MaxLineBytes {
		return Transaction{}, fmt.Errorf("line has %d bytes; the limit is %d", len(line), MaxLineBytes)
	}
	input, err := decodeLine(line)
	transaction := Transaction{HasDerivedID: input.hasDerivedID}
	if len(input.id) <= MaxIDBytes {
		transaction.ID = input.id
	}
	var timeErr error
	transaction.Time, timeErr = ParseTime(input.time)
	if timeErr != nil {
		timeErr = errInvalidTime
	}
	if err := cmp.Or(err, input.validate(), timeErr); err != nil {
		if kind := Type(input.kind); kind == Void || kind == Return {
			transaction.Type = kind
			if len(input.originalID) <= MaxIDBytes {
				transaction.OriginalID = input.originalID
			}
		}
		return transaction, err
	}
	transaction.Type, transaction.OriginalID = Type(input.kind), input.originalID
	transaction.ShopperID, transaction.Items, transaction.Currency = input.shopper, input.items, input.currency
	transaction.itemsHash, transaction.StartsReceipt = hashItems(input.items), input.startsReceipt
	transaction.CategoryHash = input.categoryHash
	return transaction, nil
}

const expectedTime = `expected RFC 3339 with a UTC offset under 24 hours and a year from 1971 to 2148, ` +
	`such as "2027-01-07T14:05:09-06:00"`

var errInvalidTime = errors.New(`"time" is invalid; ` + expectedTime)

// ParseTime parses an RFC 3339 time, also in lower case, with a space for the T, or with no colon in the offset.
func ParseTime(text string) (time.Time, error) {
	normalized := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	instant, err := time.Parse(time.RFC3339, normalized)
	if err != nil {
		instant, err = time.Parse("2006-01-02T15:04:05Z0700", normalized)
	}
	// time.Parse accepts an offset of 24 hours, which RFC 3339 and time.Time.MarshalJSON do not.
	_, offsetSeconds := instant.Zone()
	if err != nil || max(offsetSeconds, -offsetSeconds) >= 24*60*60 || instant.Year() < minYear ||
		instant.Year() > maxYear {
		return time.Time{}, fmt.Errorf(`"time" is %.40q; %s`, text, expectedTime)
	}
	return instant, nil
}

func (l *decodedLine) validate() error {
	kind := Type(l.kind)
	switch {
	case l.id == "" || len(l.id) > MaxIDBytes:
		return fmt.Errorf(`"id" must be a string of 1 to %d bytes`, MaxIDBytes)
	case kind != Sale && kind != Return && kind != Void:
		return errors.New(`"type" is invalid; expected "sale", "return" or "void"`)
	case len(l.originalID) > MaxIDBytes:
		return fmt.Errorf(`"original_id" is longer than %d bytes`, MaxIDBytes)
	case len(l.shopper) > MaxShopperBytes:
		return fmt.Errorf(`"shopper" is longer than %d bytes`, MaxShopperBytes)
	case kind == Void && l.originalID == "":
		return errors.New(`a void needs "original_id"`)
	case len(l.items) > MaxItemCount || len(l.items) == 0 && kind != Void:
		return fmt.Errorf(`"lines" has %d elements; expected 1 to %d`, len(l.items), MaxItemCount)
	}
	for index, item := range l.items {
		lowest, highest := min(item.Units, item.AmountCents), max(item.Units, item.AmountCents)
		switch {
		case len(item.Category) > MaxCategoryBytes:
			return fmt.Errorf(`/lines/%d/category is longer than %d bytes`, index, MaxCategoryBytes)
		case lowest < -MaxItemMagnitude || highest > MaxItemMagnitude:
			return fmt.Errorf(`/lines/%d has "units" or "amount_cents" outside ±%d`, index, int64(MaxItemMagnitude))
		case lowest < 0 && kind == Return:
			return fmt.Errorf(`/lines/%d is negative; a return has positive "units" and "amount_cents"`, index)
		}
	}
	return nil
}
