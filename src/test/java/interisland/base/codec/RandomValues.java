package interisland.base.codec;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.link.frame.Ranges;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Makes up values of any stored type, with many that are null, empty, zero or extreme. */
final class RandomValues {
  private static final int TRIES = 3000;

  private final Random random;

  RandomValues(Random random) {
    this.random = random;
  }

  /** Throws {@link UnsupportedOperationException} for a type that holds what is never stored. */
  Object of(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      return container((Class<?>) generic.getRawType(), generic.getActualTypeArguments());
    }
    if (!(type instanceof Class<?> plain)) {
      throw new UnsupportedOperationException(type.toString());
    }
    if (plain.isArray() && plain != byte[].class) {
      Object array = Array.newInstance(plain.componentType(), random.nextInt(3));
      for (int i = 0; i < Array.getLength(array); i++) {
        Array.set(array, i, of(plain.componentType()));
      }
      return array;
    } else if (plain.isEnum()) {
      return pick(plain.getEnumConstants());
    } else if (plain.isSealed() && plain.isInterface()) {
      return of(pick(plain.getPermittedSubclasses()));
    }
    return switch (plain.getSimpleName()) {
      case "long", "Long" -> number();
      case "int", "Integer" -> (int) number();
      case "double", "Double" -> pick(0.0, 0.5, 1.0, random.nextDouble());
      case "boolean", "Boolean" -> random.nextBoolean();
      case "String" ->
          pick("", "mars", "earth", "192.0.2.1:53", "ünï\uD83D\uDE80", "x".repeat(5000));
      case "byte[]" -> bytes(pick(0, 4, 16, 32, 32, 64, 300));
      case "Path" -> Path.of(pick("/srv/data", "/srv/a b%"));
      case "Name" -> Name.of(pick(".", "earth.", "a\\.b\\200.mars."));
      case "ZonePattern" -> ZonePattern.of(pick("*.", "earth.", "*.mars."));
      case "Ranges" -> Ranges.read(pick(new byte[0], new byte[] {1, 2, 3, 4}));
      default -> object(plain);
    };
  }

  private Object container(Class<?> raw, Type[] parts) throws ReflectiveOperationException {
    int size = pick(0, 1, 1, 2);
    if (Map.class.isAssignableFrom(raw)) {
      Map<Object, Object> map = raw.isInterface() ? new TreeMap<>() : new ConcurrentSkipListMap<>();
      for (int i = 0; i < size; i++) {
        map.put(of(parts[0]), of(parts[1]));
      }
      return map;
    } else if (!Collection.class.isAssignableFrom(raw)) {
      throw new UnsupportedOperationException(raw.toString());
    }
    Collection<Object> elements = raw == List.class ? new ArrayList<>() : new TreeSet<>();
    for (int i = 0; i < size; i++) {
      elements.add(of(parts[0]));
    }
    return elements;
  }

  private Object object(Class<?> type) throws ReflectiveOperationException {
    List<Field> fields = StoredTypes.fields(type);
    if (type.isRecord()) {
      return record(type, fields);
    } else if (fields.isEmpty()) {
      throw new UnsupportedOperationException(type.toString());
    }
    Constructor<?> constructor = type.getDeclaredConstructor();
    constructor.setAccessible(true);
    Object made = constructor.newInstance();
    for (Field field : fields) {
      if (random.nextInt(4) > 0) {
        field.setAccessible(true);
        field.set(made, part(field));
      }
    }
    return made;
  }

  /** Many constructors refuse most values. */
  private Object record(Class<?> type, List<Field> fields) throws ReflectiveOperationException {
    Constructor<?> constructor =
        type.getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    for (int tries = 1; ; tries++) {
      List<@Nullable Object> parts = new ArrayList<>();
      for (Field field : fields) {
        parts.add(part(field));
      }
      try {
        return constructor.newInstance(parts.toArray());
      } catch (InvocationTargetException refused) {
        if (tries == TRIES) {
          throw refused;
        }
      }
    }
  }

  private @Nullable Object part(Field field) throws ReflectiveOperationException {
    return field.getType().isPrimitive() || random.nextInt(6) > 0
        ? of(field.getGenericType())
        : null;
  }

  private long number() {
    return pick(0L, 0L, 1L, 2L, 53L, 1300L, 100_000L, -1L, Long.MIN_VALUE, random.nextLong());
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
