package io.listguard.verification.history;

/** A failed check. docs/using/guarantees.md maps each kind to its guarantees. */
public record Violation(Kind kind, String message) {
  public enum Kind {
    NOT_LINEARIZABLE,
    ANSWERED_WITHOUT_QUORUM,
    PRUNED_WITHOUT_VERIFICATION,
    BUCKET_NOT_CONVERGED,
    /** Bytes or attributes left the bucket, although no call deleted or overwrote their file. */
    OBJECT_LOST,
    /** An object is visible, hidden or stored where the contract for direct writers forbids it. */
    DIRECT_WRITE_MISPLACED,
    /** A table's rows are not those of its committed jobs. */
    WRONG_ROWS,
    RESTORE_DIFFERS,
    /** A snapshot, an undelete or an expiry differs from a plain model of the namespace. */
    HISTORY_DIFFERS,
    REPLICAS_DIFFER,
    /** A partition's blocks and pending writes differ from a plain model of its slots. */
    STORED_SLOTS_DIFFER,
    PARTITION_OVERLOADED,
    /** A call was refused, or its outcome is unknown, although a quorum existed throughout. */
    CALL_FAILED,
    /** A call outlived its timeout, or a cluster without faults did not serve requests. */
    NO_PROGRESS,
    /** The run proves nothing: it had too little load, or the checker reached its step limit. */
    INCONCLUSIVE
  }

  @Override
  public String toString() {
    return kind + ": " + message;
  }
}
