package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.listguard.protocol.wire.ErrorCode.DIRECTORY_NOT_EMPTY;
import static io.listguard.protocol.wire.ErrorCode.NOT_FOUND;
import static io.listguard.verification.faults.Scenarios.getRandom;
import static io.listguard.verification.faults.Scenarios.sleepUpTo;
import static io.listguard.verification.history.DirectWriteModel.CONCURRENCY_WINDOW;

import io.listguard.verification.history.Content;
import io.listguard.verification.history.DirectWriteModel.Version;
import java.time.Duration;

/** The sequences of direct writes and calls that a {@link DirectTree} receives. */
enum DirectScenario {
  /** A client empties and removes a directory in which a direct writer has just started a tree. */
  SIBLING_TREE {
    @Override
    void runSteps(DirectTree tree) {
      tree.writeObjects("team/migrated/old", "source/part-0");
      tree.awaitLag();
      // Once the store lists this object, the directory is no longer empty.
      if (getRandom().nextBoolean()) {
        tree.writeObjects("team/legacy/before");
      }
      switch (getRandom().nextInt(4)) {
        case 0 -> tree.deleteObject("team/migrated/old");
        case 1 -> tree.renamePath("team/migrated/old", "moved");
        case 2 -> {
          tree.deletePath("team/migrated", /* recursive= */ true);
          tree.deletePath("team", /* recursive= */ false, DIRECTORY_NOT_EMPTY);
        }
        default -> {
          tree.deletePath("team/migrated", /* recursive= */ true);
          tree.replaceDirectory("source", "team");
        }
      }
      tree.writeObjects("team/legacy/concurrent");
      sleepUpTo(CONCURRENCY_WINDOW.multipliedBy(2));
      tree.writeObjects("team/legacy/after");
    }
  },

  /** The index may know the older version from an import. */
  RENAME_AFTER_OVERWRITE {
    @Override
    void runSteps(DirectTree tree) {
      writeAndOverwrite(tree, "table/file");
      sleepUpTo(tree.getLagBound().dividedBy(2));
      if (getRandom().nextBoolean()) {
        tree.renamePath("table/file", "table/renamed");
      } else {
        tree.renamePath("table", "renamed");
      }
      tree.watchFiles(tree.getLagBound(), "table/file");
    }
  },

  DELETE_AFTER_OVERWRITE {
    @Override
    void runSteps(DirectTree tree) {
      writeAndOverwrite(tree, "table/file");
      sleepUpTo(getRandom().nextBoolean() ? Duration.ZERO : CONCURRENCY_WINDOW.multipliedBy(2));
      tree.deleteFile("table/file");
      tree.watchFiles(getWatchDuration(tree), "table/file");
    }
  },

  /** The store may not list the object yet when its delete arrives. */
  DELETE_OF_NEW_OBJECT {
    @Override
    void runSteps(DirectTree tree) {
      tree.writeObjects("table/kept");
      tree.awaitLag();
      tree.watchFiles(Duration.ZERO, getRandom().nextBoolean() ? "table/file" : "table/kept");
      tree.writeObjects("table/file");
      if (getRandom().nextInt(4) == 0) {
        tree.deletePath("table/file", /* recursive= */ false, NOT_FOUND);
      } else {
        tree.deleteObject("table/file");
      }
      tree.watchFiles(getWatchDuration(tree), "table/file");
    }
  },

  /** Nothing lists the tree, so that every LIST in the request log is ListGuard's own check. */
  REWRITE_AFTER_DELETE {
    @Override
    void runSteps(DirectTree tree) {
      Version version = tree.generateVersion();
      if (getRandom().nextBoolean()) {
        version = new Version(new Content(0, 0), version.attributes());
      }
      tree.writeObject("table/_SUCCESS", version, /* hidden= */ false);
      tree.writeObjects("table/part-0");
      tree.awaitLag();
      if (getRandom().nextInt(3) == 0) {
        tree.deletePath("table", /* recursive= */ true);
      } else {
        tree.deleteFile("table/_SUCCESS");
      }
      sleepUninterruptibly(getRandom().nextInt(4) == 0 ? Duration.ZERO : CONCURRENCY_WINDOW);
      sleepUpTo(CONCURRENCY_WINDOW);
      tree.writeObject(
          "table/_SUCCESS",
          getRandom().nextInt(4) == 0 ? tree.generateVersion() : version,
          /* hidden= */ false);
    }
  },

  /** A straggler writes under the old prefix of a renamed or deleted directory. */
  LATE_WRITES {
    @Override
    void runSteps(DirectTree tree) {
      tree.writeObjects("job/part-0", "job/day=1/part-0");
      tree.awaitLag();
      tree.writeObjects("job/day=2/recent");
      if (getRandom().nextInt(3) == 0) {
        tree.deletePath("job", /* recursive= */ true);
      } else {
        tree.renamePath("job", "output");
      }
      tree.writeObjects("job/concurrent");
      sleepUninterruptibly(CONCURRENCY_WINDOW);
      tree.writeObjects("job/late", "job/day=1/late", "job/day=3/late");
      tree.watchFiles(getWatchDuration(tree), "output/late");
    }
  },

