package lane

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	// maxConfirmedBytes is the size at which CountEncodable ends a batch, so that a request's header stays small.
	maxConfirmedBytes = 12 << 10
	// maxConfirmationCount bounds the memory of one parameter confirmed.
	maxConfirmationCount = 1 << 16
	// MaxWindowDays bounds Confirmation.WindowDays.
	MaxWindowDays = 1<<16 - 1
	// maxConfirmationTime is the end of the year 9999.
	maxConfirmationTime = 253402300799
	// estimateWindow is the WINDOW of a run with IsEstimate.
	estimateWindow = "e"
)

// Confirmation has the conditions under which a lane confirmed a line. Every copy and every replay of the line has the
// same, so that each gateway can give it the same verdict. A zero field is unknown.
type Confirmation struct {
	// Time is in Unix seconds by the gateway's clock, rounded down.
	Time int64
	// WindowDays is the store's correction_window_days.
	WindowDays int
	// Origin is the lane that confirmed the line. In a Header it is empty if that is the sender.
	Origin string
	// IsEstimate is set if Time is only the line's arrival by an unchecked clock. WindowDays is then 0.
	IsEstimate bool
}

// appendRuns appends a run SECONDS_COUNT_WINDOW_ORIGIN for each sequence of equal confirmations, until output has
// maxBytes. SECONDS is the difference from the previous run's time. No character needs an escape in a URL.
func appendRuns(output []byte, confirmations []Confirmation, maxBytes int) (encoded []byte, encodedCount int) {
	for previousTime := int64(0); encodedCount < len(confirmations) && len(output) < maxBytes; {
		first, count := confirmations[encodedCount], 1
		for encodedCount+count < len(confirmations) && confirmations[encodedCount+count] == first {
			count++
		}
		if encodedCount > 0 {
			output = append(output, '~')
		}
		window := strconv.Itoa(first.WindowDays)
		if first.IsEstimate {
			window = estimateWindow
		}
		output = fmt.Appendf(output, "%d_%d_%s_%s", first.Time-previousTime, count, window, first.Origin)
		previousTime, encodedCount = first.Time, encodedCount+count
	}
	return output, encodedCount
}

// CountEncodable returns how many of confirmations, from the first on, fit in one Header. It splits no run.
func CountEncodable(confirmations []Confirmation) int {
	_, count := appendRuns(nil, confirmations, maxConfirmedBytes)
	return count
}

func parseConfirmations(list string) (confirmations []Confirmation, err error) {
	previousTime := int64(0)
	for text := range strings.SplitSeq(list, "~") {
		run, count, isValid := parseRun(text, previousTime)
		if !isValid || len(confirmations)+count > maxConfirmationCount {
			return nil, fmt.Errorf("confirmed has %.80q; expected runs SECONDS_COUNT_WINDOW_ORIGIN for up to %d lines",
				text, maxConfirmationCount)
		}
		confirmations, previousTime = append(confirmations, slices.Repeat([]Confirmation{run}, count)...), run.Time
	}
	return confirmations, nil
}

func parseRun(text string, previousTime int64) (run Confirmation, count int, isValid bool) {
	const fieldCount = 4
	fields := strings.SplitN(text, "_", fieldCount)
	if len(fields) != fieldCount {
		return run, 0, false
	}
	difference, timeError := strconv.ParseInt(fields[0], 10, 40)
	lineCount, countError := strconv.ParseUint(fields[1], 10, 20)
	windowDays, windowError := strconv.ParseUint(fields[2], 10, 16)
	run = Confirmation{previousTime + difference, int(windowDays), fields[3], fields[2] == estimateWindow}
	isWindowValid := windowError == nil || run.IsEstimate
	return run, int(lineCount), timeError == nil && countError == nil && isWindowValid && lineCount > 0 &&
		0 <= run.Time && run.Time <= maxConfirmationTime && (run.Origin == "" || CheckID(run.Origin) == nil)
}
