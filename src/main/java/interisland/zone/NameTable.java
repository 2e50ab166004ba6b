package interisland.zone;

import interisland.dns.Name;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a zone's entries. Any thread may read it. Every access to a shard ends with a
 * reachability fence, since the memory goes when the layout does.
 *
 * @param signing only in a frozen version of a signed, whole zone
 */
record NameTable(
    Name apex, ShardMap layout, long version, TableFiles files, @Nullable Signing signing) {
  /** Another version of this table, which is not frozen. */
  NameTable at(long other, ShardMap itsLayout) {
    return new NameTable(apex, itsLayout, other, files, null);
  }

  /** Copies the entry of a name within the zone, if it has one. */
  boolean read(byte[] name, int from, int to, long hash, Node into) {
    try {
      int slot =
          layout.shard(hash).find(hash, name, from, to - from - apex.length(), version, into);
      return slot >= 0 && !into.has(Node.DELETED);
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  /** Readies the node for {@link TableWriter#write}. It is empty if the name has no entry. */
  void seek(byte[] name, int from, int to, long hash, Node into) {
    try {
      into.slot =
          layout.shard(hash).find(hash, name, from, to - from - apex.length(), version, into);
      if (into.slot < 0 || into.has(Node.DELETED)) {
        into.clear();
      }
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  boolean read(byte[] name, int from, int to, Node into) {
    return read(name, from, to, Name.hash(name, from, to - from), into);
  }

  boolean read(Name name, Node into) {
    return name.isWithin(apex) && read(name.wire(), 0, name.length(), name.hash(), into);
  }

  /** Finds the names with this tag. Only the writer may call, on its latest version. */
  void withTag(int tag, Namesakes into) {
    try {
      into.begin(apex, tag);
      Shard shard = layout.shard(lowestHash(tag));
      if (!shard.findNear(lowestHash(tag), version, into)) {
        into.list(this, shard.tagIndex(apex, version).withTag(tag));
      }
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  /**
   * The names whose {@link Node#outline} is wanted. Their order depends on the names alone, so it
   * is the same on every node.
   */
  Iterable<Name> names(Predicate<Node> wanted) {
    return () -> layout.shards().stream().flatMap(shard -> names(shard, wanted)).iterator();
  }

  /** Neighbouring shards come far apart, so that a table that is built from them grows evenly. */
  Iterable<RecordBatch> recordsByShard() {
    List<Shard> shards = new ArrayList<>(layout.shards());
    Collections.shuffle(shards, new SplittableRandom(0));
    return () -> new RecordBatches(apex, version, this, shards.iterator());
  }

  /** The records of a name that the table has. */
  Iterator<RecordBatch> recordsOf(Name name) {
    Node found = Node.outline();
    seek(name.wire(), 0, name.length(), name.hash(), found);
    return new RecordBatches(apex, version, this, List.of(layout.shard(name.hash())).iterator())
        .only(found.slot);
  }

  /** The memory that it takes. */
  long bytes() {
    return layout.shards().stream().mapToLong(Shard::capacity).sum();
  }

  void forEach(Predicate<Shard> wanted, Consumer<Node> visitor) {
    try {
      layout.shards().stream().filter(wanted).forEach(shard -> shard.forEach(version, visitor));
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  /** Keeps the shards' memory while the step reads it. */
  void keepFor(Runnable step) {
    try {
      step.run();
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  /** Makes something of a shard's image, which must not be kept. */
  <T> T fromImage(Shard shard, Function<ShardImage, T> maker) {
    try {
      return maker.apply(shard.image(apex, version));
    } finally {
      Reference.reachabilityFence(layout);
    }
  }

  private Stream<Name> names(Shard shard, Predicate<Node> wanted) {
    List<Name> names = new ArrayList<>();
    try {
      shard.forEachOutline(
          version,
          (node, _) -> {
            if (wanted.test(node)) {
              names.add(node.name(apex));
            }
          });
    } finally {
      Reference.reachabilityFence(layout);
    }
    names.sort(NameTrie.HASH_ORDER);
    return names.stream();
  }

  static long lowestHash(int tag) {
    return (long) tag << (Long.SIZE - Name.TAG_BITS);
  }
}
