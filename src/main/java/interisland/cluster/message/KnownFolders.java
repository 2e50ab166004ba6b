package interisland.cluster.message;

import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Which data folder each peer is, as the latest {@link Incarnation} that this node has accepted.
 * The log and the fence both count only a folder that follows it. The raft loop owns it.
 */
final class KnownFolders {
  private final Member self;
  private final BiConsumer<Member, Incarnation> fence;
  private final Map<Member, Incarnation> latest = new HashMap<>();
  private @Nullable LogStore log;

  KnownFolders(Member self, BiConsumer<Member, Incarnation> fence) {
    this.self = self;
    this.fence = fence;
  }

  Incarnation of(Member peer) {
    return latest.getOrDefault(peer, Incarnation.NONE);
  }

  /**
   * Takes the word of a log or of a third member for a later folder than this node knows. Returns
   * whether it was one.
   */
  boolean learn(Member peer, Incarnation folder) {
    boolean later = !peer.equals(self) && folder.origin() > of(peer).origin();
    if (later) {
      accept(peer, folder);
    }
    return later;
  }

  /** A new run or folder is durable on return, so a greeting that repeats it is a promise. */
  void accept(Member peer, Incarnation folder) {
    Incarnation before = of(peer);
    if (folder.equals(before)) {
      return;
    }
    fence.accept(peer, folder);
    if (log != null) {
      log.remember(peer, folder);
      if (!folder.sharesRunWith(before)) {
        log.sync();
      }
    }
    latest.put(peer, folder);
  }

  /** Keeps them in this log from now on, or in memory alone if there is none. */
  void keepIn(@Nullable LogStore trusted) {
    log = trusted;
    if (trusted != null && !trusted.peers().equals(latest)) {
      copyTo(trusted);
      trusted.sync();
    }
  }

  Map<Member, Incarnation> all() {
    return Collections.unmodifiableMap(latest);
  }

  void copyTo(LogStore other) {
    latest.forEach(other::remember);
  }

  /** Incarnations mean nothing in another cluster. */
  void clear() {
    latest.keySet().forEach(peer -> fence.accept(peer, Incarnation.NONE));
    latest.clear();
  }
}
