# tools 14: `status` and `protect` failed while one node was cut off

**Bug.** Found by a rerun of a script of an independent tester (a model), on a loaded machine. It had passed when it was written.
With node 0 cut off from its peers, `status` and `protect` each failed twice. `ls`, `token` and `backup` did not.

**Cause.** `status` accepted the first answer, and a cut-off node finds no quorum. An admin request went to another node only after the first had failed it, which could take the command's whole timeout.

**Fix.** If the first node reports an outage, `status` asks every node, and prints an answer that finds the cluster available if there is one.
Requests about tokens and protections go to another node after 1 s of silence, as a client's calls do. A late copy of each changes nothing.

**Tests.** `RetryTest.statusIsUnavailableOnlyIfNoNodeFindsAQuorum` and `protectIsSentToAnotherNodeWhileOneIsCutOff` failed without the fix.
The script is `experiments/reproductions/tools/held_operator_commands_with_one_node_cut_off.py`.

**Cost.** `status` makes a second round of requests when the cluster is unavailable, and a node can take 3 s to answer.
