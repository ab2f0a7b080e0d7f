# P48: A rename in an imported directory waited for the store during an outage

**Bug.** A lead of an independent tester (a model). Such a rename needs no store, but its reply waited 5 to 6 s for fallback copies that could not succeed. Nothing repeated them after the outage.

**Cause.** The reply waited until the store's retries had ended.

**Fix.** A node that still cannot read the store's clock 0.5 s after the rename replies then. Its copies are repeated (entry 610) for longer than it serves in an outage.

**What remains.** A node learns of an outage from its first failed reading, which takes 5 s, so the renames until then wait.

**Test.** `FallbackCopyTest.renameInAStoreOutageReturnsAtItsCutoffAndIsCopiedAfterTheOutage` failed before the fix.

**Cost.** A rename that is answered during an outage has no copy until the next attempt after it, which comes within a scan interval.
