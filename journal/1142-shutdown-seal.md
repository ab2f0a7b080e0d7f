# A planned reboot stopped the groups while another node was down

**Problem (K21).** A reboot erases the high-water mark, so a replica needs every other member before it votes. Entry 380 shows that a majority cannot do better without a witness.

**Decision.** After `node prepare-reboot`, a clean stop makes one other member of each group that witness. The seal must never outlive the next run of its replica, with whatever disk, or a restored image of the sealed disk would pass.

| danger | rule |
| --- | --- |
| The node starts again by its mark, and the seal remains. | The mark's flag is cleared before the deposit. |
| Two holders each accept it once. | There is one deposit, and no retry elsewhere. |
| The node recovers by the restart rule with another disk, and the seal remains. | The holder is a member of the group, so the rule must query it, and every such query ends the seal. |
| The deposit arrives after that query. | It needs a reservation, which the query ends too. |
| The holder's own disk is restored. | Seals are only in memory. |
| The replica was moved away and back, and so skipped the rule. | The seal names the epoch, and a majority must report the same one. This has no test. |

`node confirm-disk` skips the query if the holder is unreachable, so that combination is listed as not survived. The first four rules are in `experiments/rule-removal/seals.txt`, and their tests fail without them.

**Why a command, and not every clean stop.** The first rule takes the mark away. After a clean stop of all three nodes, the holders have lost their seals, and two nodes could no longer start without the third, which the manual promises.
Sealing only while a member is down has the same effect on the second node to stop. So the node must be told that a reboot follows.

An unplanned reboot still waits, and K21 stays for that case.
