# tools 14: `status` and `protect` failed while one node was cut off

**Bug.** Open. Found by a rerun of a script of an independent tester (a model), on a loaded machine. It had passed when it was written.
With node 0 cut off from its peers, `status` and `protect` each failed twice. `ls`, `token` and `backup` did not.

**Cause.** Not traced. The error of `protect` names nodes 1 and 2 as unreachable, so it was node 0's answer.

**Fix.** None was tried.

**Test.** None in the build. The script is `experiments/reproductions/tools/held_operator_commands_with_one_node_cut_off.py`.
