# gateway 12: Renames made a path longer than any request can name

An independent tester (a model) found it on real processes. After nine renames that each added a name of 1,000 bytes, a key was listed, but its delete was ignored.

**Cause.** A rename checked only its destination, and not the paths under it.

**Fix, in part.** A rename that lengthens a path by 128 characters or more reads up to 256 pages of its subtree, deepest first, and is refused if it finds a path past the limit.
An exact check needs either a walk of every subtree, so that a rename takes time in proportion to its size, or a maximum depth in every ancestor, which existing data lacks. Neither was built.
Many smaller renames, or a large subtree, can still pass the limit. Renaming an ancestor to a shorter path undoes that.

**Tests.** `PathLengthTest.renameUnderALongNameIsRefused`. `renameUnderAShortNameIsRefused` is expected to fail.

**Cost.** Up to 256 reads for such a rename.
