# Bugs found while building the simulation

Each has a test in `RegressionTest` that fails on the code before its fix. All were suspected from reading the code; the
simulation found the first by itself, at the 55th seed. Seed numbers change with every commit that draws a random number.

## 1. A batch refused to replace an empty directory

`rename /empty /via; rename /full /via` with overwrite gave `DIRECTORY_NOT_EMPTY`. Emptiness was read only for what a
destination held before the batch. It is now also read for a source whose destination a later step replaces.

## 2. A later page listed another directory's file

`/old` exists in the store and is renamed to `/renamed`, which stays merged with the prefix `old/`. A paged listing takes its
timestamp. The import finishes, the hold ends, and a new `/old/new` is copied to `old/new`. The next page still finds `/renamed`
merged at its timestamp, lists `old/`, and returns `/renamed/new`, a file that never existed.

The observation rule requires that the directory is still merged after the store's answer. Lookups checked that, and listings did not.
Failing with `SNAPSHOT_EXPIRED` was the simpler fix, but an import would then break every long listing under it. An import adopts
every child, so the first writes up to the import give the exact answer, and the store's is now ignored.

## 3. An empty directory was reported as not empty

The same omission in `Overlay.isEmpty`, with a LIST that is delayed past the import.

## 4. A delete or rename got NOT_FOUND for a file that existed throughout

The observation rule of a mutation is a condition of its transaction, but a refusal is logged in a new transaction with no
conditions. A file that exists only in the store is overwritten while a delete's LIST is delayed. The LIST arrives after the old
object is deleted and before the new one is copied. A refusal that depends on the store now checks the slots again first.

The first regression test passed without the fix: a first attempt never logs a refusal. The test now ends that attempt with a split.

## 5. A staging object was never deleted

Four of the first 30,000 or so seeds (10472, 26329, 26840 and 30356) did not converge. After a split a file can have two tasks, and each moved
it out of a cycle to a staging key of its own. Both claims settled together and switched the entry in one transaction, where the second
write replaced the first. The first copy stayed owned, by no entry. A resolution now switches each name once. Its regression test is
one of those seeds, so it holds only until the random draws change.

## Open: seed 36916 is inconclusive

After that fix, `bin/simulate 0 100000` had reported 50,000 passing seeds when it was stopped. On seed 36916 the checker reached its
limit of 5 million steps without finding an order that explains one recursive listing of `/`. Whether that is a wrong answer or only a
hard search has not been determined.
A replay with a limit of 200 million steps had no result after 80 s.
