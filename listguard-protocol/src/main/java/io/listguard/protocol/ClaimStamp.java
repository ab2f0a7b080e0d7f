package io.listguard.protocol;

/** The user metadata that holds the id of the claim under which the reconciler wrote an object. */
public final class ClaimStamp {
  public static final String NAME = "listguard-claim";

  private ClaimStamp() {}
}
