package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

// delayFirstCollection moves the first garbage collection from a heap of 4 MB to one of 16 MB. Starting the collector
// is a quarter of the run time of a short command (journal/decisions/startup.md).
func delayFirstCollection() {
	const initialGCPercent = 400
	if os.Getenv("GOGC") != "" {
		return
	}
	restorePercent := func(percent int) { debug.SetGCPercent(percent) }
	runtime.AddCleanup(new(*byte), restorePercent, debug.SetGCPercent(initialGCPercent))
}
