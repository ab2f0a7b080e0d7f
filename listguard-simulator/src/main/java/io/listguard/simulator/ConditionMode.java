package io.listguard.simulator;

/** What the store does with If-Match and If-None-Match on a write or a delete. */
public enum ConditionMode {
  /** Answers 501. */
  REFUSE,
  /** Applies the request whatever its condition. */
  IGNORE,
  /** Evaluates the condition atomically against the newest version, without lag. */
  HONOR
}
