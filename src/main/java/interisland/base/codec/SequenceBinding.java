package interisland.base.codec;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** An array, a list or a sorted set, as an array that states its length. */
final class SequenceBinding extends Binding {
  private final Class<?> type;
  private final Binding element;

  SequenceBinding(Class<?> type, Binding element) {
    if (!type.isArray()
        && !type.isAssignableFrom(ArrayList.class)
        && !(type.isAssignableFrom(TreeSet.class) && SortedSet.class.isAssignableFrom(type))) {
      throw unsupported(type);
    }
    this.type = type;
    this.element = element;
  }

  @Override
  void write(Object value, JsonGenerator out) {
    if (value instanceof Collection<?> elements) {
      out.writeStartArray(value, elements.size());
      for (Object each : elements) {
        element.writeOrNull(each, out);
      }
    } else {
      int length = Array.getLength(value);
      out.writeStartArray(value, length);
      for (int i = 0; i < length; i++) {
        element.writeOrNull(Array.get(value, i), out);
      }
    }
    out.writeEndArray();
  }

  @Override
  Object read(JsonParser in) {
    require(in, JsonToken.START_ARRAY);
    List<@Nullable Object> elements = new ArrayList<>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      elements.add(element.readOrNull(in));
    }
    if (!type.isArray()) {
      return type.isInstance(elements) ? elements : new TreeSet<>(elements);
    }
    Object array = Array.newInstance(type.componentType(), elements.size());
    for (int i = 0; i < elements.size(); i++) {
      Array.set(array, i, elements.get(i));
    }
    return array;
  }
}
