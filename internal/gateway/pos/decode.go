package pos

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// decodedLine is one line as a till sends it, before validation.
type decodedLine struct {
	id, kind, originalID, time, shopper, currency string
	categoryHash                                  string
	items                                         []Item
	hasDerivedID, startsReceipt                   bool
}

// lineDecoder reads a line. It continues after a value of the wrong type, because the id and the time decide which
// day a bad line leaves as a gap. No error quotes the input, which may be a shopper id.
type lineDecoder struct {
	tokenizer
	items []Item
	// path[:depth] locates the current value: a field of the line, an index in "lines", and a field of that item.
	path  [3]string
	depth int
	// categories caches recent category ids by hash, which saves an allocation for each item.
	categories [1024]string
}

var (
	lineFields = []string{
		"id", "type", "original_id", "time", "shopper", "lines", "currency", "derived_id", "starts_receipt",
		"category_hash",
	}
	itemFields = []string{"category", "units", "amount_cents"}
	decoders   = sync.Pool{New: func() any { return &lineDecoder{} }}
)

// decodeLine ignores unknown fields, and takes null for an absent one. With an error, it returns what was readable.
func decodeLine(text []byte) (line decodedLine, err error) {
	d := decoders.Get().(*lineDecoder)
	defer decoders.Put(d)
	d.text, d.offset, d.items, d.err = text, 0, d.items[:0], nil
	targets := [...]*string{&line.id, &line.kind, &line.originalID, &line.time, &line.shopper}
	d.readObject(lineFields, func(index int) {
		switch {
		case index < len(targets):
			*targets[index] = string(d.requireString())
		case lineFields[index] == "lines":
			d.readItems()
		case lineFields[index] == "derived_id":
			line.hasDerivedID = string(d.readValue()) == "true"
		case lineFields[index] == "starts_receipt":
			line.startsReceipt = string(d.readValue()) == "true"
		case lineFields[index] == "category_hash":
			line.categoryHash = strings.Trim(string(d.readValue()), `"`)
		default:
			line.currency = d.readCurrency()
		}
	})
	d.peekByte()
	if d.offset < len(text) {
		d.rejectSyntax()
	}
	line.items = slices.Clone(d.items)
	return line, d.err
}

// rejectValue records what is wrong with the name or value that was read last.
func (d *lineDecoder) rejectValue(problem string) {
	switch {
	case d.err != nil:
	case d.depth == 0:
		d.err = errors.New("expected one JSON object per line, not an array or a scalar")
	default:
		d.path[1] = strconv.Itoa(len(d.items))
		d.err = fmt.Errorf("/%s %s", strings.Join(d.path[:d.depth], "/"), problem)
	}
}

// readMembers calls readMember until the end of the object or array that start begins.
func (d *lineDecoder) readMembers(start, end byte, problem string, readMember func()) {
	if !d.acceptByte(start) {
		d.readValue()
		d.rejectValue(problem)
		return
	}
	d.depth++
	for hasMember := d.peekByte() != end; hasMember; hasMember = d.acceptByte(',') {
		readMember()
	}
	d.depth--
	d.expectByte(end)
}

// readObject calls readField with the index in names of each field that is not null, and returns their number.
func (d *lineDecoder) readObject(names []string, readField func(index int)) (fieldCount int) {
	var seenBits uint
	d.readMembers('{', '}', "must be an object", func() {
		index := d.readName(names)
		if index < 0 {
			d.expectByte(':')
			d.readValue()
			return
		}
		d.path[d.depth-1] = names[index]
		if seenBits&(1<<index) != 0 {
			d.rejectValue("is repeated")
		}
		seenBits |= 1 << index
		d.expectByte(':')
		if d.peekByte() == 'n' {
			d.readValue()
			return
		}
		readField(index)
		fieldCount++
	})
	return fieldCount
}

func (d *lineDecoder) requireString() []byte {
	content, isString := d.readString()
	if !isString {
		d.rejectValue("must be a string")
	}
	return content
}

// readCurrency accepts any value, since a chain without a currency rejects none. One that is not a string becomes
// the ISO 4217 code for no currency.
func (d *lineDecoder) readCurrency() string {
	if code, isString := d.readString(); isString {
		return string(code)
	}
	return "XXX"
}

func (d *lineDecoder) internCategory(id []byte) string {
	if len(id) > MaxCategoryBytes {
		return string(id) // An invalid id would let the cache hold megabytes.
	}
	cached := &d.categories[xxh3.Hash(id)%uint64(len(d.categories))]
	if *cached != string(id) {
		*cached = string(id)
	}
	return *cached
}

func (d *lineDecoder) requireInteger() int64 {
	value, isInteger := d.readInteger()
	if !isInteger {
		d.rejectValue("must be a 64-bit integer")
	}
	return value
}

func (d *lineDecoder) readItems() {
	d.readMembers('[', ']', "must be an array", func() {
		var item Item
		fieldCount := d.readObject(itemFields, func(index int) {
			switch itemFields[index] {
			case "category":
				item.Category = d.internCategory(d.requireString())
			case "units":
				item.Units = d.requireInteger()
			default:
				item.AmountCents = d.requireInteger()
			}
		})
		if fieldCount < len(itemFields) {
			d.rejectValue(`needs "category", "units" and "amount_cents"`)
		}
		if d.err == nil {
			d.items = append(d.items, item)
		}
	})
}
