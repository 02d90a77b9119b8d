//go:build linux

package packaging

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

const unitDirectory = "/lib/systemd/system"

// runDpkg runs the maintainer scripts too. The root directory has no other package, so it ignores the dependencies.
func (h *host) runDpkg(arguments ...string) {
	runProgram(h.t, "dpkg", append([]string{
		"--root", h.root, "--log", h.getPath("dpkg.log"), "--force-script-chrootless", "--force-depends",
	}, arguments...)...)
}

// installPackage also copies the store's bundle, as the manual does for a store with no link.
func (h *host) installPackage(packagePath, bundleDirectory string) {
	h.createDirectory("/var/lib/dpkg", 0, 0o755)
	h.createDirectory("/etc", 0, 0o755)
	h.runDpkg("--install", packagePath)
	_, account, _ := strings.Cut(readFile(h.t, h.getPath("/etc/passwd")), "storesum:x:")
	_, err := fmt.Sscanf(account, "%d:%d", &h.uid, &h.gid)
	requireNoError(h.t, err)
	paths, err := filepath.Glob(filepath.Join(bundleDirectory, "*"))
	requireNoError(h.t, err)
	runProgram(h.t, "install", append([]string{
		"-m", "600", "-o", fmt.Sprint(h.uid), "-t", h.getPath("/etc/storesum/bundle"),
	}, paths...)...)
}

// readSettings returns the KEY=VALUE lines of a unit or an environment file.
func (h *host) readSettings(path string) map[string]string {
	settings := map[string]string{}
	for line := range strings.Lines(strings.ReplaceAll(readFile(h.t, h.getPath(path)), "\\\n", " ")) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		settings[key] = value
	}
	return settings
}

// startUnit creates the directories of a unit and runs its command, in place of systemd.
func (h *host) startUnit(name string) {
	unit := h.readSettings(filepath.Join(unitDirectory, name+".service"))
	for key, parent := range map[string]string{"StateDirectory": "/var/lib", "RuntimeDirectory": "/run"} {
		if unit[key] != "" {
			h.createDirectory(filepath.Join(parent, unit[key]), h.uid, 0o700)
		}
	}
	var environment map[string]string
	if unit["EnvironmentFile"] != "" {
		environment = h.readSettings(unit["EnvironmentFile"])
	}
	if unit["User"] != "storesum" {
		h.t.Errorf("%s has the user %q, expected storesum", name, unit["User"])
	}
	h.startService(strings.Fields(os.Expand(unit["ExecStart"], func(key string) string { return environment[key] })))
}

func (h *host) verifyUnits() {
	paths, err := filepath.Glob(h.getPath(unitDirectory + "/*.service"))
	requireNoError(h.t, err)
	h.writeFile(unitDirectory+"/sysinit.target", "[Unit]\n") // Every service requires it.
	output := runProgram(h.t, "systemd-analyze", append([]string{"verify", "--root", h.root}, paths...)...)
	if output != "" || len(paths) != 4 {
		h.t.Errorf("systemd-analyze verify of %q printed %q, expected 4 units and no warning", paths, output)
	}
}
