package interisland.base.codec;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A map whose keys are whole numbers, text or {@link Atom}s. */
final class MapBinding extends Binding {
  private final Supplier<Map<Object, @Nullable Object>> maker;
  private final Function<? super String, Object> keys;
  private final Binding values;

  MapBinding(Class<?> type, Class<?> key, Binding values) {
    this.values = values;
    if (type == Map.class) {
      maker = LinkedHashMap::new;
    } else if (type.isAssignableFrom(TreeMap.class)) {
      maker = TreeMap::new;
    } else if (type == ConcurrentSkipListMap.class) {
      maker = ConcurrentSkipListMap::new;
    } else {
      throw unsupported(type);
    }
    if (key == String.class) {
      keys = text -> text;
    } else if (key == Long.class) {
      keys = Long::valueOf;
    } else if (key == Integer.class) {
      keys = Integer::valueOf;
    } else {
      keys = ScalarBinding.atomMaker(key);
    }
  }

  @Override
  void write(Object value, JsonGenerator out) {
    out.writeStartObject(value);
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
      if (entry.getKey() instanceof Number number) {
        out.writePropertyId(number.longValue());
      } else {
        out.writeName(entry.getKey().toString());
      }
      values.writeOrNull(entry.getValue(), out);
    }
    out.writeEndObject();
  }

  @Override
  Object read(JsonParser in) {
    require(in, JsonToken.START_OBJECT);
    Map<Object, @Nullable Object> map = maker.get();
    for (String key; (key = in.nextName()) != null; ) {
      in.nextToken();
      map.put(keys.apply(key), values.readOrNull(in));
    }
    require(in, JsonToken.END_OBJECT);
    return map;
  }
}
