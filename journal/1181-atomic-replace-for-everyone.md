# 1181: Atomic replace and append outside Hadoop

**Problem.** Only Hadoop's committer could replace or add to a directory at one instant. The shell and Python had a rename that refuses a directory with children.

| question | choice | what lost |
| --- | --- | --- |
| How does a replace learn whether the destination exists? | It tries the plain rename, and after `DIRECTORY_NOT_EMPTY` a batch of a delete and the rename. | A lookup first: it has the same race, and the plain rename already refuses a file for a directory. A new wire operation would touch the planner for one saved round trip. |
| How does an S3 client ask for it? | A header that starts with `x-amz-`, so that it is signed and an older gateway refuses it. | Treating a rename without `If-None-Match` as a replace, as S3 does for an object: programs that rely on the refusal would delete tables. |
| Who plans an append? | The gateway, with the committer's `TreeMerge`, which moved into the client. | Python, with a batch request: the rules would exist twice. |
| Where does Python stage? | In the committer's `_temporary-JOB-HASH/_0`, which the index lists as empty (991). | |

**An atomic commit does not give an atomic read.** Dask names its files `part.0.parquet` in every commit. A reader that lists, and opens after the next commit, gets some old and some new files without an error.
So the context manager gives each data file a unique prefix, at one rename per file. The late reader then fails, and snapshots are the cure for that.

**A repeated merge.** The index recorded a retry token only if a mutation's first target was one of the guard's two paths. A merge moves children, so its repeat moved the next job's files, or answered `NoSuchKey`.
A target under the removed path now counts too.

**What an independent reader found** (1175). A put creates missing parents, so a job whose staging directory was deleted midway went on, and replaced the table with half of its output. A start marker now shows the deletion.
pyarrow's directory markers counted as output. And `mv --replace x /table/` deleted the table, where a final slash means "into" in every other command; it is now refused.
