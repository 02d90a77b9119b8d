package watch

// A short number in a name can be a till's, so it counts as a date or a time only if the file's receipts agree with it.

import (
	"regexp"
	"strings"
	"time"
)

// maxOpeningTime is how long before its first receipt a till can name a journal.
const maxOpeningTime = time.Hour

var (
	dateLayouts = []string{
		"20060102", "02012006", "01022006", "060102", "020106", "010206", "2006-01-02", "02-01-2006", "01-02-2006",
		"06-01-02", "02-01-06", "01-02-06", "2006-1-2", "2-1-2006", "1-2-2006", "2-1-06", "1-2-06",
	}
	separatorReplacer = strings.NewReplacer("_", "-", ".", "-", " ", "-")
	// clockPattern captures a separator, a time as HHMM, and the rest.
	clockPattern = regexp.MustCompile(`^([-T])(\d{4})(\D.*)?$`)
)

// differOnlyInDate reports whether laterName spells the date of the local time receiptTime, perhaps with a time shortly
// before it, and name has any date and time in their place.
func differOnlyInDate(name, laterName string, receiptTime time.Time) bool {
	name, laterName = separatorReplacer.Replace(name), separatorReplacer.Replace(laterName)
	for _, layout := range dateLayouts {
		prefix, suffix, isDated := strings.Cut(laterName, receiptTime.Format(layout))
		if clock := clockPattern.FindStringSubmatch(suffix); clock != nil &&
			receiptTime.Add(-maxOpeningTime).Format("1504") <= clock[2] && clock[2] <= receiptTime.Format("1504") {
			layout, suffix = layout+clock[1]+"1504", clock[3]
		}
		rest, hasPrefix := strings.CutPrefix(name, prefix)
		stamp, hasSuffix := strings.CutSuffix(rest, suffix)
		if _, err := time.Parse(layout, stamp); err == nil && isDated && hasPrefix && hasSuffix {
			return true
		}
	}
	return false
}
