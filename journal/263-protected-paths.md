# 263: Protected paths

**Problem.** One mistaken `rm -r` removed an adopted table of 200,000 files, and a restore does not undo deletes.

Only the last option was built, and none was timed.

| where the protection lives | assessment |
| --- | --- |
| A list that each node polls, like the revocations | A delete on another node could succeed for a second after `protect` returned. |
| One row that every removal names as a condition | Every directory rename would lock one row in partition 0. |
| A flag in the entries of the directory and its ancestors | No read at all, but the ancestors' flags are derived state that a restore must rebuild, and listing the protections needs a row anyway. |
| One cached row, whose change is announced as a move of an unused directory id | Chosen. Upload leases are revoked the same way. A removal of a directory adds one path check and no read. |

The row holds paths and not ids, because a protected directory and its ancestors cannot move. `ProtectedPathsTest` races a protect with the delete of an ancestor
on 100 seeds: exactly one succeeds in each, and both outcomes occur.

**S3 has no delete of a directory.** `aws s3 rm --recursive` sends one DeleteObject for each key, which nothing distinguishes from the delete of one file.

| rule | consequence |
| --- | --- |
| Protect only the directory | That command empties the table and exits with 0. |
| Refuse every delete under it | No job could remove `_temporary` or replace a partition. |
| Refuse deletes under it from gateways | Chosen as the default, since a refusal loses nothing. `--allow-s3-deletes` gives the first rule, for `sync --delete`. |

The gateway's own removal of an emptied parent is exempt, so a commit by RenameObject leaves no `_temporary`.
