# Listing encoding: name templates, no compressor

## Problem

The goal of 50,000 listings/s is 136 million entries/s, of which half cross the network. Each byte
per entry then costs 68 MB/s, and each nanosecond of decoding 0.14 client cores. Plain entries would
need 4.4 GB/s. The mix's entropy is about 11 bytes per entry: 6.2 for a random length and time, and
13.5 for each sorted UUID in the 30% of directories with Trino's names.

## Options

`experiments/listing-encodings/EncodingBench.java` encodes 100,000 entries in blocks of 512, then
rebuilds every name and reads every length. Sizes are exact. Times are the median thread CPU time
per entry on 8 shared AMD EPYC cores at a load average of 10, where repeats varied by up to 2x.

| layout, compression | Spark | Trino | Hive | mix |
| --- | --- | --- | --- | --- |
| columns | 78.0 B, 19 ns | 75.0 B, 14 ns | 19.0 B, 9 ns | 65.3 B, 15 ns |
| columns, LZ4 | 13.4 B, 27 ns | 42.7 B, 37 ns | 12.3 B, 17 ns | 22.0 B, 28 ns |
| columns, zstd | 9.0 B, 62 ns | 29.7 B, 103 ns | 8.5 B, 49 ns | 15.1 B, 72 ns |
| shared prefix and suffix | 12.2 B, 12 ns | 43.5 B, 18 ns | 12.1 B, 8 ns | 21.6 B, 13 ns |
| shared, LZ4 | 8.5 B, 14 ns | 40.2 B, 35 ns | 8.4 B, 14 ns | 18.0 B, 21 ns |
| shared, zstd | 7.8 B, 33 ns | 28.3 B, 88 ns | 7.7 B, 31 ns | 13.9 B, 49 ns |
| **templates** | 8.5 B, 13 ns | 22.5 B, 31 ns | 8.4 B, 13 ns | 12.7 B, 18 ns |
| templates, zstd | 8.4 B, 25 ns | 22.5 B, 22 ns | 8.3 B, 18 ns | 12.6 B, 23 ns |

A template holds the bytes that all names of one length share, and packs variable hexadecimal digits
two to a byte. It is the smallest without a compressor, and zstd finds nothing more in it. Prefix
sharing decodes faster but is 70% larger: at the goal, 0.6 GB/s more from the nodes to save 0.7
cores spread over all clients. Templates also keep a native compressor out of the Hadoop jar.

Templates do badly when unrelated names have the same length: those cost their full length.

## What did not help

The template decoder's best run was 7.8, 16.7 and 7.5 ns. Two attempts to speed it up, run
alternately with it, failed:

- Expanding up to 8 digits with arithmetic in one 64-bit word (`word-windows.patch`) instead of one
  table lookup per pair: at best 10.4, 27.8 and 10.6 ns. We had expected fewer stores to win.
- Linked fields instead of counted loops, to avoid the setup of very short loops: at best 7.7, 24.3
  and 8.1 ns.
