package storetest

import (
	"cmp"
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
)

const (
	OneDay     = 24 * time.Hour
	WindowDays = 4
	Window     = WindowDays * OneDay
)

// StartTime is the start of day 0. All other times are durations since it, and all days are offsets from it.
var StartTime = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

func GetDay(sinceStart time.Duration) int { return int(sinceStart / OneDay) }

func ToOffset[T ~int32](day T) int { return int(day) - int(cell.GetDay(StartTime)) }

func ToDate(offset int) cell.Day { return cell.GetDay(StartTime) + cell.Day(offset) }

func FormatTime(sinceStart time.Duration) string {
	return fmt.Sprintf("day %d %s", GetDay(sinceStart), StartTime.Add(sinceStart).Format(time.TimeOnly))
}

// DaySet has bit i set for day i.
type DaySet uint64

const MaxDay = 62

func NewDaySet(first, last int) DaySet {
	first, last = max(first, 0), min(last, MaxDay)
	if first > last {
		return 0
	}
	return 1<<(last+1) - 1<<first
}

func (s DaySet) Contains(day int) bool { return s&NewDaySet(day, day) != 0 }

func (s DaySet) ListDays() (days []int) {
	for day := 0; s>>day != 0; day++ {
		if s.Contains(day) {
			days = append(days, day)
		}
	}
	return days
}

func (s DaySet) String() string { return fmt.Sprint(s.ListDays()) }

// Transaction is what a till has recorded.
type Transaction struct {
	// Key is unique. It is also the id that the till sends, unless ReusedID is set.
	Key      string
	ReusedID string `json:",omitempty"`
	Type     pos.Type
	Time     time.Duration
	Shopper  string     `json:",omitempty"`
	Lines    []pos.Item `json:",omitempty"`
	// OriginalKey names the original of a return or void, and OriginalID is the id that the till has sent for it.
	OriginalKey, OriginalID string `json:",omitempty"`
	// ReceiptKey names the first part of the exchange of which this is the second.
	ReceiptKey string `json:",omitempty"`
	// IsMalformed makes the first upload invalid. The operator sends the correction.
	IsMalformed bool `json:",omitempty"`
}

func (t *Transaction) GetID() string { return cmp.Or(t.ReusedID, t.Key) }

func (t *Transaction) String() string {
	text := fmt.Sprintf("%s %s, %s", t.Type, t.Key, FormatTime(t.Time))
	for _, field := range [][2]string{{"id", t.ReusedID}, {"original", t.OriginalKey}, {"shopper", t.Shopper}} {
		if field[1] != "" {
			text += fmt.Sprintf(", %s %s", field[0], field[1])
		}
	}
	for _, line := range t.Lines {
		text += fmt.Sprintf(", %s %v", line.Category, SumLines(line))
	}
	if t.IsMalformed {
		text += ", malformed"
	}
	return text
}
