package gateway

// Close saves the acked version and the pending marks, and closes the files. Later calls of other methods fail.
func (g *Gateway) Close() error {
	g.stateMutex.Lock()
	defer g.stateMutex.Unlock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	defer g.markStopped()
	// The next start's downtime begins at the saved time, so only a commit, which saves the marks too, may advance it.
	// After a failure, which is logged, that start asks the aggregators for the acked version.
	_, _ = g.updateLocked(func(e *engine) error {
		e.markDowntimes()
		if !e.needsCheckpoint && g.ackedVersion != e.savedAckedVersion {
			e.appendProgress()
		}
		return nil
	}, nil)
	e := g.engine
	g.engine, g.isClosed = nil, true
	if e == nil {
		return nil
	}
	return e.close()
}
