package relay

import (
	"reflect"
	"testing"

	"github.com/storesum/storesum/internal/outbox"
)

func FuzzDecodePush(fuzz *testing.F) {
	request := push{Lane: "a", Incarnation: 7, Entries: []outbox.Entry{
		{Writer: 7, Counter: 1, Time: 1_800_000_000, Ciphertext: []byte("first")},
		{Writer: 9, Counter: 300, Time: -1, Ciphertext: []byte("second")},
	}}
	body, _ := request.encodeBody()
	if decoded, err := decodePush(body); err != nil || !reflect.DeepEqual(decoded, request) {
		fuzz.Fatalf("decodePush returned %+v and %v, expected %+v", decoded, err, request)
	}
	if _, err := decodePush(body[:len(body)-1]); err == nil {
		fuzz.Fatal("decodePush accepted a truncated body")
	}
	fuzz.Add(body)
	fuzz.Fuzz(func(t *testing.T, body []byte) {
		first, err := decodePush(body)
		if err != nil {
			return
		}
		body, _ = first.encodeBody()
		if second, err := decodePush(body); err != nil || !reflect.DeepEqual(first.Entries, second.Entries) {
			t.Fatalf("a round trip returned %+v and %v, expected %+v", second.Entries, err, first.Entries)
		}
	})
}
