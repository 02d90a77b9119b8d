package changes

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/klauspost/compress/zlib"
)

func reserveAnyBytes(int) error { return nil }

func compressCursor(data []byte) string {
	var compressed bytes.Buffer
	compressor := zlib.NewWriter(&compressed)
	_, _ = compressor.Write(data) // A bytes.Buffer takes every write.
	_ = compressor.Close()
	return base64.RawURLEncoding.EncodeToString(compressed.Bytes())
}

// dropOpenHashes returns text as an aggregator of 0.5.0 writes it.
func dropOpenHashes(t *testing.T, text string) string {
	compressed, err := base64.RawURLEncoding.DecodeString(text)
	requireEqual(t, "the error of base64", err, nil)
	decompressor, err := zlib.NewReader(bytes.NewReader(compressed))
	requireEqual(t, "the error of the zlib header", err, nil)
	data, err := io.ReadAll(decompressor)
	requireEqual(t, "the error of zlib", err, nil)
	return compressCursor(data)
}

func TestCursorWithoutOpenHashesContinues(t *testing.T) {
	c := newFixture(t, 5).newConsumer()
	c.requireConvergence()
	whole := c.cursor
	c.cursor = dropOpenHashes(t, whole)
	c.requireChanges()
	requireEqual(t, "the length of the next cursor", len(c.cursor), len(whole))
}

func TestDamagedCursorIsRefused(t *testing.T) {
	c := newFixture(t, 3).newConsumer()
	c.readAllPages()
	damaged := []string{"x", "!" + c.cursor, c.cursor[:20] + c.cursor[24:], compressCursor(make([]byte, MaxCursorBytes+1))}
	damaged = append(damaged, c.cursor+"AAAA")
	for length := 1; length < len(c.cursor); length++ {
		if length != len(dropOpenHashes(t, c.cursor)) { // That prefix is the cursor of 0.5.0.
			damaged = append(damaged, c.cursor[:length])
		}
	}
	for _, text := range damaged {
		if _, err := decodeCursor(text, reserveAnyBytes); err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Errorf("cursor %.40q gives the error %v, expected a refusal", text, err)
		}
	}
}

// The input is the decompressed cursor, since the checksum would refuse nearly every mutation of the text.
func FuzzDecodeCursor(f *testing.F) {
	fixture := newFixture(f, 6)
	seed := fixture.newConsumer()
	seed.pageBytes = 100
	for range 4 {
		_, err := seed.readPage()
		fixture.requireNoError(err)
		decompressor, err := zlib.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(seed.cursor)))
		fixture.requireNoError(err)
		data, err := io.ReadAll(decompressor)
		fixture.requireNoError(errors.Join(err, decompressor.Close()))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := fixture.newConsumer()
		fixture.t, c.cursor = t, compressCursor(data)
		decoded, err := decodeCursor(c.cursor, reserveAnyBytes)
		if err != nil {
			return
		}
		again, err := decodeCursor(decoded.encode(), reserveAnyBytes)
		fixture.requireNoError(err)
		requireEqual(t, "the cursor after a round trip", again, decoded)
		// Any cursor that parses gives a page, whose own cursor parses, whether or not a shard is reachable.
		decoded.chainID = fixture.catalog.ChainID
		c.cursor, c.pageBytes = decoded.encode(), 100
		for _, fixture.isPeerUnresponsive = range []bool{true, false, true, false} {
			_, err := c.readPage()
			fixture.requireNoError(err)
		}
	})
}
