package audit

import (
	"testing"
	"testing/fstest"
)

func FuzzReadUsers(f *testing.F) {
	f.Add([]byte("{\"subject\":\"par\n\n\x00\n{\"subject\":7}"), "mia")
	f.Fuzz(func(t *testing.T, damagedLines []byte, name string) {
		expected := User{Token: "user:" + string([]rune(name)), Subject: "subject-1"}
		record := &Record{Token: expected.Token, Subject: expected.Subject, Outcome: "ok"}
		content := append(damagedLines, NewLog(t.TempDir(), nil).encodeLines([]*Record{record}, 1)...)
		users := map[User]bool{}
		err := readUsers(t.Context(), fstest.MapFS{"log": {Data: content}}, "log", users)
		if err != nil || !users[expected] {
			t.Errorf("the users are %v with error %v, expected %v", users, err, expected)
		}
	})
}
