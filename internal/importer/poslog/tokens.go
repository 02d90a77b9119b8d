package poslog

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// tokenFilter drops an element that follows a sibling with its name in their parent's namespace, if it is in another
// namespace. encoding/xml matches local names, and would take that extension for the standard's element. It also
// collects the attributes that qualify the amounts that are read, which encoding/xml would discard.
type tokenFilter struct {
	decoder *xml.Decoder
	// names holds each open element, followed by its children so far. starts holds the index of each open element.
	names  []xml.Name
	starts []int
	// currencies holds values of ParseCurrency, and unknownAttributes the amounts' attributes that are not understood.
	currencies        []string
	unknownAttributes []xml.Attr
	// saleContainers has the children of the root that hold a nonzero amount of an item or a total, at any depth.
	saleContainers []string
}

func (f *tokenFilter) Token() (xml.Token, error) {
	for {
		token, err := f.decoder.Token()
		switch element := token.(type) {
		case xml.StartElement:
			if f.isExtension(element.Name) {
				if err := f.decoder.Skip(); err != nil {
					return nil, err
				}
				continue
			}
			f.collectAttributes(element)
			f.names, f.starts = append(f.names, element.Name), append(f.starts, len(f.names))
		case xml.CharData:
			f.noteAmount(element)
		case xml.EndElement:
			last := len(f.starts) - 1
			f.names, f.starts = f.names[:f.starts[last]+1], f.starts[:last]
		}
		return token, err
	}
}

func (f *tokenFilter) noteAmount(text xml.CharData) {
	if len(f.starts) < 2 {
		return
	}
	name, container := f.names[f.starts[len(f.starts)-1]].Local, f.names[f.starts[1]].Local
	if (name == "ExtendedAmount" || name == "Total") && bytes.ContainsAny(text, "123456789") &&
		(f.saleContainers == nil || f.saleContainers[len(f.saleContainers)-1] != container) {
		f.saleContainers = append(f.saleContainers, container)
	}
}

// checkContainers fails if an element that is not known to be a control transaction has amounts, unless the mapping
// ignores its name.
func (f *tokenFilter) checkContainers(m *mapping.Mapping) error {
	for _, name := range f.saleContainers {
		if !strings.HasSuffix(name, "ControlTransaction") && mapping.NormalizeName(m.FindType(name)) != "ignore" {
			return fmt.Errorf("the transaction has amounts in the unknown element <%.40s>; if it is no sale or return, "+
				"map that name to ignore in the mapping's types", name)
		}
	}
	return nil
}

func (f *tokenFilter) isExtension(name xml.Name) bool {
	if len(f.starts) == 0 {
		return false
	}
	// Only a few siblings are compared, so that the time stays linear.
	const maxSiblingCount = 64
	start := f.starts[len(f.starts)-1]
	space, siblings := f.names[start].Space, f.names[start+1:]
	return name.Space != space &&
		slices.Contains(siblings[:min(len(siblings), maxSiblingCount)], xml.Name{Space: space, Local: name.Local})
}

// isReadAmount reports whether an element with name, in the innermost open element, can change a receipt's amounts. A
// tender cannot, and may be in another currency.
func (f *tokenFilter) isReadAmount(name string) bool {
	switch name {
	case "ExtendedAmount", "ExtendedDiscountAmount", "ExtendedRewardAmount", "Total":
		return true
	case "Amount":
		parent := f.names[f.starts[len(f.starts)-1]].Local // The root is a Transaction.
		return parent == "Discount" || parent == "Tax"
	}
	return false
}

func (f *tokenFilter) collectAttributes(element xml.StartElement) {
	name := element.Name.Local
	isAmount := len(element.Attr) > 0 && f.isReadAmount(name)
	if !isAmount && name != "Transaction" && name != "RetailTransaction" {
		return
	}
	for _, attribute := range element.Attr {
		switch key := attribute.Name.Local; {
		case key == "Currency" || key == "CurrencyCode":
			f.currencies = append(f.currencies, mapping.ParseCurrency(strings.TrimSpace(attribute.Value)))
		// A total only confirms the lines. A foreign amount restates the element's own.
		case !isAmount, name == "Total", strings.HasPrefix(key, "Foreign"):
		case key == "xmlns", attribute.Name.Space == "xmlns", strings.HasSuffix(attribute.Name.Space, "XMLSchema-instance"):
		case key == "Action" && attribute.Value == "Subtract" && f.names[f.starts[len(f.starts)-1]].Local == "Discount":
		default:
			f.unknownAttributes = append(f.unknownAttributes, attribute)
		}
	}
}

// checkAttributes fails for an attribute of an amount that is not understood, unless the mapping ignores its name.
func (f *tokenFilter) checkAttributes(m *mapping.Mapping) error {
	for _, attribute := range f.unknownAttributes {
		if mapping.NormalizeName(m.FindType(attribute.Name.Local)) != "ignore" {
			return fmt.Errorf("an amount has the unknown attribute %.40s=%.40q; if it does not change the amount's "+
				"meaning, map its name to ignore in the mapping's types", attribute.Name.Local, attribute.Value)
		}
	}
	return nil
}
