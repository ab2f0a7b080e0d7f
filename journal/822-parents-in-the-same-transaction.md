# A gateway creates a key's missing parents in the key's transaction

Found by an independent tester (a model); entry 318 had left it open.

- **Symptom.** A gateway that was killed during puts left the key `day=N/`, in 3 of 4 runs. A job's commit to that name then got 412.
- **Cause.** Each parent was a mutation of its own, and only the gateway removed them after a failure. Puts, copies, completions, markers and renames all did that.
- **Fix.** `Target.missing_parent_count` binds a mutation to its nearest existing ancestor, and the planner creates the directories between. If the highest exists by then, the answer is `DIRECTORY_MOVED`, and the client resolves again. The gateway's cleanup and its loop of rename attempts are deleted.
- **Gain.** A key under n missing parents takes 1 mutation instead of n + 1. Not timed.
- **Cost.** Of concurrent puts into one new directory, each loser has a logged refusal and a second attempt. Before, those of one gateway waited for a single creation.

| option | why not |
| --- | --- |
| Hide a gateway's parent while it is empty | A listing of one level would have to read each subdirectory. |
| Log the intent, and let the reconciler remove the parents later | The commit is refused until then. |

Only a mutation with a guard may set the field, because that always takes the general planner. Java and Hadoop clients still create each parent by a call of its own, as their documentation says.
A gateway that dies between a delete and the removal of the emptied parent still leaves that parent until the client's retry.

**Tests.** `MissingParentsTest.killedGatewayLeavesNoParentWithoutItsKey` kills a simulated gateway at each millisecond of a put, a marker and a rename. All three failed without the fix.
A rename's fallback copy needs the id of the new parent, which the response now carries; `fileThatIsRenamedUnderNewParentsSurvivesAnOverwriteOfItsOldKey` covers that.
