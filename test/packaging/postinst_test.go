//go:build linux

package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// mockProgram stands for each program that the script calls. Like systemd 252, it refuses to restart a masked unit.
const mockProgram = `#!/bin/sh
case "$*" in
  show*storesum-gateway) echo masked ;;
  show*) echo loaded ;;
  try-restart*storesum-gateway*) exit 1 ;;
  try-restart*) echo "$@" ;;
esac
`

func TestUpgradeRestartsTheOtherUnitsBesideAMaskedOne(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "mock"), []byte(mockProgram), 0o600))
	var aliases string
	for _, name := range []string{"systemctl", "deb-systemd-invoke", "systemd-sysusers", "systemd-tmpfiles"} {
		aliases += "alias " + name + "='/bin/sh mock'\n"
	}
	script, err := os.ReadFile("../../deploy/debian/postinst")
	requireNoError(t, err)
	command := exec.CommandContext(t.Context(), "/bin/sh", "-s", "configure")
	command.Dir, command.Env = directory, []string{"PATH=" + directory}
	command.Stdin = strings.NewReader(aliases + strings.ReplaceAll(string(script), "/run/systemd/system", "."))
	output, err := command.CombinedOutput()
	const expected = "try-restart storesum-aggregator\ntry-restart storesum-paired-gateway\ntry-restart storesum-relay\n"
	if err != nil || string(output) != expected {
		t.Fatalf("postinst wrote %q, error %v; expected %q", output, err, expected)
	}
}
