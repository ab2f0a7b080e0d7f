package io.listguard.client.merge;

/** The two client paths of a rename. */
public record Move(String source, String destination) {
  public Move resolveChild(String name) {
    return new Move(source + "/" + name, (destination.equals("/") ? "" : destination) + "/" + name);
  }
}
