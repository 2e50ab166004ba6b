package interisland.zone;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Which shard holds each range of hashes (extendible hashing). Its table's writer changes it only
 * until a snapshot shares it. A shard is freed once no reachable layout lists it.
 */
final class ShardMap {
  private static final Cleaner CLEANER = Cleaner.create();

  private final Shard[] shards;
  private final int depth;

  /**
   * Takes shards that cover each hash once, or each of a range, and leaves places for shards this
   * deep.
   */
  ShardMap(List<Shard> covering, int minDepth) {
    int deepest = minDepth;
    for (Shard shard : covering) {
      deepest = Math.max(deepest, shard.depth);
    }
    depth = deepest;
    Shard[] places = new Shard[1 << depth];
    shards = places;
    covering.forEach(this::place);
    CLEANER.register(this, () -> distinct(places).forEach(Shard::release));
  }

  /** Takes the shards from the layouts of ranges that cover each hash once. */
  static ShardMap joined(List<ShardMap> ranges) {
    List<Shard> all = new ArrayList<>();
    ranges.forEach(range -> all.addAll(range.shards()));
    ShardMap whole = new ShardMap(all, 0);
    ranges.forEach(ShardMap::clear);
    return whole;
  }

  /** False only in the layout of a range. */
  boolean covers(long hash) {
    return shard(hash) != null;
  }

  int depth() {
    return depth;
  }

  Shard shard(long hash) {
    return shards[(int) (hash >>> 1 >>> (Long.SIZE - 1 - depth))];
  }

  @SuppressWarnings("ReferenceEquality") // a shard is its block
  boolean lists(Shard shard) {
    return shards[shard.prefix << (depth - shard.depth)] == shard;
  }

  /** In the order of their hashes. */
  List<Shard> shards() {
    return distinct(shards);
  }

  void replace(Shard old, List<Shard> parts) {
    try {
      parts.forEach(this::place);
      old.release();
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  ShardMap copy(int minDepth) {
    try {
      return new ShardMap(shards(), minDepth);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Hands the shards to a deeper layout, when no snapshot shares this one. */
  ShardMap deepen(int minDepth) {
    try {
      ShardMap deeper = copy(minDepth);
      clear();
      return deeper;
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Lets go of the shards, when no snapshot shares this layout. */
  void clear() {
    try {
      shards().forEach(Shard::release);
      Arrays.fill(shards, null);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private void place(Shard shard) {
    int shift = depth - shard.depth;
    shard.retain();
    Arrays.fill(shards, shard.prefix << shift, (shard.prefix + 1) << shift, shard);
  }

  private static List<Shard> distinct(Shard[] places) {
    List<Shard> shards = new ArrayList<>(places.length);
    for (int at = 0; at < places.length; ) {
      Shard shard = places[at];
      if (shard != null) {
        shards.add(shard);
      }
      at += shard == null ? 1 : places.length >> shard.depth;
    }
    return shards;
  }
}
