package register

import (
	"slices"
	"testing"
	"time"
)

func TestFirstRecordOfAnEditKeepsTheExclusions(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.nodes[2].stop()
		time.Sleep(4 * time.Second)
		f.commitEdit(renameStore("renamed"))
		// A crash can leave a member with the value alone, without any later record.
		if actual := f.getRegister(1).GetStatus().ListExcluded(); !slices.Equal(actual, []string{"a2"}) {
			t.Fatalf("the value excludes %v, expected a2", actual)
		}
		f.restartNode(0)
		f.restartNode(1)
		time.Sleep(time.Second)
		f.commitEdit(renameStore("renamed again"))
	})
}
