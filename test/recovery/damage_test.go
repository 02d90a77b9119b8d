package recovery

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	. "github.com/storesum/storesum/test/store/storetest"
)

// damageRandomFile removes, truncates or corrupts one of the files whose names have prefix. It returns "" if there is
// none.
func damageRandomFile(files map[string][]byte, prefix string, random *rand.Rand) (description string) {
	countUsedBytes := func(name string) int { return len(bytes.TrimRight(files[name], "\x00")) }
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool {
		return !strings.HasPrefix(name, prefix) || countUsedBytes(name) == 0
	})
	if len(names) == 0 {
		return ""
	}
	name := PickOne(random, names[len(names)-1], PickOne(random, names...))
	offset, damage := random.IntN(countUsedBytes(name)), PickOne(random, "remove", "truncate", "corrupt", "corrupt")
	description = fmt.Sprintf("%s %s, file %d of %d, offset %d of %d", damage, name, slices.Index(names, name)+1,
		len(names), offset, countUsedBytes(name))
	switch damage {
	case "remove":
		delete(files, name)
	case "truncate":
		files[name] = files[name][:offset]
	default:
		files[name][offset] ^= 1
	}
	return description
}
