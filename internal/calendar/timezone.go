package calendar

import (
	"archive/zip"
	_ "embed"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// builtInZoneArchive is release 2026f of the IANA time zone database (public domain). To renew it, run this in a
// current zoneinfo directory:
//
//	awk '$1=="Z"{print $2} $1=="L"{print $3}' tzdata.zi | sort | zip -9 -X -@ zoneinfo.zip
//
//go:embed zoneinfo.zip
var builtInZoneArchive string

var GetBuiltInZones = sync.OnceValue(func() fs.FS {
	archive, err := zip.NewReader(strings.NewReader(builtInZoneArchive), int64(len(builtInZoneArchive)))
	if err != nil {
		panic(err)
	}
	return archive
})

// builtInLocations caches *time.Location by name. The time zone database bounds its size.
var builtInLocations sync.Map

// LoadLocation returns a time zone under this release's rules. Unlike time.LoadLocation, it ignores the host's rules.
// For a store, use Calendar.GetLocation, which follows the catalog.
func LoadLocation(name string) (*time.Location, error) {
	if location, found := builtInLocations.Load(name); found {
		return location.(*time.Location), nil
	}
	location, err := ReadLocation(GetBuiltInZones(), name)
	if err == nil {
		builtInLocations.Store(name, location)
	}
	return location, err
}

func ReadLocation(database fs.FS, name string) (*time.Location, error) {
	data, err := fs.ReadFile(database, name)
	if err != nil {
		return nil, fmt.Errorf("%q is not an IANA time zone name, such as America/Chicago", name)
	}
	return time.LoadLocationFromTZData(name, data)
}

// TimeZone holds the rules of one zone, so that all nodes agree on them whatever their host or release.
type TimeZone struct {
	Name string `json:"name"`
	// Offsets ascends by From. The first entry has From 0, and consecutive entries have different Seconds.
	Offsets []ZoneOffset `json:"offsets"`
}

// ZoneOffset is the UTC offset from the Unix time From until the next entry's.
type ZoneOffset struct {
	From    int64 `json:"from"`
	Seconds int64 `json:"seconds"`
}

// ReplaceOffsets returns the zone with its own offsets before the Unix time start, and those of location from then on.
func (z TimeZone) ReplaceOffsets(start int64, location *time.Location) TimeZone {
	z.Offsets = slices.DeleteFunc(slices.Clone(z.Offsets), func(offset ZoneOffset) bool { return offset.From >= start })
	for start < int64(cell.MaxDay)*cell.SecondsPerDay+regularMarginSeconds {
		seconds, end := getOffset(location, start)
		if len(z.Offsets) == 0 || z.Offsets[len(z.Offsets)-1].Seconds != seconds {
			z.Offsets = append(z.Offsets, ZoneOffset{start, seconds})
		}
		start = end
	}
	return z
}

// BuildLocation validates the zone. Package time only accepts rules as TZif (RFC 8536), so it encodes them as that.
func (z TimeZone) BuildLocation() (*time.Location, error) {
	const maxTypeCount = 256
	if len(z.Offsets) == 0 || z.Offsets[0].From != 0 {
		return nil, fmt.Errorf("time zone %q has no offset from Unix time 0", z.Name)
	}
	var transitionTimes, typeIndexes, types []byte
	var typeSeconds []int64
	for index, offset := range z.Offsets {
		if !slices.Contains(typeSeconds, offset.Seconds) {
			typeSeconds = append(typeSeconds, offset.Seconds)
			types = append(binary.BigEndian.AppendUint32(types, uint32(offset.Seconds)), 0, 0)
		}
		isOrdered := index == 0 || offset.From > z.Offsets[index-1].From
		isInRange := -maxOffsetSeconds < offset.Seconds && offset.Seconds < maxOffsetSeconds
		if !isOrdered || !isInRange || len(typeSeconds) > maxTypeCount {
			return nil, fmt.Errorf("time zone %q has invalid offset %+v at index %d", z.Name, offset, index)
		}
		transitionTimes = binary.BigEndian.AppendUint64(transitionTimes, uint64(offset.From))
		typeIndexes = append(typeIndexes, byte(slices.Index(typeSeconds, offset.Seconds)))
	}
	encodeHeader := func(transitionCount, typeCount, abbreviationBytes int) []byte {
		header := append([]byte("TZif2"), make([]byte, 27)...)
		for _, count := range []int{transitionCount, typeCount, abbreviationBytes} {
			header = binary.BigEndian.AppendUint32(header, uint32(count))
		}
		return header
	}
	headers := append(encodeHeader(0, 0, 0), encodeHeader(len(z.Offsets), len(typeSeconds), 1)...)
	return time.LoadLocationFromTZData(z.Name, slices.Concat(headers, transitionTimes, typeIndexes, types, []byte{0}))
}
