package chainfile

import "testing"

func TestStoreIsListedAgainAfterAStartHourChange(t *testing.T) {
	const hourChange = "business_day_start_hour_changes: [{from: 2027-01-09, hour: 4}]"
	withoutStore := editExample("  - {id: S1, region: north, time_zone: America/Chicago}\n", "")
	removed := mustCompile(t, withoutStore+hourChange, mustCompile(t, exampleFile, nil))
	compileLater := func(text string) error {
		file, err := ParseFile([]byte(text))
		if err == nil {
			_, err = compileAt(file, removed, testNow.AddDate(0, 1, 0))
		}
		return err
	}
	if err := compileLater(exampleFile + hourChange); err != nil {
		t.Error(err)
	}
	expectError(t, compileLater(editExample("Chicago", "Denver")+hourChange), "days that have begun")
}
