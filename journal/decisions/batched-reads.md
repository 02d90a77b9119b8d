# Uncached sums are read in batches

## Problem

Two years of sums do not fit in a node's memory. Each missing page was a fault of 254 µs, taken one at a time, with a CPU permit and a Go processor held.
With twice its memory in sums, a node took two minutes to start. With five times, it did not finish starting in 150 s.

## Design

From a read's first page that may be uncached, its requests are deferred, up to 2,048. Their entries of the directory are loaded in one batch, and the pages in a second.
A batch merges adjacent pages, asks `mincore`, starts the missing ones with `MADV_WILLNEED`, and waits with `MADV_POPULATE_READ`, without its permit. The decoding is unchanged, and still verifies each page.

A wait has to be a system call. The runtime gives a processor away during one, but not during a page fault, so a fault without a permit would still have delayed warm queries.
`io_uring` or `pread` into buffers would need a second path for decoding, and a cache of our own. Neither was built.

## Options

One node of 4 shared cores, 1,500 stores, 800 days, 7.0 GB of sums, cold files, and 101 pages a second for 28 s. The machine was loaded, and **each row is one run.** None refused a page.

| Memory limit, MiB | Variant | Start, s | Its major faults | Page p50; p99, ms | Read under load, MB | Major faults under load |
|---|---|---|---|---|---|---|
| 3,400 | Before | 117 | 1,208,000 | 4.2; 32 | 2,066 | 78,000 |
| | Batches only for the sections that do not fit | 93 | 862,000 | 4.4; 20 | 3,254 | 14,000 |
| | Batches for all sections; those that fit are reloaded every 30 s (ef63d561) | 28 | 26,000 | 4.3; 23 | 2,894 | 12,000 |
| | **Batches for all sections; the kernel chooses what stays** | 30 | 29,000 | 4.4; 20 | 886 | 6,500 |
| 1,400 | Before | Over 150 | | | | |
| | Only the sections that do not fit | 57 | 469,000 | | | |
| | All sections, reloaded | 33 | 40,000 | 27; 167 | 2,003 | 16,000 |
| | **All sections; the kernel chooses** | 31 | 38,000 | 23; 145 | 1,605 | 13,000 |

These runs still held the permit while they waited. At 1,400 MiB the live heap was 670 MB of a limit of 700, and a page took 30 to 35 ms of CPU against 6, so the collector and not the disk sets those rows.

## Wrong guesses

- I took the sections that the node had loaded for cached. Under `MADV_RANDOM` the kernel does not count their accesses, and the other sections' reads evicted them: 98% of a start's faults were there.
- I expected our order of sections to beat the kernel's. Reloading it read three times as much, and evicted the pages that were really in use.
  `MADV_RANDOM` is no longer needed, since a batch reads exactly its pages before any fault can read ahead.

A node whose sums fit makes none of these system calls.
