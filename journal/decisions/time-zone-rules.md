# Time zone rules travel in the catalog

**Problem.** Each node called `time.LoadLocation`, which reads the host's database and falls back to Go's embedded one. The development
machine had release 2025b, Go 1.26 embeds 2025c, and Debian shipped 2026f, in which several Canadian zones no longer go back in November.
Two aggregators returned different `utc_hour` rows for one store version, and a gateway booked a 00:30 sale on the previous day.

| Option | Result |
|---|---|
| Embed one current database, ignore the host | Nodes agree only while they run the same release, and an upgrade rewrites past days. Kept as the source for `init`, and for format 1 catalogs. 390 kB. |
| A TZif file per zone in the catalog, and a new calendar rule for every store at each update | Keeps the past, but each update adds a rule to 2,400 stores, and the chain file no longer determines the calendar. Not built. |
| A list of offsets per zone, spliced at the next local midnight | Chosen. One entry per zone, and applying the same database again changes nothing. About 12 kB for a zone with daylight saving until 2149. |

Package `time` has no constructor from transitions, so the list is encoded as TZif for `LoadLocationFromTZData`. A test compares every zone
of the database with its rebuilt copy from 1970 to 2149.

The first idea for updates was Go's `ZONEINFO` variable. An operator who forgot it on the next `cluster apply` would have reverted the
rules silently, so the directory is a key of the chain file.

A late update cannot repair hours that were booked under the old offset: cells are never folded again.
