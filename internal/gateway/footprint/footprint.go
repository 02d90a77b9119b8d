// Package footprint keeps a gateway process small at a store's real load, without slowing bulk uploads. It changes
// process-wide runtime settings. See journal/decisions/gateway-throughput-and-memory.md.
package footprint

import (
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// maxProcessors bounds GOMAXPROCS. Each processor costs memory, and only parsing runs in parallel.
	maxProcessors = 4
	// A tight garbage collector saves about 14 MB at a store's load, and doubles the CPU time of a bulk upload.
	quietGCPercent, bulkGCPercent = 20, 200
	// bulkRequestBytes is the body size from which a request is a bulk upload.
	bulkRequestBytes = 64 << 10
	trimDelay        = 2 * time.Second
)

// GCTuner switches the garbage collector between the two modes. It leaves GOGC alone if that is set.
type GCTuner struct {
	mutex  sync.Mutex
	isBulk bool
	timer  *time.Timer
}

// LimitRuntime must precede the first garbage collection, which starts a permanent thread for each processor.
func LimitRuntime() {
	runtime.MemProfileRate = 0 // A gateway serves no heap profile, and its tables are never freed.
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessors {
		runtime.GOMAXPROCS(maxProcessors)
	}
}

// Start applies the quiet settings and returns the memory that startup used.
func Start() *GCTuner {
	tuner := &GCTuner{}
	tuner.trim()
	tuner.timer = time.AfterFunc(trimDelay, tuner.trim)
	return tuner
}

func setGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// ScheduleTrim returns unused memory to the system once no further call has come for two seconds. It does not block.
func (t *GCTuner) ScheduleTrim() { t.timer.Reset(trimDelay) }

func (t *GCTuner) trim() {
	t.mutex.Lock()
	t.isBulk = false
	setGCPercent(quietGCPercent)
	t.mutex.Unlock()
	debug.FreeOSMemory()
}

// WrapHandler returns next with the bulk mode on from a large request until the next trim.
func (t *GCTuner) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength >= bulkRequestBytes || request.ContentLength < 0 {
			t.mutex.Lock()
			t.ScheduleTrim()
			if !t.isBulk {
				t.isBulk = true
				setGCPercent(bulkGCPercent)
			}
			t.mutex.Unlock()
			defer t.ScheduleTrim()
		}
		next.ServeHTTP(writer, request)
	})
}
