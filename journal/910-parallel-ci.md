# CI runs the tests from one queue, on pinned cores

**Problem.** `.ci/run` took 54 minutes at 591756b7. `server`, `launcher`, `hadoop`, `verification` and `cli` form a dependency chain, and Maven
finishes a module's tests before it starts the next module, so `mvn -T` cannot overlap them. Most of the time one or two of 32 cores worked.
A package build took 532 CPU seconds with Error Prone, and 67 without it and with only the C1 compiler.

## Options

None of the losing options was built. They were judged from the structure of the build.

| option | why it lost or won |
| --- | --- |
| `mvn -T` and a larger `forkCount` | The chain still waits for each module's longest class. Forks are not pinned, so each sizes its pools for 32 cores. |
| JUnit's parallel execution | Tests share static clusters, and kill their nodes. One crash would lose every result. |
| One `mvn failsafe:integration-test` for each job | It needs the modules installed or rebuilt, and nothing would notice a test that no job selects. |
| A runner in Python | The README's test command would need more than JDK 17 and Maven. |
| **A runner in Java on JUnit's launcher** | Chosen: `listguard-test-runner`, which `bin/test` starts. |

## Design

- **The POMs stay the only configuration.** The build writes each module's test class path and the effective POM. The runner reads the excluded tags,
  system properties and environment variables from it, and refuses a Surefire or Failsafe parameter that it does not implement.
  It uses the plugins' default class name patterns. As under Failsafe, an integration test sees its module's jar, not `target/classes`.
- **Discovery is separate from execution.** One JVM for each module and kind lists the leaves of JUnit's plan. `jobs.txt` assigns them to jobs.
  A job fails unless it reports each of its IDs exactly once, so a JVM that exits early with status 0 fails too. A parameterized method or class is one leaf.
- **No core is shared.** A job gets 2, 4 or 8 cores, or all of them on a smaller machine. At about 0.6 cores a job, three tests had failed, probably from starvation.
  Jobs start strictly longest first. Letting small jobs pass a waiting one would leave the 8-core jobs for the end.
- **Each job is a Linux session**, and the runner kills the session when the job ends. A process group is not enough, because `timeout` and `set -m` create new ones.
  A marker in the environment is not either, because a test clears its child's environment.
- **A test JVM's heap is limited** to 4 GiB, or 8 GiB on 8 cores. The default would be 32 GiB each on the CI machine.
- **Lint is a second compilation** after the package phase, because a Maven profile cannot depend on the goal. `mvn verify` therefore compiles twice.
  The lint job runs it in a copy of the checkout. Both executions use the goal `testCompile`, since `compile` makes its output the module's artifact.

## Shared state that had to go

| state | now |
| --- | --- |
| Hadoop's `SharedCluster` deleted `target/cluster` | It is in the job's scratch directory. |
| Spark's class path file had a fixed name | The same. A file lock serializes Maven's downloads of Spark. |
| `ReplicaCluster` took unreserved ports from 20,000 to 32,000, which include the store checks' | It reserves a `PortRange`. The 40 ranges suffice for 8 concurrent cluster jobs. |
| jqwik's database in the module's directory | One for each job. |
| `bin/listguard` rebuilds the jars when a source file is newer | The store checks run the built distribution. |
| Three Spark programs shared a JVM | Each has its own, and its own job. |

`SimulationTest`'s 450 seeds stay one test, because its assertions are on their totals. They already run on all cores of their job.

## Wrong guesses

- `mvn verify -DskipTests` was meant to lint only. Failsafe 3.6.1 does not read `skipTests`, so the lint job started the integration tests. It now passes `-DskipITs` too.
- `mvn --quiet` printed "warnings found and -Werror specified" without the warnings.
- Lint got 4 cores, but it follows the chain of modules and used about 1.1. It now gets 2.

## Measurements

Single runs, each job on 2 cores of a machine whose other cores were saturated, so a job with its usual 4 should be no slower.

| job | seconds |
| --- | --- |
| `CommandLineIT` | 362 |
| lint | 357 |
| `ConcurrentSparkJobsIT` | 169 |
| `ExternalClientsIT` | 130 |
| `SparkIT` | 127 |
| `HadoopContractIT`, `ListingIT` | 108 each |
| `HiveCatalogJobs` | 98 |
| `DefaultCommitterIT` | 86 |
| the build | 79 |
| the check of Swift, with its installation | 65 |

The runner started its first job after about 22 s on 4 cores, which is the discovery. The largest sampled job, `ExternalClientsIT`, had 3.0 GB resident.
The first whole run on 32 cores took 13.6 minutes from a fresh clone, ordered by these times and by estimates: 114 jobs and 1,468 tests. Only the format check failed. `durations.txt` has that run's times.

`JobQueueTest` shows that a job fails on a failed invocation, a failed setup, a halted JVM, an early exit with status 0 and a timeout,
and that an orphan is killed. Discovery found every class with a test annotation, except three abstract ones and one whose tag is excluded.
