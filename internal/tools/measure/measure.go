// Package measure holds the statistics and the readings of processes and disks that the benchmarks share.
package measure

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Percentiles summarizes a sample by nearest rank, so under 100 values P99 is the maximum.
type Percentiles struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Summarize returns the percentiles of values in the unit of convert. They are zero if there are no values.
func Summarize[Value ~int64 | ~uint64](values []Value, convert func(Value) float64) Percentiles {
	if len(values) == 0 {
		return Percentiles{}
	}
	sorted := slices.Sorted(slices.Values(values))
	getPercentile := func(percent int) float64 { return convert(sorted[(len(sorted)*percent+99)/100-1]) }
	return Percentiles{len(sorted), getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100)}
}

// ToMilliseconds rounds to 2 decimals.
func ToMilliseconds(duration time.Duration) float64 { return math.Round(duration.Seconds()*1e5) / 100 }

// ToMegabytes rounds to 1 decimal of 10^6 bytes.
func ToMegabytes(byteCount uint64) float64 { return math.Round(float64(byteCount)/1e5) / 10 }

// ReadProcess returns the status of a running process, with its memory in bytes. It needs Linux's /proc.
func ReadProcess(pid int) (procfs.ProcStatus, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStatus{}, err
	}
	return process.NewStatus()
}

// SumFileSizes returns the total size in bytes of the files under directory. It skips files that vanish meanwhile.
func SumFileSizes(directory string) (byteCount int64, err error) {
	err = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && entry.Type().IsRegular() {
			info, err = entry.Info()
			if err == nil {
				byteCount += info.Size()
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return byteCount, err
}
