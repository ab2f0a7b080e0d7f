# One transient 400 turned conditions off

**Problem.** A proxy answered one conditional copy with 400 `IncompleteBody`. The node took that for "conditions are unsupported", sent the next 1,000 copies without
`If-None-Match`, and one of them replaced a producer's object. Four errors that ask for a retry also failed a `put` at once.

**Decision.**

- `ResponseReader` knows the retryable codes. A 408 of a mutation has an unknown outcome, because a proxy may have forwarded the request.
  A 304 is a false condition. It had counted as a refused one, which led to an unconditional overwrite.
- An unknown 400 stays ambiguous, so `OptionalCondition` needs evidence. A request is refused three times before it is sent without its condition.
  Later requests omit it only after three such requests, each begun after the previous one ended, since one short fault hits all concurrent requests.
- After one success with the condition, it is never omitted again.

| option | why it lost |
| --- | --- |
| Only the table of codes | It cannot list every proxy's 400. |
| Only 501 means unsupported | A store that refuses the header with 400 would never converge. |
| A 412 proves support | The 412 of a copy may be due to its source. |
| A probe at start-up | One ambiguous answer would decide again, and support differs by request type (160). |

**Cost.** On a store that refuses conditions, a node's first three batches send four requests for each object instead of two for the first batch, and then 3 in 1,000 are refused instead of 1.

**Other switches of this kind** were read. `requiresDigest`, `isCeph` and `mayHaveLocks` only add checks. `MultipartEtagDefect` needs two contradictions a lag bound apart.
Tags and grants count as absent only after a 501.
