package interisland.base.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A record, or a class with fields and a constructor without parameters. See {@link Cbor}. */
final class ObjectBinding extends Binding {
  private final boolean record;
  private final boolean asArray;
  private final @Nullable String tag;
  private final Constructor<?> constructor;
  private final StoredField[] fields;
  private final Map<String, Integer> places = new HashMap<>();

  ObjectBinding(Class<?> type) {
    record = type.isRecord();
    JsonFormat format = type.getAnnotation(JsonFormat.class);
    asArray = format != null && format.shape() == JsonFormat.Shape.ARRAY;
    tag = ChoiceBinding.isTagged(type) ? type.getSimpleName() : null;
    if (type.getClassLoader() == null
        || (record ? asArray && tag != null : asArray || type.getSuperclass() != Object.class)) {
      throw unsupported(type);
    }
    List<Field> declared = declaredFields(type);
    Class<?>[] parameters = new Class<?>[record ? declared.size() : 0];
    for (int i = 0; i < parameters.length; i++) {
      parameters[i] = declared.get(i).getType();
    }
    try {
      constructor = type.getDeclaredConstructor(parameters);
    } catch (NoSuchMethodException e) {
      throw failure(e);
    }
    constructor.setAccessible(true);
    JsonInclude marked = type.getAnnotation(JsonInclude.class);
    Include include = marked == null ? Include.ALWAYS : marked.value();
    Object fresh = include == Include.NON_DEFAULT && !record ? construct() : null;
    List<StoredField> stored = new ArrayList<>();
    for (Field field : declared) {
      stored.add(new StoredField(field, include, fresh));
    }
    if (!record) {
      stored.sort(Comparator.comparing(field -> field.key().getValue()));
    }
    fields = stored.toArray(new StoredField[0]);
    for (int i = 0; i < fields.length; i++) {
      places.put(fields[i].key().getValue(), i);
    }
  }

  /** A record's are in the order of its components. */
  private static List<Field> declaredFields(Class<?> type) {
    boolean all = type.isRecord() || type.isAnnotationPresent(JsonAutoDetect.class);
    List<Field> found = new ArrayList<>();
    for (Field field : type.getDeclaredFields()) {
      int modifiers = field.getModifiers();
      if ((modifiers & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
          && (all || Modifier.isPublic(modifiers))) {
        found.add(field);
      }
    }
    return found;
  }

  @Override
  void write(Object value, JsonGenerator out) {
    if (asArray) {
      out.writeStartArray(value, fields.length);
      for (StoredField field : fields) {
        Object part = field.in(value);
        field.binding().writeOrNull(field.isLeftOut(part) ? null : part, out);
      }
      out.writeEndArray();
      return;
    }
    out.writeStartObject(value);
    if (tag != null) {
      out.writeStringProperty(ChoiceBinding.TAG, tag);
    }
    for (StoredField field : fields) {
      Object part = field.in(value);
      if (!field.isLeftOut(part)) {
        out.writeName(field.key());
        field.binding().writeOrNull(part, out);
      }
    }
    out.writeEndObject();
  }

  @Override
  Object read(JsonParser in) {
    if (asArray) {
      return readElements(in);
    }
    if (tag == null) {
      require(in, JsonToken.START_OBJECT);
    } else if (!tag.equals(ChoiceBinding.readTag(in))) {
      throw new MalformedException("a record is of another kind");
    }
    return readEntries(in);
  }

  private Object readElements(JsonParser in) {
    require(in, JsonToken.START_ARRAY);
    @Nullable Object[] parts = new Object[fields.length];
    for (int i = 0; in.nextToken() != JsonToken.END_ARRAY; i++) {
      if (i < fields.length) {
        parts[i] = fields[i].read(in);
      } else {
        skip(in);
      }
    }
    return complete(parts);
  }

  /** Reads the rest of a map that has been begun. */
  Object readEntries(JsonParser in) {
    Object made = record ? null : construct();
    @Nullable Object[] parts = new Object[record ? fields.length : 0];
    for (String key; (key = in.nextName()) != null; ) {
      in.nextToken();
      Integer place = places.get(key);
      if (place == null) {
        skip(in);
      } else if (made == null) {
        parts[place] = fields[place].read(in);
      } else {
        fields[place].set(made, fields[place].read(in));
      }
    }
    require(in, JsonToken.END_OBJECT);
    return made != null ? made : complete(parts);
  }

  private static void skip(JsonParser in) {
    if (!in.hasCurrentToken()) {
      throw new MalformedException("the data ends early");
    }
    in.skipChildren();
  }

  private Object complete(@Nullable Object[] parts) {
    for (int i = 0; i < parts.length; i++) {
      if (parts[i] == null) {
        parts[i] = fields[i].absent();
      }
    }
    return construct(parts);
  }

  private Object construct(@Nullable Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw failure(e);
    }
  }
}
