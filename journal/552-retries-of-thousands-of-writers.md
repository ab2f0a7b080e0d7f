# 6,000 writers cause no hang or retry storm in the client

ID: K19. Found by: the journal (entry 367), which did not count the retries.

`RetryTest.thousandsOfWritersEndWithBoundedRetries` starts 6,000 creates on one client, in simulated time, against three model nodes that serve none of them.

| every node | attempts for each create |
| --- | --- |
| answers `OVERLOADED` at once | 18 |
| answers `UNAVAILABLE` after 2 s | 7 |
| does not answer | 3 |

Every call ends within 10 s, no attempt follows, and the next create succeeds. The test passes without a change to the client.
It has no sockets, threads or real nodes, so it does not explain the failures on a saturated machine. Those depend on the machine's speed, and have no deterministic test.

An expected-failure test was considered again. A simulated task takes no time, so a simulated node cannot saturate. With a cost for each task, the chosen cost would decide whether 6,000 calls meet their timeout, which is an assertion of speed.

The same holds for K49. Slowing every step by a factor is equivalent to dividing the timeout by it, and a call must fail at its timeout (P54). So every implementation fails at some factor,
and a test that only a better one passes must pick a factor between the two, which asserts a speed. What does not depend on a factor is that a retried call commits at last.
`LockTimeoutTest` checks that, and its open case is K23.
