package interisland.base.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.annotation.Annotation;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/** One field of a stored object: its key, when it is left out, and what stands for it then. */
final class StoredField {
  private final Field field;
  private final SerializableString key;
  private final Include include;
  private final boolean emptyIfAbsent;

  /** Under {@code NON_DEFAULT}, the value that is left out. */
  private final @Nullable Object usual;

  /** Made at its first use, since a type may hold itself, and many fields are always null. */
  private volatile @Nullable Binding binding;

  /**
   * Takes the rule of the field's class, which the field's own replaces.
   *
   * @param fresh a new object, if {@code NON_DEFAULT} means the value that the field has there
   */
  StoredField(Field field, Include ofClass, @Nullable Object fresh) {
    this.field = field;
    field.setAccessible(true);
    String name = field.getName();
    Include rule = ofClass;
    boolean asEmpty = false;
    for (Annotation mark : field.getDeclaredAnnotations()) {
      if (mark instanceof JsonProperty property) {
        name = property.value();
      } else if (mark instanceof JsonInclude own) {
        rule = own.value();
      } else if (mark instanceof JsonSetter setter && setter.nulls() == Nulls.AS_EMPTY) {
        asEmpty = true;
      } else if (mark.annotationType().getName().contains("jackson")) {
        throw Binding.unsupported(mark);
      }
    }
    key = new SerializedString(name);
    emptyIfAbsent = asEmpty;
    if (rule != Include.NON_DEFAULT) {
      usual = null;
    } else if (fresh != null) {
      usual = in(fresh);
    } else if (field.getType().isPrimitive()) {
      usual = empty();
    } else {
      throw Binding.unsupported("NON_DEFAULT on " + field);
    }
    include = rule;
  }

  SerializableString key() {
    return key;
  }

  Binding binding() {
    Binding known = binding;
    if (known == null) {
      known = Binding.of(field.getGenericType());
      binding = known;
    }
    return known;
  }

  @Nullable Object in(Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw Binding.failure(e);
    }
  }

  void set(Object owner, @Nullable Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw Binding.failure(e);
    }
  }

  boolean isLeftOut(@Nullable Object value) {
    if (include == Include.ALWAYS) {
      return false;
    } else if (include == Include.NON_DEFAULT) {
      return Objects.deepEquals(usual, value);
    }
    return value == null || (include == Include.NON_EMPTY && Binding.isEmpty(value));
  }

  @Nullable Object read(JsonParser in) {
    Object value = binding().readOrNull(in);
    if (value == null && field.getType().isPrimitive() && !emptyIfAbsent) {
      throw new MalformedException(key + " is null");
    }
    return value != null ? value : absent();
  }

  /** What a record is given for this component, if it was not stored. */
  @Nullable Object absent() {
    return emptyIfAbsent || field.getType().isPrimitive() ? empty() : null;
  }

  private Object empty() {
    Class<?> type = field.getType();
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    } else if (type == List.class) {
      return new ArrayList<>();
    } else if (type == ConcurrentSkipListMap.class) {
      return new ConcurrentSkipListMap<>();
    }
    throw Binding.unsupported("AS_EMPTY on " + field);
  }
}
