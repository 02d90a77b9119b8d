package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// TestAssemblerYieldsOnlyWholeMessages mixes overlapping and misplaced fragments of two messages.
func TestAssemblerYieldsOnlyWholeMessages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	messages := []*Outgoing{
		{id: 1, prefix: []byte("the first message")}, {id: 2, prefix: []byte("THE OTHER "), suffix: []byte("MESSAGE")},
	}
	var assembler Assembler
	completedCount := 0
	for range 10_000 {
		message := messages[random.IntN(len(messages))]
		offset := message.GetResumeOffset(assembler.GetProgress())
		if random.IntN(3) == 0 {
			offset = random.IntN(message.GetSize() + 1)
		}
		content := assembler.AddFragment(message.GetFragment(offset, random.IntN(12)))
		if content == nil {
			continue
		}
		completedCount++
		if expected := slices.Concat(message.prefix, message.suffix); !bytes.Equal(content, expected) {
			t.Fatalf("assembled %q, expected %q", content, expected)
		}
	}
	if completedCount < 100 {
		t.Errorf("completed %d messages, expected at least 100", completedCount)
	}
}
