package io.listguard.verification.history;

/** Guesses the namespace from recent results, so that a workload can prefer calls that succeed. */
public final class NamespaceEstimate {
  private NamespaceModel model = new NamespaceModel(new ModelTree());

  public void addResult(Call call, Result result) {
    if (result instanceof Result.Applied) {
      model.executeCall(call);
    } else if (result instanceof Result.Listed listed
        && call.equals(new Call.ListDirectory("/", true))) {
      var tree = new ModelTree();
      listed.entries().forEach(entry -> tree.setEntry("/" + entry.name(), new Content(0, 0)));
      model = new NamespaceModel(tree);
    }
  }

  public boolean isLikelyToSucceed(Call call) {
    return model.findErrors(call).isEmpty();
  }
}
