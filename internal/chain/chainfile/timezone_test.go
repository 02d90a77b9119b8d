package chainfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
)

func TestCatalogRulesEqualTheDatabase(t *testing.T) {
	err := fs.WalkDir(calendar.GetBuiltInZones(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		original, err := calendar.LoadLocation(name)
		if err != nil {
			return err
		}
		location, err := calendar.TimeZone{Name: name}.ReplaceOffsets(0, original).BuildLocation()
		for instant := time.Unix(0, 0); err == nil && instant.Year() < 2149; instant = instant.AddDate(0, 0, 101) {
			_, expected := instant.In(original).Zone()
			if _, offset := instant.In(location).Zone(); offset != expected {
				t.Fatalf("%s at %v has offset %d, expected %d", name, instant, offset, expected)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestVancouverKeepsSummerTimeFrom2026(t *testing.T) {
	calendar := mustCompile(t, editExample("America/Chicago", "America/Vancouver"), nil).Stores[0].Calendar
	if day, slot := calendar.GetSlot(
		time.Date(2027, 1, 7, 7, 30, 0, 0, time.UTC),
	); day != *parseOptionalDay("2027-01-07") {
		t.Errorf("00:30 at UTC-7 is in %s slot %d, expected 2027-01-07", day, slot)
	}
}

func TestNewRulesReachGatewaysAndLeavePastDaysUnchanged(t *testing.T) {
	text := editExample("America/Chicago", "Japan", "Asia/Kolkata", "Japan")
	directory := t.TempDir()
	rules, _ := fs.ReadFile(calendar.GetBuiltInZones(), "Australia/Brisbane")
	if err := os.WriteFile(filepath.Join(directory, "Japan"), rules, 0o644); err != nil {
		t.Fatal(err)
	}
	updatedText := text + "time_zone_database: " + directory
	updated := mustCompile(t, updatedText, mustCompile(t, text, nil))
	if again := mustCompile(t, updatedText, updated); updated.Revision != 2 || !again.Equal(updated) {
		t.Errorf("revisions are %d and %d, expected 2 and 2", updated.Revision, again.Revision)
	}
	encoded, _ := chain.EncodeCatalog(updated.ForStore(1))
	received, err := chain.DecodeCatalog(encoded)
	if err != nil {
		t.Fatal(err)
	}
	for day, expectedHour := range map[string]int{"2026-06-01": 15, "2027-01-08": 15, "2027-01-09": 14} {
		if start, _ := received.Stores[0].Calendar.GetDayBounds(*parseOptionalDay(day)); start.Hour() != expectedHour {
			t.Errorf("%s starts at %v, expected hour %d", day, start, expectedHour)
		}
	}
}
