//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
)

// configureChild leaves the child in the parent's process group, so that a terminal's signals reach it too.
func configureChild(_ *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("CPU affinity requires Linux")
	}
	return nil
}

// isStopped assumes that SIGSTOP has taken effect, since waitid is not portable.
func isStopped(int) bool { return true }
