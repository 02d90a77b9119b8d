package crdt

import (
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// MaxSummaryRanges bounds Summary.Withholding, Gaps and Caveats. A gateway with more coalesces them.
const MaxSummaryRanges = 1024

// CheckShape validates everything in delta other than the encoded cells. Errors wrap ErrInvalid.
func CheckShape(delta *wire.Delta) error {
	summary := delta.GetSummary()
	if summary.GetEpoch() == 0 || summary.Epoch > MaxEpoch || summary.Version/VersionsPerEpoch > summary.Epoch {
		return fmt.Errorf("%w: head %+v is out of range", ErrInvalid, GetHead(summary))
	}
	if max(len(summary.Withholding), len(summary.Gaps), len(summary.Caveats)) > MaxSummaryRanges {
		return fmt.Errorf("%w: summary has more than %d ranges", ErrInvalid, MaxSummaryRanges)
	}
	maxTime := (cell.MaxDay + 2).Time().Unix()
	if slices.ContainsFunc(summary.Withholding, isInvalidRange) || slices.ContainsFunc(summary.Gaps, isInvalidRange) ||
		slices.ContainsFunc(summary.Caveats, isInvalidRange) || summary.ReleasedThrough > maxTime {
		return fmt.Errorf("%w: summary has a date or time outside %s to %s", ErrInvalid, cell.Day(0), cell.MaxDay)
	}
	previous := int32(-1)
	for _, block := range delta.Blocks {
		isInconsistent := block.Version > summary.Version || block.Expired && !block.Replace
		if block.Day <= previous || cell.Day(block.Day) > cell.MaxDay || isInconsistent {
			return fmt.Errorf("%w: block for day %d is out of order or inconsistent", ErrInvalid, block.Day)
		}
		previous = block.Day
	}
	return nil
}

// WireRange is a message that holds a range of days: a *wire.DayRange, a *wire.Gap or a *wire.Conflict.
type WireRange interface {
	GetFirst() int32
	GetLast() int32
}

// ToDayRange returns the days of message.
func ToDayRange(message WireRange) cell.DayRange {
	return cell.DayRange{First: cell.Day(message.GetFirst()), Last: cell.Day(message.GetLast())}
}

func isInvalidRange[Range WireRange](message Range) bool {
	days := ToDayRange(message)
	return days.First < 0 || days.First > days.Last || days.Last > cell.MaxDay
}

// EncodeBlocks returns one patch block for each day of cells, which must be strictly ascending by cell.Compare.
func EncodeBlocks(cells []cell.Cell, version uint64) []*wire.Block {
	var blocks []*wire.Block
	for len(cells) > 0 {
		count := 1
		for count < len(cells) && cells[count].Day == cells[0].Day {
			count++
		}
		rows := cell.AppendRows(nil, cells[:count])
		blocks = append(blocks, &wire.Block{Day: int32(cells[0].Day), Version: version, Cells: rows})
		cells = cells[count:]
	}
	return blocks
}

// DayInfo describes one day of a store's state. An emptied day keeps its Version and has Digest 0.
type DayInfo struct {
	Day     cell.Day
	Version uint64
	Digest  uint64
}

// BuildManifest returns the manifest of days, which must be ascending.
func BuildManifest(days []DayInfo) *wire.Manifest {
	manifest := &wire.Manifest{}
	for _, info := range days {
		if info.Digest != 0 {
			manifest.Days = append(manifest.Days, int32(info.Day))
			manifest.Digests = append(manifest.Digests, info.Digest)
		}
	}
	return manifest
}

// SelectDays returns the days, ascending, that a sender must send whole. Without a manifest, those are the days changed
// after fromVersion. With one, they are the days whose digests differ; a day that only the receiver has comes back
// with Digest 0 and currentVersion, and is sent empty.
func SelectDays(days []DayInfo, currentVersion, fromVersion uint64, manifest *wire.Manifest) []DayInfo {
	remote := make(map[cell.Day]uint64, len(manifest.GetDays()))
	for index := range min(len(manifest.GetDays()), len(manifest.GetDigests())) {
		remote[cell.Day(manifest.Days[index])] = manifest.Digests[index]
	}
	var selected []DayInfo
	for _, info := range days {
		isSelected := info.Version > fromVersion
		if manifest != nil {
			// An emptied day is always sent, so that the receiver can pass the retraction on.
			isSelected = info.Digest == 0 || remote[info.Day] != info.Digest
		}
		if isSelected {
			// A day that survived damage can be numbered above the state that repaired the store.
			info.Version = min(info.Version, currentVersion)
			selected = append(selected, info)
		}
		delete(remote, info.Day)
	}
	for day := range remote {
		selected = append(selected, DayInfo{Day: day, Version: currentVersion})
	}
	slices.SortFunc(selected, func(a, b DayInfo) int { return int(a.Day - b.Day) })
	return selected
}
