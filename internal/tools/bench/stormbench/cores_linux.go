package stormbench

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// minGeneratorCores is the number of cores that the load generator must have to itself for pinning to apply.
const minGeneratorCores = 2

// getInitialAffinity returns the CPUs that the process had before any ReserveCores call.
var getInitialAffinity = sync.OnceValues(func() (set unix.CPUSet, err error) {
	err = unix.SchedGetaffinity(os.Getpid(), &set)
	return set, err
})

// ReserveCores returns coreCount CPUs from firstCore, and restricts this process and its later children to its other
// CPUs. It returns nil, and changes nothing, if the process may not use those CPUs or fewer than minGeneratorCores
// would remain.
func ReserveCores(firstCore, coreCount int) (reserved []int, err error) {
	others, err := getInitialAffinity()
	if err != nil || coreCount == 0 || others.Count() < coreCount+minGeneratorCores {
		return nil, err
	}
	for core := firstCore; core < firstCore+coreCount; core++ {
		if !others.IsSet(core) {
			return nil, nil
		}
		others.Clear(core)
		reserved = append(reserved, core)
	}
	return reserved, setAffinity(&others)
}

// releaseCores undoes ReserveCores for this process.
func releaseCores() error {
	all, err := getInitialAffinity()
	if err != nil {
		return err
	}
	defer runtime.SetDefaultGOMAXPROCS()
	return setAffinity(&all)
}

func setAffinity(cores *unix.CPUSet) error {
	// A new thread inherits its creator's affinity. The second pass covers threads created during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.SchedSetaffinity(threadID, cores)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
