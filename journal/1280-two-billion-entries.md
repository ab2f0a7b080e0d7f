# 1280: Two billion entries on fifteen machines

**Question that one machine cannot answer.** Its disk holds about 300 million entries, and three nodes do not show whether an import, a backup or a restore spreads.
Do they grow with the nodes, is a node's memory level, and does a rebuild end under load at that size?

**Smallest cluster.** 15 index machines of 8 vCPUs, whose 32 GiB disks can just hold three replicas, 6 store machines of 8, and 4 generators of 4. A tenth of the size runs first.

## Results

`bench whole-bucket --existing-cluster` with 60 partitions, a 20 ms store, 90 s of lag and a 6 GiB heap. One run of each size, on two sets of machines. The imports and backups ran 8098f4f6's code for them, and the large restore and what followed it 1da0d47d.

| | 203 million entries | 2.03 billion | required |
| --- | --- | --- | --- |
| import, with about 165 s of waiting on a new cluster | 331 s, or 613,000/s | 1,611 s, or 1.26 million/s | 1 million/s |
| its index CPU per entry | 42 µs | 39 µs | |
| table files / with the log, per entry and replica | 31 / 46 B | 27 / 29 B | 40 B |
| peak resident memory after the import / the backups | 5.2 GiB | 8.1 / 9.5 GiB | level, 16 GiB |
| first backup | 56 s | 499 s and 59 GB | 30 min |
| later backup | not reached | 86 s and 267 MB | 5 min |
| restore, with 537 s of waiting | 736 s | 2,408 s | 1 h |
| a killed node serves again, under load | | 4.6 s | 15 s |
| a node with an empty disk has caught up, under load | | 122 s, for 11 GB | 20 min |

The large run's sampled listings, ETags, bytes and replica checksums were right, after the import, the restore and the rebuild. The rebuild's time includes 35 s in which our script had failed to start the node.

The import's share fell by 1.65 million entries a second in its first minutes, and by about 1.3 million in its last eight, before a tail of 100 s. Compactions then took 1.2 to 1.8 cores of a node. The sampled machines had 1 to 3 of their 8 cores idle.
A node's memory stayed at 9.2 to 9.6 GiB from the restore to the end of the load.

## The nightly load on that index

`production` at the reference load, with 1,000 of its 5,000 listings a second going to directories chosen uniformly from 790 million indexed files. Every parent was imported, so none was merged. Three steps of 210 s followed 240 s of warm-up.

| the worst of four generators | first step | with the kill and the rebuild | third step |
| --- | --- | --- | --- |
| p99 of a first listing of 10 / 100,000 files, ms | 23 / 86 | 36 / 117 | 26 / 97 |
| p99 of a cold listing of 10,000 / 100,000 files | 47 / 122 | **141** / 371 | 70 / 138 |
| p99 of a create / a commit | 110 / 38 | 130 / 86 | 112 / 46 |
| longest listing / create | 197 / 222 | 582 / 1,082 | 155 / 233 |
| change of the backlog | **+33%** | **+23%** | -15% |
| index cores | 18.3 | | 19.0 |

No call failed or was dropped, and none of 3.5 million listings was wrong.

That run was too short for the profile, so a second one had its own 5 million files, 5 minutes of warm-up and 10 of measurement, without a fault. It met every condition that the command can check on an existing cluster, on 20.2 cores.
The p99 was 28 / 88 ms for a first listing of 10 / 100,000 files, 57 / 133 for a cold one of 10,000 / 100,000, 115 for a create and 42 for a commit. None of 3.6 million listings was wrong, and a node had at most 9.7 GiB.
The backlog fell by 14%. We did not establish why it moved so much in both runs; the preload's remaining work is the likely cause.

## What the runs found

- **The import showed no progress.** Its count stopped at 4,096 tasks, and this import had 540,000. The command now reads all of them, and polls less often when that is slow.
- **The benchmark had never run on an existing cluster.** Its barrier added two entries, which failed the small run's count after its backup, and it could not start on a cluster that waits for a restore. So the small restore's check failed too, on a table that the run had never changed.
- **Wrong guess:** entry 1151 expected the commit latency or partition 0 to limit the import. With the defaults, partition 0's leader was no busier than others. So blocks are still written by ordinary transactions, and cursors and prefix locks stay in partition 0.
- **Wrong guess:** 46 bytes an entry, from 20 million, suggested that the disks would overflow. That index was too small for its rows to reach the compressed level; we did not confirm this cause.
