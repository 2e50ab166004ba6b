package interisland.federation;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A view of a list that never changes, which finds an item by its key. Any thread may call. */
final class IndexedList<T> extends AbstractList<T> implements RandomAccess {
  private final List<T> items;
  private final Function<T, ?> key;
  private volatile @Nullable Map<Object, T> index;

  private IndexedList(List<T> items, Function<T, ?> key) {
    this.items = items;
    this.key = key;
  }

  /** A list that is indexed already keeps its index. */
  static <T> List<T> of(List<T> items, Function<T, ?> key) {
    return items instanceof IndexedList ? items : new IndexedList<>(items, key);
  }

  /** The first item with this key, in a list that {@link #of} gave. */
  static <T> @Nullable T find(List<T> indexed, Object key) {
    return ((IndexedList<T>) indexed).index().get(key);
  }

  private Map<Object, T> index() {
    Map<Object, T> known = index;
    if (known == null) {
      known = HashMap.newHashMap(items.size());
      for (T item : items) {
        known.putIfAbsent(key.apply(item), item);
      }
      index = known;
    }
    return known;
  }

  @Override
  public T get(int at) {
    return items.get(at);
  }

  @Override
  public int size() {
    return items.size();
  }
}
