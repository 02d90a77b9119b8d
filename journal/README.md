# Journal

Why storesum is built as it is: each problem, every option with its figures, the failed attempts and the wrong guesses.
An entry describes the code of its time. The [manual](../docs) describes today's.

- A design decision is one file in `decisions/`, with a line in the index below.
- A bug is one file in [`bugs/`](bugs): who found it, symptom, cause, fix, cost and test. Those up to 0.5.0 are sections of the subsystems' files that are listed below.
- Many bugs that an entry calls open or expected to fail are now [limits with a passing test](decisions/inherent-limits.md). Changed tests have had a [second reading](decisions/second-reading-of-tests.md).

## Bugs

- [Access and certificates](bugs/access.md)
- [Catalog and cluster commands](bugs/catalog.md)
- [Central backup and restore](bugs/central-restore.md)
- [Dashboard](bugs/dashboard.md)
- [Exports](bugs/export.md)
- [Gaps and coverage](bugs/coverage.md)
- [Gateway ingest](bugs/gateway.md)
- [Gateway recovery and fencing](bugs/gateway-recovery.md)
- [Go client](bugs/client.md)
- [Import](bugs/import.md)
- [Import: gaps and coverage](bugs/import-gaps.md)
- [POSLog import](bugs/poslog.md)
- [Privacy and folding](bugs/privacy.md)
- [Queries and bounds](bugs/query.md)
- [Replication and transport](bugs/replication.md)
- [Storage and sums](bugs/storage.md)
- [Tests and benchmarks](bugs/testing.md)
- [Voids, returns and conflicts](bugs/voids.md)

## Decisions

### Queries

