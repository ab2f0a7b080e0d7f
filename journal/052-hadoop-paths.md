# 052: Creating Hadoop paths in a listing

## Problem

`listStatus` must return a `Path`, and so a `java.net.URI`, for every entry. That costs more than fetching and decoding it.

## Options

One thread, 100,000 Spark file names, Hadoop 3.5, best of 25 iterations on a shared, noisy machine:

| construction | ms |
| --- | --- |
| `new Path(scheme, authority, path)` | 173 |
| `URI.create` of the whole URI | 67 |
| `directoryUri.resolve(name)` | 54 to 123 |
| `directoryUri.resolve(absolutePath)` (chosen) | 44 to 50 |

We expected the relative name to win, because less text is parsed. A name that needs escaping takes the first route.

A lazy subclass of `Path` is impossible: `equals` and `new Path(parent, child)` read the other instance's private `uri`.
A lazy `FileStatus` only moves the cost to `getPath()`, which every real caller uses, so statuses are eager.
