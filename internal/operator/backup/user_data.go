package backup

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/wire"
)

// fetchUserEntries returns the join of entries and the aggregators' store lists and sign-outs. The table needs another
// quorum than the shards, so its absence is no reason to omit the cells: the result then has each reachable replica.
func (f *fetcher) fetchUserEntries(ctx context.Context, entries userdata.Entries) (userdata.Entries, error) {
	isCurrent := false
	err := f.fetchWithRetries(ctx, "store lists and sign-outs", 2, func(int) error {
		var failures []error
		for id := range f.nodes {
			requestContext, cancel := context.WithTimeout(ctx, controlTimeout)
			request := &wire.BackupRequest{ChainRevision: f.catalog.Revision, ReadsUserData: true}
			response, err := f.copier.callReplica(requestContext, id, request)
			cancel()
			entries = userdata.Merge(entries, response.GetUserData().GetEntries()).Entries
			isCurrent = response.GetUserData().GetHasCaughtUp()
			if isCurrent {
				return nil
			}
			failures = append(failures, err)
		}
		if slices.Contains(failures, nil) {
			return nil
		}
		return errors.Join(failures...)
	})
	if err == nil && !isCurrent {
		f.options.Logger.Warn("the backup may lack the newest store lists and sign-outs, " +
			"because no majority of the aggregators is up, upgraded and caught up")
	}
	return entries, err
}

func (b *Backup) readUserData() error {
	if b.UserDataHash == 0 {
		return nil
	}
	content, err := b.readFile(userDataName, b.UserDataHash)
	if err != nil {
		return err
	}
	var userData wire.UserData
	err = proto.Unmarshal(content, &userData)
	b.userEntries = userData.Entries
	return err
}

func (b *Backup) writeUserData() error {
	content, err := proto.Marshal(&wire.UserData{Entries: b.userEntries})
	if err == nil {
		b.UserDataHash, err = b.writeFile(userDataName, content)
	}
	return err
}