- [One request for a page](decisions/batch-request.md)
- [No bound for an unknown amount](decisions/bounds-of-unknown-amounts.md)
- [Columns from the scan to the reply](decisions/columnar-path.md)
- [The store image, and rankings by exact keys](decisions/store-image.md)
- [The storm with readers: where the time goes](decisions/readers-storm.md)
- [Backlogs wait for their cuts](decisions/cut-back-pressure.md)
- [Increases over an earlier list of versions](decisions/version-bases.md)
- [Hedging in the analyst client](decisions/client-hedging.md)
- [Comparisons that show only real changes](decisions/fair-comparisons.md)
- [The cost of a page outside the scan](decisions/fixed-page-cost.md)
- [A page's path in the large storm](decisions/page-path.md)
- [Where the storm spends its time](decisions/where-the-storm-spends-its-time.md)
- [The corrected storm benchmark, and where 0.6.0 spends its time on it](decisions/corrected-benchmark.md)
- [A Monday morning and four bursts in the storm benchmark](decisions/scenarios.md)
- [Figures before the corrected benchmark](decisions/figures-before-the-corrected-benchmark.md)
- [Folding without the ingest lock, in bounded time](decisions/folding-off-the-lock.md)
- [The collapse of an overloaded node without spare processors](decisions/hedge-collapse.md)
- [Long queries and extracts](decisions/long-queries-and-extracts.md)
- [The page of one store](decisions/one-store-page.md)
- [The CPU time of a page on an idle cluster](decisions/idle-page-cost.md)
- [One budget per node](decisions/overload-budget.md)
- [Major faults, shared scans and a quarter of the cores](decisions/page-cache-and-shared-scans.md)
- [What a page costs outside the scan](decisions/page-cost-outside-the-scan.md)
- [The page's failover](decisions/page-failover.md)
- [Rounding percentages once](decisions/page-percentages.md)
- [Cutting the storm's cost between peers](decisions/peer-batching.md)
- [Peers' calls and messages on batched frames](decisions/peer-frames.md)
- [The query engine](decisions/query-engine.md)
- [Routing, hedging and admission of queries](decisions/query-scheduling.md)
- [Ranking stores by their sort key](decisions/ranking-by-key.md)
- [Reads by store: live lists, spans and the build](decisions/reads-by-store.md)
- [Replayed sales in comparisons](decisions/replayed-sales-in-comparisons.md)
- [Retention in comparisons](decisions/retention-in-comparisons.md)
- [Bounds of a row, and what a comparison leaves out](decisions/row-bounds.md)
- [Single queries on the sums](decisions/single-queries.md)
- [A cheaper storm: frames, a standby connection and sweeps](decisions/storm-cost.md)
- [What set the dashboard p99 in a storm](decisions/storm-scheduling.md)
- [Sending every store's version with every answer](decisions/version-list.md)
- [Replicas share their expiry](decisions/replicas-share-expiry.md)
- [An estimate comes from one batch](decisions/estimates-from-one-batch.md)
- [Alerts and reports over ordinary queries](decisions/alerts.md)
- [The feed recovers by itself, and verifies its tables](decisions/feed-recovery.md)

### Storage and sums

- [Column codec and scan kernels](decisions/column-codec.md)
- [One file system layer](decisions/one-file-system.md)
- [The gateway's mirror, and who may confirm](decisions/gateway-mirror.md)
- [One randomized model of a store](decisions/store-model.md)
- [One budget for all overlays](decisions/overlay-budget.md)
- [Shares of the page cache, and readahead](decisions/page-cache-shares.md)
- [Uncached sums are read in batches](decisions/batched-reads.md)
- [The layout of old sums](decisions/smaller-sums.md)
- [Ready means full speed](decisions/readiness-at-full-speed.md)
- [Prepared sums that last through a storm](decisions/prepared-sums.md)
- [Sums for a whole replica group](decisions/group-sums.md)
- [Upgrading a directory in mid-quarantine](decisions/quarantine-migration.md)
- [Rollups for the dashboard](decisions/rollups.md)
- [Start-up time and the gateway's resident size](decisions/startup.md)
- [Stored sums in place of rollups](decisions/stored-sums.md)
- [Torn WAL writes and the damage alert](decisions/torn-wal-writes.md)

### Replication and ingest

- [Anti-entropy by whole days was too expensive in a storm](decisions/anti-entropy-cost.md)
- [Replication: one version per store, majority fsync, and a read barrier](decisions/delta-crdt-replication.md)
- [Restarting a replica while another is dead](decisions/exclusion.md)
- [Idle traffic in a large cluster](decisions/idle-cost.md)
- [Cutting the cost of a storm](decisions/ingest-cost.md)
- [Leaving a paused replica fast, and a busy one never](decisions/ingest-overload.md)
- [Pacing ingest while pages wait](decisions/ingest-pacing.md)
- [Shares of the cores in place of deadlines](decisions/core-shares.md)
- [The pages' tail in a storm: shares, processors and collections](decisions/storm-tail.md)
- [Keeping cores free for reads in a storm](decisions/ingest-slots.md)
- [Mass reconnect](decisions/mass-reconnect.md)
- [One protocol version, and only the previous release beside this one](decisions/protocol-version.md)
- [Aggregators refuse those of 0.6.0, and gateways of 0.5.0](decisions/stop-all-upgrade.md)
- [Recovery from a quorum, with five replicas](decisions/quorum-recovery.md)
- [Cheaper reconnects, and the secrecy of resumed sessions](decisions/resumption.md)
- [Resuming large transfers](decisions/resumable-transfers.md)
- [Leaving a slow node](decisions/slow-nodes.md)
- [One slow disk](decisions/slow-disks.md)
- [Stall timeouts and send buffers](decisions/stall-timeouts-and-send-buffers.md)
- [What an announcement or a partial version may build on](decisions/base-of-reserved-versions.md)
- [A shard changes owners only by a copy](decisions/shard-handover.md)
- [A store is unavailable after a majority has visibly lost it](decisions/majority-loss.md)
- [Only a gateway ends the unavailability after a loss](decisions/nested-epoch-margins.md)
- [Cuts: answers without a barrier](decisions/cuts.md)
- [Cohort sums of the whole chain on every reader](decisions/reader-cohorts.md)
- [Readers: queries at cuts](decisions/readers.md)
- [A summary names its history](decisions/history-id.md)
- [A sync record that replay can find behind any damage](decisions/wal-sync-record.md)
- [Former replicas count only on evidence of a skipped move](decisions/skipped-move-evidence.md)
- [How far versions jump after a restore](decisions/versions-after-a-restore.md)
- [Aggregators of 0.4.0 are refused](decisions/refused-fourth-release.md)

### Catalog, placement and repair

- [Automatic repair](decisions/automatic-repair.md)
- [Recovery under a placement that a shard has left](decisions/outdated-placement.md)
- [Backup and restore](decisions/backup.md)
- [How the catalog travels to and from gateways](decisions/catalog-distribution.md)
- [The register that holds the catalog](decisions/catalog-register.md)
- [Placement balance](decisions/placement-balance.md)
- [Why the placement map needs no Raft](decisions/placement-without-consensus.md)
- [Independent check of automatic repair, five replicas and prepared sums](decisions/repair-review.md)
- [Growing from 3 aggregators to 48, and 100,000 stores](decisions/shard-count.md)
- [The signed objects of the catalog](decisions/signed-catalog.md)
- [A restore is a signed generation](decisions/signed-restore.md)
- [Windows, probes and timeouts across sites](decisions/sites.md)
- [Stable codes and folded member lists](decisions/stable-codes.md)
- [Several operators, and stale chain files](decisions/stale-chain-files.md)
- [Time zone rules travel in the catalog](decisions/time-zone-rules.md)
- [The upgrade order](decisions/upgrade-order.md)
- [A node acts only under a confirmed catalog](decisions/catalog-confirmation.md)
- [A move never costs a quorum](decisions/moves-keep-quorums.md)
- [A recovery infers nothing from absence](decisions/recovery-without-inference.md)
- [The register waits for no more nodes than safety needs](decisions/register-recovery.md)
- [A register of five or more needs a majority of its in-sync members](decisions/in-sync-majority.md)

### Gateway

- [A fenced gateway's sales must not vanish from complete answers](decisions/fenced-gateways.md)
- [Gateway durability: a log, a checkpoint per release, and recovery as the only error path](decisions/gateway-durability.md)
- [A gateway refuses the input that it used to ignore](decisions/gateway-ignored-input.md)
- [Restoring a gateway: release the excess, never the records](decisions/gateway-restore.md)
- [Gateway throughput and memory](decisions/gateway-throughput-and-memory.md)
- [Lane cursors as evidence](decisions/lane-cursors.md)
- [The links of voids and returns are a package](decisions/link-package.md)
- [Two copies of a sale, with two machines and no quorum](decisions/relay-replication.md)
- [A relay's watermark](decisions/relay-watermark.md)
- [Flags and late postings after a takeover](decisions/takeover-flags.md)
- [What a paired store in the fault checker found](decisions/paired-store-checks.md)
- [Cleared days and sales that wait for evidence](decisions/cleared-days-and-waiting-sales.md)
- [Work outside the gateway's mutex](decisions/gateway-ingest-speed.md)
- [A second reading of the signed balance](decisions/signed-balance-review.md)
- [The signed balance, and its property test](decisions/signed-balance.md)
- [The standby gateway, and what it may fold](decisions/standby-gateway.md)
- [Voids in any order](decisions/voids.md)
- [An acked amount falls only on positive evidence](decisions/acked-amounts-need-evidence.md)
- [Disputed clocks](decisions/disputed-clocks.md)
- [A lane's clock](decisions/lane-clock.md)
- [Log mark](decisions/log-mark.md)
- [A recovery keeps the booking of prompt voids](decisions/prompt-voids-keep-their-booking.md)
- [A lane's line is judged at its confirmation](decisions/verdict-at-confirmation.md)
- [A node that stops cleanly recovers from the witnesses of its stop](decisions/witnessed-stop.md)

### Coverage

- [Finishing a dead store's days from the centre](decisions/central-clearing.md)
- [Coverage by cohort](decisions/coverage-by-cohort.md)
- [Gaps from evidence, not from heuristics](decisions/coverage-by-evidence.md)
- [What `complete` and `behind` mean](decisions/coverage.md)
- [A downtime and a first day are exact only on evidence](decisions/downtime-and-first-day.md)
- [No lost sale without a gap](decisions/gateway-coverage.md)
- [Unverified days in answers](decisions/unverified-in-answers.md)
- [Outboxes keep the gateway's doubts](decisions/doubts-in-outboxes.md)
- [Outboxes keep the verdicts that depend on order](decisions/outboxes-keep-verdicts.md)
- [A replay changes no settled day](decisions/replay-changes-no-settled-day.md)
- [Outboxes keep resolutions and deletions](decisions/outboxes-keep-resolutions-and-deletions.md)
- [Lanes prove only what they deliver](decisions/sources-outside-lanes.md)
- [History announces its old days before it is saved](decisions/announcing-history.md)
- [Totals that differ in refunds flag the earlier days](decisions/totals-flag-earlier-days.md)
- [The catalog records lane edits](decisions/lane-edits-in-the-catalog.md)
- [Retention does not wait for a lane](decisions/retention-beside-late-lanes.md)
- [The days of a line that is not applied](decisions/days-of-an-unapplied-line.md)

### Privacy

- [Door counts, margin and the plan: not shipped](decisions/door-counts.md)
- [Store-days as sums of layers](decisions/additive-layers.md)
- [Complete categories](decisions/complete-categories.md)
- [Daily breakdown: what to give up when a cut is too small](decisions/daily-breakdown.md)
- [Closing the day, and booking each amount on one day](decisions/day-close.md)
- [Folding each category's first shoppers](decisions/first-shoppers.md)
- [Independent review of the folding rules](decisions/folding-review.md)
- [Folding: state, rules and speed](decisions/folding.md)
- [A fixed limit on negative parts](decisions/negative-limit.md)
- [Returned baskets and remote settles](decisions/returned-baskets-and-remote-settles.md)
- [Shopper hashes: a key that stays in the store, and one hash a person](decisions/shopper-key.md)
- [Small-cell suppression and differencing across releases](decisions/small-cell-suppression.md)
- [A weekly breakdown, and where its cells live](decisions/weekly-breakdown.md)
- [How often a remote caller can compare control totals](decisions/remote-comparisons.md)
- [Folding unsent releases again](decisions/refolding-unsent-releases.md)
- [A copy decides at its claim what may have left](decisions/quarantine-at-the-claim.md)

### Access and certificates

- [Named analyst tokens, regions and the audit log](decisions/analyst-tokens.md)
- [Enrolment and renewal: where the signing key lives](decisions/enrolment.md)
- [Tokens for single stores, and tokens that expire](decisions/store-tokens.md)
- [Analysts' own store lists](decisions/store-lists.md)
- [Single sign-on](decisions/single-sign-on.md)
- [What a token sees, and where it goes](decisions/token-confinement.md)
- [Which tokens a revoked name ends](decisions/user-aliases.md)
- [Revocations that a token or a directory cannot show](decisions/unseen-revocations.md)
- [Each start imports the aliases of the audit log](decisions/aliases-from-the-audit-log.md)

### Dashboard, exports and estimates

- [Store versions in a short CSV export](decisions/csv-field-limit.md)
- [One batch per dashboard view](decisions/dashboard-batch.md)
- [What the dashboard may claim](decisions/dashboard.md)
- [Unknown returns, and whole weeks, on the page](decisions/unknown-returns-and-whole-weeks-on-the-page.md)
- [Explaining a change of sales](decisions/explain.md)
- [Which doubt the page marks](decisions/calm-page.md)
- [Export libraries and the gateway's memory](decisions/export-libraries.md)
- [Hourly estimates, and figures beside an open day](decisions/hourly-estimates.md)
- [The lift's export, and steps of a range to date](decisions/lift-export.md)
- [Readable exports](decisions/readable-exports.md)
- [The change feed](decisions/change-feed.md)
- [Finding stock-outs in released cells](decisions/stock-outs.md)
- [Store health and gap clearing from the centre](decisions/store-health.md)

### Import

- [An import closes its days in one request](decisions/import-close-in-one-request.md)
- [The currency of an import](decisions/import-currency.md)
- [An imported day is exact only on evidence](decisions/import-exact-on-evidence.md)
- [What ends the gap of an import's rejection](decisions/import-gaps-end-on-evidence.md)
- [Counting an imported receipt once](decisions/import-identity.md)
- [Which period of an import is misdated](decisions/import-misdated-receipts.md)
- [Importing net sales](decisions/import-net-sales.md)
- [POSLog values that are not understood](decisions/import-poslog-unknown-values.md)
- [The readers reject instead of warning](decisions/import-no-warnings.md)
- [Import speed](decisions/import-speed.md)
- [Importing till exports](decisions/import.md)
- [Reading files that tills are still writing](decisions/watched-files.md)
- [An id proves identity only among ids of one origin](decisions/derived-ids.md)
- [Watched days need control totals](decisions/watched-days.md)
- [Removing a repeated export](decisions/removing-a-repeated-export.md)
- [The gateway accepts only programs of 0.6.0 and later](decisions/only-one-release-back.md)
- [Only stores with lanes announce their releases](decisions/announcing-in-every-store.md)
- [The relay closes a watched day with the totals beside its files](decisions/watched-totals.md)
- [The named sale ends the flags of an unlinked refund](decisions/remedy-of-unlinked-refunds.md)
- [Unmarked records are judged by the series of their ids](decisions/series-of-unmarked-ids.md)
- [Each watched byte is saved, pending or a gap, across restarts](decisions/watched-file-state.md)
- [Only the mapping lets a watcher skip a store value](decisions/unlisted-store-values.md)
- [A watcher drops a repeated export only by its odds](decisions/odds-of-a-repeated-export.md)
- [Unreadable input flags the days that its refunds can change](decisions/days-of-unreadable-refunds.md)
- [A watched line names the categories with which it was read](decisions/category-hash-of-watched-lines.md)

### Benchmarks and figures

- [The baseline commit](decisions/baseline.md)
- [Design of the storm-hour benchmark](decisions/benchmark-design.md)
- [The explore mix, and an oracle that checks every answer](decisions/explore-mix.md)
- [Figures before group sums](decisions/figures-before-group-sums.md)
- [Figures of the first release](decisions/first-release-figures.md)
- [Cost of the fourth release's fixes](decisions/fourth-release-figures.md)
- [24,000 stores on virtual machines](decisions/large-chain-on-vms.md)
- [Group sums on virtual machines](decisions/group-sums-on-vms.md)
- [The cost of a page outside the scan, at 24,000 stores](decisions/large-chain-pages.md)
- [The storm hour sends the dashboard's own pages](decisions/page-benchmark.md)
- [Fan-out or a copy of the whole chain](decisions/scale-out-designs.md)
- [Scale-out on separate machines](decisions/scale-out.md)
- [Figures of the second release](decisions/second-release-figures.md)
- [What the fixes of 0.6.0 cost](decisions/cost-of-the-fixes-of-0.6.0.md)
- [The fixes of 0.6.0](decisions/fixes-of-0.6.0.md)

### Source layout and packaging

- [Package layout and names](decisions/package-layout.md)
- [The image, the chart and the Debian package](decisions/packaging.md)

### Testing

- [Checking unverified days and concurrent edits from outside](decisions/checking-unverified-days.md)
- [Named fault cases](decisions/fault-cases.md)
- [Teaching the fault checker voids, other returns, coupons, closures, clock changes and central restores](decisions/fault-checker-corrections.md)
- [Extending the black-box checker to the day close and to forks](decisions/fault-checker-forks.md)
- [Teaching the fault checker frames, shared scans and bounds](decisions/fault-checker-frames-and-bounds.md)
- [Teaching the fault checker the gap rules, comparisons and stored sums](decisions/fault-checker-gaps.md)
- [The black-box fault checker](decisions/fault-checker.md)
- [Flaky tests](decisions/flaky-tests.md)
- [The independent check of 0.5.0](decisions/independent-check.md)
- [A first deployment from the manual](decisions/manual-trial.md)
- [Running 1,000 real processes on one machine](decisions/local-cluster.md)
- [Catching every planted bug in the default run](decisions/planted-bugs.md)
- [Simulating the protocol, and what it found](decisions/protocol-simulation.md)
- [Synthetic baskets and the oracle](decisions/simulation.md)
- [A test suite that passes on any machine and at any hour](decisions/test-suite.md)
- [The fault checker's doubts profile](decisions/fault-checker-doubts.md)
- [The doubts profile in long runs](decisions/fault-checker-operator.md)
- [Checking the readers under faults](decisions/fault-checker-pages.md)
- [Reruns of the failing seeds and flaky tests of 0.5.0](decisions/reruns-of-failing-seeds.md)
- [Second reading of the tests that changed for 0.6.0](decisions/second-reading-of-tests-for-0.6.0.md)
- [Second reading of the later test changes for 0.6.0](decisions/second-reading-of-later-tests-for-0.6.0.md)
- [Second reading of the final test changes for 0.6.0](decisions/second-reading-of-final-tests-for-0.6.0.md)
