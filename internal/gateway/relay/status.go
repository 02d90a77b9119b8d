package relay

import (
	"time"

	"github.com/storesum/storesum/client"
)

// GetRemoteStatus is GetStatus for a caller that may be outside the store. An unfinished watched receipt stops the
// claims, and so would show when it was made. DeliveredThrough therefore covers only the finished ones.
func (r *Relay) GetRemoteStatus() client.RelayStatus {
	status := r.GetStatus()
	status.DeliveredThrough = r.sender.GetDrainedAt().Truncate(time.Minute)
	return status
}