  /** An object whose key ends in a slash has content. */
  MARKER_WITH_CONTENT {
    @Override
    void runSteps(DirectTree tree) {
      tree.writeObjects("site/page/", "site/page/child", "source/part-0");
      tree.awaitLag();
      if (getRandom().nextBoolean()) {
        tree.deleteFile("site/page/child");
        if (getRandom().nextBoolean()) {
          tree.deletePath("site/page", /* recursive= */ false, DIRECTORY_NOT_EMPTY);
        } else {
          tree.replaceDirectory("source", "site/page");
        }
      } else if (getRandom().nextBoolean()) {
        tree.renamePath("site", "renamed");
      } else {
        tree.renamePath("site/page", "renamed");
      }
    }
  },

  /** A direct writer writes into a directory that ListGuard created. */
  AUTHORITATIVE_DIRECTORY {
    @Override
    void runSteps(DirectTree tree) {
      tree.awaitLag();
      tree.createDirectory("owned");
      tree.putFile("owned/file");
      // A write within this window is concurrent with the directory's creation, and may be listed.
      sleepUninterruptibly(CONCURRENCY_WINDOW);
      tree.writeObject("owned/direct", tree.generateVersion(), /* hidden= */ true);
      tree.writeObject("owned/day=1/direct", tree.generateVersion(), /* hidden= */ true);
      tree.watchFiles(tree.getLagBound(), "owned/direct");
      switch (getRandom().nextInt(5)) {
        case 0 -> tree.importDirectory("owned");
        case 1 -> tree.renamePath("owned", "renamed");
        case 2 -> {
          tree.deletePath("owned/file", /* recursive= */ false);
          tree.deletePath("owned", /* recursive= */ false, DIRECTORY_NOT_EMPTY);
        }
        case 3 -> tree.deletePath("owned", /* recursive= */ true);
        default -> tree.renamePath("owned/file", "owned/renamed");
      }
    }
  },

  /** A direct writer writes just before an adoption, and goes on after it. */
  ADOPTED_DIRECTORY {
    @Override
    void runSteps(DirectTree tree) {
      tree.writeObjects("table/a/part-0", "table/a/part-1", "table/b/part-0");
      tree.awaitLag();
      tree.writeObjects("table/a/recent");
      tree.changeMode("table", /* exclusive= */ true);
      tree.writeObject("table/a/late", tree.generateVersion(), /* hidden= */ true);
      tree.writeObject("table/new/late", tree.generateVersion(), /* hidden= */ true);
      sleepUpTo(tree.getLagBound());
      int action = getRandom().nextInt(4);
      switch (action) {
        case 0 -> tree.deleteFile("table/a/part-0");
        case 1 -> tree.renamePath("table/a/recent", "table/b/renamed");
        case 2 -> tree.renamePath("table/a", "table/c");
        default -> tree.deletePath("table/a", /* recursive= */ true);
      }
      tree.watchFiles(tree.getLagBound(), "table/a/late", "table/new/late");
      // A restore shows the hidden writes of a directory that is still merged.
      tree.awaitFirstUseImport("table");
      if (action < 2) {
        tree.awaitFirstUseImport("table/a");
      }
    }
  },

  /** A direct writer returns to a part of an adopted tree that no call has used. */
  RELEASED_DIRECTORY {
    @Override
    void runSteps(DirectTree tree) {
      tree.writeObjects("table/used/part-0", "table/used/part-1", "table/landing/part-0");
      tree.awaitLag();
      tree.changeMode("table", /* exclusive= */ true);
      tree.deleteFile("table/used/part-0");
      tree.changeMode(
          getRandom().nextBoolean() ? "table" : "table/landing", /* exclusive= */ false);
      tree.writeObjects("table/landing/late");
      tree.awaitLag();
      tree.renamePath("table/landing/part-0", "table/landing/renamed");
    }
  },

  /** Objects are adopted or imported, copied and renamed. */
  ATTRIBUTES {
    @Override
    void runSteps(DirectTree tree) {
      Version version = tree.generateVersion();
      tree.writeObject("table/file", version, /* hidden= */ false);
      tree.writeObjects("table/day=1/part-0", "table/day=2/part-0");
      tree.awaitLag();
      if (getRandom().nextBoolean()) {
        tree.importDirectory("table");
      }
      tree.copyFile("table/file", version, "table/copy");
      tree.renamePath("table/file", "table/renamed");
      sleepUpTo(getWatchDuration(tree));
      tree.renamePath("table/day=1", "table/day=3");
    }
  };

  abstract void runSteps(DirectTree tree);

  private static void writeAndOverwrite(DirectTree tree, String name) {
    tree.writeObjects(name, "table/kept");
    tree.awaitLag();
    if (getRandom().nextInt(3) == 0) {
      tree.importDirectory("table");
    }
    tree.writeObjects(name);
  }

  /** Covers the reconciler's requests and their verification, unless a fault delays them. */
  private static Duration getWatchDuration(DirectTree tree) {
    return tree.getLagBound().multipliedBy(3).plus(CONCURRENCY_WINDOW);
  }
}
