package io.listguard.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behavior and fails because of an open bug. The build fails if
 * the test passes, or fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssueExtension.class)
public @interface KnownIssue {
  /** The bug's name in docs/known-issues.md: lowercase words joined by hyphens. */
  String id();

  /** Text that the message of the test's {@link AssertionError} must contain. */
  String failure();
}
