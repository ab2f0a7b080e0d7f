package io.listguard.hadoop.commit;

/** The two client paths of a rename. */
record Move(String source, String destination) {
  Move resolveChild(String name) {
    return new Move(source + "/" + name, (destination.equals("/") ? "" : destination) + "/" + name);
  }
}
