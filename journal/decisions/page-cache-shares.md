# Shares of the page cache, and readahead

## Problem

The heap could take 50% of the memory, the sums 65%, and the correction window's cells 4 GiB on top. Under pressure the kernel therefore evicted sections that the node took for cached.
Those had `MADV_NORMAL` and `MADV_HUGEPAGE`, so each miss read megabytes, which evicted more.

## Options

One node of 4 cores, 1,500 stores, 800 days, 7.0 GB of sums, a cgroup of 3,400 MiB, cold files, 100 pages a second for 35 s. The machine was loaded, so the times are rough. The runs alternated.

| Option | Disk reads, MB a page | Major faults a page | Page p50; p99, ms | Start until full speed, s |
|---|---|---|---|---|
| 0.6.0 | 13.5 | 69 | 12.9; 591 | 95 |
| Shares that add up; readahead and huge pages for the sections that fit | 0.77, 1.06 | 38, 43 | 6.3; 91 and 4.4; 76 | 80, 55 |
| Shares that add up; `MADV_RANDOM` everywhere unless everything fits | 0.17, 0.18 | 17, 17 | 6.9; 56 and 5.4; 41 | 134, 120 |

None refused a page. The share came to 1.3 to 1.4 GB of sums, where the old rule gave 2.3.

## Decision

The third. The share is what the heap's goal and the cached cells leave of nine tenths of the memory. A node whose sums fit keeps its huge pages, as before.

I expected `MADV_RANDOM` to cause more faults, since the kernel does not count accesses to such a mapping. It caused fewer than half: with readahead, the misses that remain evict a thousand pages each.

## Cost

A cold start under this limit takes a third longer than in 0.6.0, and up to twice as long as the second option. I infer that the preparation and the group's build read uncached sections one page at a time.
Reading a scan's uncached pages in one batch should end that, and is also what five times the memory needs. The node is not ready meanwhile, so other replicas answer.

[Batched reads](batched-reads.md) have since replaced the third option's advice.
