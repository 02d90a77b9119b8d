package storage

// Each replica expires a day at one of its own checkpoints, and expiry changes no version or digest. A replica that
// has had no checkpoint under a retention that is raised again would thus keep hours that the others lack. So the
// replicas of a shard exchange their expired store-days, and each expires the union. See package expiry.

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// StoreDays has a set of store codes for each day.
type StoreDays map[cell.Day]model.StoreSet

// getLastExpirableDay returns the last day that any retention of catalog can have expired, by this machine's clock.
func (db *DB) getLastExpirableDay(catalog *chain.Catalog) cell.Day {
	return cell.GetDay(db.getTime()) - cell.Day(catalog.GetLowestRetentionDays())
}

func (d *shardDay) isFullyExpired() bool {
	return len(d.layers) == 0 && len(d.segments) == 1 && d.segments[0].IsFullyExpired
}

// ListExpirableDays returns the days that may have hours here, although another replica can have expired them.
func (s *ShardSnapshot) ListExpirableDays() (days []cell.Day) {
	db := s.shard.db
	db.mutex.Lock()
	catalog := db.catalog
	db.mutex.Unlock()
	// The merge policy keeps the last two of these days, so a chain with one retention and right clocks has none.
	for _, d := range s.listDays(0, max(-1, db.getLastExpirableDay(catalog)-2)) {
		if !d.isFullyExpired() {
			days = append(days, d.day)
		}
	}
	return days
}

// ListExpiredStores returns the stores whose hours of each of days have expired.
func (s *ShardSnapshot) ListExpiredStores(days []cell.Day) (StoreDays, error) {
	expired := StoreDays{}
	for _, day := range days {
		if _, found := s.FindExpiredDay(day, day); !found {
			continue
		}
		stores, err := s.selectStores(day, true)
		if err != nil {
			return nil, err
		}
		expired[day] = stores
	}
	return expired, nil
}

// selectStores returns the stores that have a part of day, which has expired or not.
func (s *ShardSnapshot) selectStores(day cell.Day, isExpired bool) (stores model.StoreSet, err error) {
	err = s.readDays(day, day, func(d *shardDay) (err error) {
		var parts []blockReference
		for storeIndex, code := range s.storeCodes {
			parts, err = d.appendPartsFor(parts[:0], storeIndex, entryAccess, nil)
			if err != nil {
				return err
			}
			if len(parts) > 0 && describeParts(parts).isExpired == isExpired {
				stores.Add(code)
			}
		}
		return nil
	})
	return stores, err
}

// ExpireStoreDays sums the hours of the store-days that another replica has expired, by shard, on the days of
// ListExpirableDays. It runs a checkpoint if there are any, which can leave some to the next call.
func (db *DB) ExpireStoreDays(expired map[chain.ShardCode]StoreDays) error {
	requested := map[chain.ShardCode]StoreDays{}
	for shard, storeDays := range expired {
		snapshot := db.GetSnapshot(shard)
		for _, day := range snapshot.ListExpirableDays() {
			if storeDays[day].Count() == 0 {
				continue
			}
			stores, err := snapshot.selectStores(day, false)
			if err != nil {
				return err
			}
			stores = stores.Intersect(storeDays[day])
			if stores.Count() > 0 {
				if requested[shard] == nil {
					requested[shard] = StoreDays{}
				}
				requested[shard][day] = stores
			}
		}
	}
	if len(requested) == 0 {
		return nil
	}
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	return db.runCheckpoint(db.hasWorkers, requested)
}
