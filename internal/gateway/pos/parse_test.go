package pos

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/storesum/storesum/internal/gateway/basket"
)

const (
	testShopper = "99112233"
	testSale    = `{"id":"a","type":"sale","time":"2027-01-07T14:05:09-06:00","shopper":"99112233",` +
		`"lines":[{"category":"milk","units":2,"amount_cents":698},{"category":"tea","units":0,"amount_cents":-50}]}`
)

func hashLine(t *testing.T, line string) uint64 {
	t.Helper()
	transaction, err := Parse([]byte(line))
	if err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	mac := hmac.New(sha256.New, []byte("key"))
	mac.Write([]byte(transaction.ShopperID))
	transaction.Shopper = basket.Shopper(binary.LittleEndian.Uint64(mac.Sum(nil)))
	return transaction.HashContent()
}

func TestContentHashIsCanonical(t *testing.T) {
	const golden = 0x736cd0c58466362 // Stored in the log: a change turns every retry into a conflict.
	respelled := ` { "lines":[{"amount_cents":-50,"units":0,"category":"tea"},
		{"units":2,"category":"mil\u006b","amount_cents":698}],
		"lane":3, "original_id":null, "shopper":"99112233", "time":"2027-01-07 20:05:09.000z", "type":"sale", "id":"a"}`
	for _, line := range []string{testSale, respelled,
		strings.NewReplacer("698", "698.00", "-06:00", "-0600").Replace(testSale)} {
		if hash := hashLine(t, line); hash != golden {
			t.Errorf("hash of %s = %#x", line, hash)
		}
	}
	for previous, next := range map[string]string{"698": "699", `"units":2`: `"units":3`, "milk": "silk",
		":09-": ":09.5-", testShopper: "1"} {
		if hashLine(t, strings.Replace(testSale, previous, next, 1)) == golden {
			t.Errorf("replacing %s with %s keeps the hash", previous, next)
		}
	}
}

func TestInvalidLineNamesTheCauseAndNotTheShopper(t *testing.T) {
	for _, test := range []struct{ previous, next, expected string }{
		{`"id":"a",`, ``, `"id"`},
		{`"a"`, `"` + strings.Repeat("a", 129) + `"`, `"id"`},
		{`"sale"`, `"refund"`, `"type" is invalid`},
		{`"sale"`, `"void"`, `original_id`},
		{`"sale"`, `"return"`, `/lines/1 is negative`},
		{`-06:00`, ``, `UTC offset`},
		{`2027`, `9999`, `year`},
		{`"99112233"`, `99112233`, `/shopper must be a string`},
		{`"99112233"`, `"99112233`, `invalid JSON at byte`},
		{`698`, `6.98`, `/lines/0/amount_cents must be a 64-bit integer`},
		{`698`, `"698"`, `/lines/0/amount_cents must be`},
		{`698`, `99999999999999999999`, `/lines/0/amount_cents must be`},
		{`698`, `-9223372036854775808`, `outside`},
		{`"units":2,`, ``, `/lines/0 needs`},
		{`"units":2,`, `"units":2,"units":3,`, `repeated`},
		{`"lines"`, `"items"`, `"lines" has 0`},
		{`]}`, `]} {}`, `invalid JSON`},
		{`milk`, "\xff", `UTF-8`},
		{testSale, "[" + testSale + "]", `not an array`},
		{testSale, strings.Repeat(" ", MaxLineBytes) + testSale, `limit`},
		{`"id"`, `"x":` + strings.Repeat("[", 100_000), `invalid JSON`},
	} {
		_, err := Parse([]byte(strings.Replace(testSale, test.previous, test.next, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), testShopper) {
			t.Errorf("%.40s -> %.40s: error %v, expected one with %s", test.previous, test.next, err, test.expected)
		}
	}
}

func TestInvalidLineKeepsAnIDAndTimeThatFollowTheFault(t *testing.T) {
	transaction, err := Parse([]byte(`{"lines":[{"units":"2"}],"shopper":7,"id":"a","time":"2027-01-07T14:05:09Z"}`))
	if err == nil || transaction.ID != "a" || transaction.Time.Day() != 7 {
		t.Errorf("transaction %+v, error %v", transaction, err)
	}
}

func checkSyntaxAgainstLibrary(t *testing.T, line []byte) {
	transaction, err := Parse(line)
	isValid := jsontext.Value(line).IsValid(jsontext.AllowDuplicateNames(true))
	if err == nil && (transaction.ID == "" || transaction.Time.IsZero() || !isValid) {
		t.Fatalf("accepted %q as %+v", line, transaction)
	}
	if err != nil && isValid && strings.HasPrefix(err.Error(), "invalid JSON") {
		t.Fatalf("%q is valid JSON, but the error is %v", line, err)
	}
}

func TestSyntaxOfMutatedLinesAgreesWithLibrary(t *testing.T) {
	insertions := []string{"", " ", "\t", ",", ":", "{", "}", "[", "]", `"`, `\`, `\u00e9`, `\ud800`, "é", "\xff", "\x00",
		"null", "true", "0", "-", ".0", "e5", "1:1,", `"x":{"a":[1,2]},`}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		line := testSale
		for range 1 + random.IntN(2) {
			start := random.IntN(len(line) + 1)
			end := min(start+random.IntN(3), len(line))
			line = line[:start] + insertions[random.IntN(len(insertions))] + line[end:]
		}
		checkSyntaxAgainstLibrary(t, []byte(line))
	}
}

func FuzzParse(f *testing.F) {
	for _, number := range []string{"698", "-0", "- 1", "01", "1e2", "1.0", "999999999999999999", "9999999999999999999"} {
		f.Add([]byte(strings.Replace(testSale, "698", number, 1)))
	}
	f.Add([]byte(`{"id":"v","type":"void","original_id":"a","time":"2027-01-07T14:05:09Z"}`))
	f.Fuzz(checkSyntaxAgainstLibrary)
}

func BenchmarkParse(b *testing.B) {
	line := []byte(strings.Replace(testSale, `[`,
		`[`+strings.Repeat(`{"category":"frozen-pizza","units":1,"amount_cents":349},`, 7), 1))
	b.SetBytes(int64(len(line)))
	for b.Loop() {
		if _, err := Parse(line); err != nil {
			b.Fatal(err)
		}
	}
}
