package interisland.base.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** One of the records of a sealed interface. The map's first entry is the record's simple name. */
final class ChoiceBinding extends Binding {
  static final String TAG = "@type";

  private final Map<String, Class<?>> records = new HashMap<>();

  ChoiceBinding(Class<?> type) {
    if (!type.isSealed() || !isTagged(type)) {
      throw unsupported(type);
    }
    add(type);
  }

  private void add(Class<?> type) {
    if (type.isSealed()) {
      for (Class<?> each : type.getPermittedSubclasses()) {
        add(each);
      }
    } else if (records.put(type.getSimpleName(), type) != null) {
      throw unsupported("two records named " + type.getSimpleName());
    }
  }

  static boolean isTagged(Class<?> type) {
    for (Class<?> each : type.getInterfaces()) {
      if (isTagged(each)) {
        return true;
      }
    }
    return type.isAnnotationPresent(JsonTypeInfo.class);
  }

  static String readTag(JsonParser in) {
    require(in, JsonToken.START_OBJECT);
    if (!TAG.equals(in.nextName())) {
      throw new MalformedException("a record does not start with its kind");
    }
    in.nextToken();
    return ScalarBinding.text(in);
  }

  @Override
  void write(Object value, JsonGenerator out) {
    ofValue(value).write(value, out);
  }

  @Override
  Object read(JsonParser in) {
    Class<?> type = records.get(readTag(in));
    if (type == null) {
      throw new MalformedException("a record is of an unknown kind");
    }
    return ((ObjectBinding) of(type)).readEntries(in);
  }
}
