package watch

import "io/fs"

// getChangeTime returns the ctime of info in Unix nanoseconds.
func getChangeTime(info fs.FileInfo) int64 { return getSystemStatus(info).Ctimespec.Nano() }
