package interisland.base.codec;

import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** How the values of one Java type are written as CBOR's tokens, and read back. */
abstract class Binding {
  private static final ClassValue<Binding> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Binding computeValue(Class<?> type) {
          return bind(type);
        }
      };

  /**
   * For the elements of a collection or a map that is encoded by itself, whose type is not
   * declared.
   */
  private static final Binding UNDECLARED =
      new Binding() {
        @Override
        void write(Object value, JsonGenerator out) {
          ofValue(value).write(value, out);
        }

        @Override
        Object read(JsonParser in) {
          throw new UnsupportedOperationException("only a declared type can be read");
        }
      };

  abstract void write(Object value, JsonGenerator out);

  /** Starts on the value's first token, and ends on its last. */
  abstract Object read(JsonParser in);

  final void writeOrNull(@Nullable Object value, JsonGenerator out) {
    if (value == null) {
      out.writeNull();
    } else {
      write(value, out);
    }
  }

  final @Nullable Object readOrNull(JsonParser in) {
    return in.hasToken(JsonToken.VALUE_NULL) ? null : read(in);
  }

  static Binding ofValue(Object value) {
    return of(value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
  }

  /** Throws {@link UnsupportedOperationException} for a type that cannot be stored. */
  static Binding of(Type type) {
    if (type instanceof Class<?> plain) {
      return BY_CLASS.get(plain);
    }
    if (type instanceof ParameterizedType generic && generic.getRawType() instanceof Class<?> raw) {
      Type[] parts = generic.getActualTypeArguments();
      if (Collection.class.isAssignableFrom(raw)) {
        return new SequenceBinding(raw, of(parts[0]));
      }
      if (Map.class.isAssignableFrom(raw) && parts[0] instanceof Class<?> key) {
        return new MapBinding(raw, key, of(parts[1]));
      }
    }
    throw unsupported(type);
  }

  private static Binding bind(Class<?> type) {
    Binding scalar = ScalarBinding.find(type);
    if (scalar != null) {
      return scalar;
    } else if (type.isArray()) {
      return new SequenceBinding(type, of(type.componentType()));
    } else if (Collection.class.isAssignableFrom(type)) {
      return new SequenceBinding(Collection.class, UNDECLARED);
    } else if (Map.class.isAssignableFrom(type)) {
      return new MapBinding(Map.class, String.class, UNDECLARED);
    } else if (type == Object.class) {
      return UNDECLARED;
    }
    return type.isInterface() ? new ChoiceBinding(type) : new ObjectBinding(type);
  }

  static boolean isEmpty(Object value) {
    if (value instanceof Collection<?> elements) {
      return elements.isEmpty();
    } else if (value instanceof Map<?, ?> entries) {
      return entries.isEmpty();
    } else if (value instanceof Atom atom) {
      return isEmpty(atom.stored());
    }
    return value.getClass().isArray() ? Array.getLength(value) == 0 : value.equals("");
  }

  static void require(JsonParser in, JsonToken token) {
    if (!in.hasToken(token)) {
      throw new MalformedException("found " + in.currentToken() + " in place of " + token);
    }
  }

  static UnsupportedOperationException unsupported(Object what) {
    return new UnsupportedOperationException("there is no stored form for " + what);
  }

  /** A value that a constructor refuses is malformed. Any other failure is the program's. */
  static RuntimeException failure(ReflectiveOperationException e) {
    if (e instanceof InvocationTargetException && e.getCause() instanceof Exception refusal) {
      return new MalformedException("a value was refused", refusal);
    } else if (e.getCause() instanceof Error error) {
      throw error;
    }
    return new UnsupportedOperationException(e);
  }
}
