package relay

import (
	"time"

	"github.com/storesum/storesum/client"
)

// GetRemoteStatus is GetStatus for a caller outside the store. An unfinished watched receipt stops the claims, and so
// would show when it was made. DeliveredThrough therefore covers only the lines that the outbox has.
func (r *Relay) GetRemoteStatus() client.RelayStatus {
	status := r.GetStatus()
	status.DeliveredThrough = r.sender.GetDrainedAt().Truncate(time.Minute)
	return status
}
