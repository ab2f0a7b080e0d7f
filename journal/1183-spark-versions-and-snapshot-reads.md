# 1183: Spark's private fields on untested versions, and reads beside overwrites

## Private fields

**Problem.** An atomic `saveAsTable` overwrite sets two of Spark's private fields and recognizes its callers by name. The jar did so on every version, where a renamed caller would change its behavior silently.

| option for an untested version | verdict |
| --- | --- |
| Refuse the call in an analyzer rule | The save mode is in a private command class, whose name changed in 4.1. |
| Veto the drop in a catalog listener | Not tried: as far as we know, Spark logs a listener's exception and goes on. |
| **Refuse the recursive delete in the file system, if `dropTable` and `saveAsTable` are on the stack** | Chosen. It needs only public names. It cannot stop a remote metastore. |

So that no user of 4.0 or 4.2 loses the feature, `ConcurrentSparkJobsIT` now runs on 4.0.5 and 4.2.1 too, and passed without a change.

## Reads beside overwrites

`experiments/snapshot-reads` overwrote a table of 8 files every 4 s for 10 minutes, with the same file names, and took a snapshot after every fifth commit. One run at d7e5a7ed, on three nodes with 10 s of lag.

| reader | right | failed | wrong |
| --- | --- | --- | --- |
| Spark 3.5, a random snapshot | 718 | 0 | 0 |
| DuckDB 1.5, the same | 937 | 0 | 0 |
| Dask, the same | 627 | 0 | 0 |
| Dask, the live table, as the control | 602 | 28 | 6 |

The control's six wrong reads are the mixture that entry 1181 predicts for reused names.
