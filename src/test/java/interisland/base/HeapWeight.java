package interisland.base;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** About how much memory some objects reach. Unlike a collection, it gives the same every time. */
public final class HeapWeight {
  private static final int HEADER_BYTES = 12;
  private static final int ENTRY_BYTES = 32;

  private HeapWeight() {}

  /** It leaves out the objects that pass the test, and what only those reach. */
  public static long of(Predicate<Object> apart, Object... roots) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> due = new ArrayDeque<>();
    Collections.addAll(due, roots);
    long bytes = 0;
    while (!due.isEmpty()) {
      Object next = due.pop();
      if (seen.add(next) && !apart.test(next)) {
        bytes += HEADER_BYTES + weigh(next, due);
      }
    }
    return bytes;
  }

  private static long weigh(Object object, Deque<Object> due) {
    return switch (object) {
      case byte[] bytes -> bytes.length;
      case long[] longs -> 8L * longs.length;
      case String text -> ENTRY_BYTES + text.length();
      case LongBuffer buffer -> 8L * buffer.capacity();
      case AtomicLongArray longs -> 8L * longs.length();
      case AtomicIntegerArray ints -> 4L * ints.length();
      case Object[] array -> 4L * reach(Stream.of(array), due);
      case Map<?, ?> map ->
          ENTRY_BYTES
              + ENTRY_BYTES
                  / 2
                  * reach(Stream.concat(map.keySet().stream(), map.values().stream()), due);
      case Set<?> set -> ENTRY_BYTES + ENTRY_BYTES * reach(set.stream(), due);
      case Collection<?> list -> ENTRY_BYTES + 4 * reach(list.stream(), due);
      default -> object.getClass().isArray() ? 4L * Array.getLength(object) : fields(object, due);
    };
  }

  private static long reach(Stream<?> objects, Deque<Object> due) {
    long count = 0;
    for (Object each : objects.toArray()) {
      count++;
      if (each != null) {
        due.push(each);
      }
    }
    return count;
  }

  private static long fields(Object object, Deque<Object> due) {
    long bytes = 0;
    for (Class<?> type = object.getClass();
        type.getName().startsWith("interisland.");
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          bytes += field.getType() == long.class ? 8 : 4;
          if (!field.getType().isPrimitive()) {
            var _ = reach(Stream.of(read(field, object)), due);
          }
        }
      }
    }
    return bytes;
  }

  private static Object read(Field field, Object object) {
    try {
      field.setAccessible(true);
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field.toString(), e);
    }
  }
}
