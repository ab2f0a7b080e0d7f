# review-c 3: A hedged attempt was answered before the copies and deletes

**Bug.** Found by an independent tester (a model). If the requests before a reply (entries 500 to 502) took over 1 s, the call returned without them. They then reached the store while a producer was rewriting the keys.

**Cause.** The node waited for as long as the request may be queued. In a hedged attempt that is 200 ms, so the hedge found the logged result and answered first.

**Fix.** Each attempt has a separate `reply_timeout_millis`: two thirds of the call's remaining time.

Two attempts that claimed one key at the same instant also aborted each other, and neither sent the DELETE. Each now tries again until its timeout.
`DirectWriteLossTest.repeatedDeleteRequestAlsoWaitsForTheStore` showed that in CI.

**Test.** Both cases of `FallbackCopyTest.hedgedAttemptAlsoWaitsForTheStore` failed before the fix.

**Cost.** Such calls now take as long as their copies, and a hedge repeats those that have not ended.

**What remains.** Older clients and gateways do not send the field, so their hedges are still answered early.
