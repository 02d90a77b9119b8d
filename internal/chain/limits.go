package chain

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// MinShoppersFloor is the default and the lowest value of privacy.min_shoppers.
	MinShoppersFloor = 10

	DefaultCurrencyDecimals = 2
	defaultLateWindowHours  = 6

	maxIDBytes         = 128
	MaxAggregators     = 256
	MaxMinShoppers     = 1_000_000
	MaxWindowDays      = 3660
	MaxWeight          = 1e12
	MaxLateWindowHours = 168

	MaxCurrencyDecimals = 3
)

func CheckID(id string) error {
	switch {
	case id == "":
		return errors.New("is required")
	case len(id) > maxIDBytes:
		return fmt.Errorf("%.20q... has %d bytes; the limit is %d", id, len(id), maxIDBytes)
	case !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) || id != strings.TrimSpace(id):
		return fmt.Errorf("%q has a control character, invalid UTF-8, or leading or trailing space", id)
	}
	return nil
}

// CheckNodeID refuses an id that cannot be the name of a bundle directory.
func CheckNodeID(id string) error {
	if strings.ContainsAny(id, `/\`) || strings.HasPrefix(id, ".") {
		return fmt.Errorf("%q names a bundle directory, so it cannot contain a slash or start with a dot", id)
	}
	return nil
}
