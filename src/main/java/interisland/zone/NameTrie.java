package interisland.zone;

import interisland.dns.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from names, which shares all but a path with its next version. Unlike a library
 * map, it can be searched with a part of an array and no key object.
 */
final class NameTrie<V> {
  static final Comparator<Name> HASH_ORDER =
      (a, b) -> a.hash() == b.hash() ? a.compareTo(b) : Long.compareUnsigned(a.hash(), b.hash());

  private static final int BITS = 4;

  private sealed interface Part<V> {}

  @SuppressWarnings("ArrayRecordComponent") // a list would cost each level another cache miss
  private record Branch<V>(@Nullable Part<V>[] children) implements Part<V> {}

  /** The names of one hash, in order. */
  private record Leaf<V>(Name name, V value, @Nullable Leaf<V> next) implements Part<V> {}

  private final @Nullable Part<V> root;

  /** Bit {@code n % 64} is set if a name of n bytes has ever been here. */
  private final long lengths;

  private final int size;

  NameTrie() {
    this(null, 0, 0);
  }

  private NameTrie(@Nullable Part<V> root, long lengths, int size) {
    this.size = size;
    this.root = root;
    this.lengths = lengths;
  }

  @Nullable V get(byte[] name, int from, int to) {
    if ((lengths >>> (to - from) & 1) == 0) {
      return null;
    }
    long hash = Name.hash(name, from, to - from);
    Part<V> part = root;
    for (int shift = 0; part instanceof Branch<V> branch; shift += BITS) {
      part = branch.children()[index(hash, shift)];
    }
    for (Leaf<V> leaf = (Leaf<V>) part; leaf != null; leaf = leaf.next()) {
      if (Arrays.equals(leaf.name().wire(), 0, leaf.name().length(), name, from, to)) {
        return leaf.value();
      }
    }
    return null;
  }

  /** Sets a name's value, or with null removes it. */
  NameTrie<V> with(Name name, @Nullable V value) {
    int more = (value == null ? 0 : 1) - (get(name.wire(), 0, name.length()) == null ? 0 : 1);
    return new NameTrie<>(with(root, 0, name, value), lengths | 1L << name.length(), size + more);
  }

  int size() {
    return size;
  }

  /** In {@link #HASH_ORDER}. */
  List<V> values() {
    List<V> values = new ArrayList<>();
    collect(root, values);
    return values;
  }

  private @Nullable Part<V> with(@Nullable Part<V> part, int shift, Name name, @Nullable V value) {
    @Nullable Part<V>[] children;
    if (part instanceof Branch<V> branch) {
      children = branch.children().clone();
    } else if (part instanceof Leaf<V> leaf && leaf.name().hash() != name.hash()) {
      children = noChildren();
      children[index(leaf.name().hash(), shift)] = leaf;
    } else {
      return chain((Leaf<V>) part, name, value);
    }
    int index = index(name.hash(), shift);
    children[index] = with(children[index], shift + BITS, name, value);
    return value == null && Arrays.stream(children).allMatch(Objects::isNull)
        ? null
        : new Branch<>(children);
  }

  @SuppressWarnings("unchecked") // it is empty
  private @Nullable Part<V>[] noChildren() {
    return (Part<V>[]) new Part<?>[1 << BITS];
  }

  private @Nullable Leaf<V> chain(@Nullable Leaf<V> leaf, Name name, @Nullable V value) {
    Leaf<V> rest = leaf;
    if (leaf != null && leaf.name().equals(name)) {
      rest = leaf.next();
    } else if (leaf != null && leaf.name().compareTo(name) < 0) {
      return new Leaf<>(leaf.name(), leaf.value(), chain(leaf.next(), name, value));
    }
    return value == null ? rest : new Leaf<>(name, value, rest);
  }

  private void collect(@Nullable Part<V> part, List<V> values) {
    if (part instanceof Branch<V> branch) {
      for (Part<V> child : branch.children()) {
        collect(child, values);
      }
    } else if (part instanceof Leaf<V> leaf) {
      values.add(leaf.value());
      collect(leaf.next(), values);
    }
  }

  private static int index(long hash, int shift) {
    return (int) (hash << shift >>> (Long.SIZE - BITS));
  }
}
