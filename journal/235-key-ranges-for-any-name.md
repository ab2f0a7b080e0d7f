# 235: Key ranges for any style of name

**Problem.** `StoreScanner` divided a listing only at a decimal or hexadecimal digit that a whole page shared. With the store at 20 ms, on 8 overloaded cores,
100,000 Spark names took 0.83 times as long through the gateway as from the store, and Base64 names 2.8 times.

The scanner now learns the alphabet from the first two characters in which each page's keys differ. A range of one value is still a longer prefix, so a wrong guess
is an empty page. A range of several values, or over a gap in the alphabet, has a start and an end key, and reads up to a page too much.

Simulated, for 10,000 names in pages of 100. The first two "before" figures are from entry 064; the old scanner was not run on the other names.

| names | round trips | requests | before |
| --- | --- | --- | --- |
| Spark, Hive | 7 | 111 | 8 and 120 |
| Trino | 8 | 129 | 10 and 110 |
| Base64 | 7 | 124 | |
| random letters after a word | 7 | 127 | |
| random CJK characters | 14 to 15 | 115 | |
| `customer=N/` | 9 | 162 | |
| one for each day | 17 | 372 | |

Dates are the worst case found: most guesses, such as the months 20 to 99, are empty. A large alphabet is learned slowly, so its first ranges are too wide.

**Not built.** Bisecting the key space needs no alphabet, but each empty range then returns a full page of repeated keys. Sharing a store read between different
queries lost for the reasons in entry 064. A delete in a merged directory still makes its own LIST and HEAD.

**Measured.** One run on 32 vCPUs, beside another cluster and with the gateway's prefetch: Base64 names took 1.1 s against the store's 2.3 s, and Spark's 2.1 s against 4.2 s.
The second store figure is inflated, because 100 pages need about 2.3 s.
