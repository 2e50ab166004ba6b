package interisland.base.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A value of one token. */
final class ScalarBinding extends Binding {
  private final BiConsumer<Object, JsonGenerator> writer;
  private final Function<JsonParser, Object> reader;

  private ScalarBinding(
      BiConsumer<Object, JsonGenerator> writer, Function<JsonParser, Object> reader) {
    this.writer = writer;
    this.reader = reader;
  }

  static @Nullable Binding find(Class<?> type) {
    if (type == long.class || type == Long.class) {
      return new ScalarBinding((it, out) -> out.writeNumber((long) it), JsonParser::getLongValue);
    } else if (type == int.class || type == Integer.class) {
      return new ScalarBinding((it, out) -> out.writeNumber((int) it), JsonParser::getIntValue);
    } else if (type == double.class || type == Double.class) {
      return new ScalarBinding(
          (it, out) -> out.writeNumber((double) it), JsonParser::getDoubleValue);
    } else if (type == boolean.class || type == Boolean.class) {
      return new ScalarBinding(
          (it, out) -> out.writeBoolean((boolean) it), JsonParser::getBooleanValue);
    } else if (type == String.class) {
      return new ScalarBinding(ScalarBinding::writeString, ScalarBinding::text);
    } else if (type == byte[].class) {
      return new ScalarBinding(ScalarBinding::writeString, ScalarBinding::bytes);
    } else if (type == Path.class) {
      return new ScalarBinding(
          (it, out) -> out.writeString(((Path) it).toUri().toString()),
          in -> Path.of(URI.create(text(in))));
    } else if (type.isEnum()) {
      return ofEnum(type);
    } else if (Atom.class.isAssignableFrom(type)) {
      Function<Object, Object> maker = atomMaker(type);
      return new ScalarBinding(
          (it, out) -> writeString(((Atom) it).stored(), out),
          in -> maker.apply(in.hasToken(JsonToken.VALUE_STRING) ? text(in) : bytes(in)));
    }
    return null;
  }

  private static Binding ofEnum(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(constant.toString(), constant);
    }
    return new ScalarBinding(
        (it, out) -> out.writeString(it.toString()),
        in -> {
          Object constant = constants.get(text(in));
          if (constant == null) {
            throw new MalformedException("an unknown " + type.getSimpleName());
          }
          return constant;
        });
  }

  static Function<Object, Object> atomMaker(Class<?> type) {
    Method maker;
    try {
      maker = type.getDeclaredMethod("fromStored", Object.class);
    } catch (NoSuchMethodException e) {
      throw failure(e);
    }
    maker.setAccessible(true);
    return stored -> {
      try {
        return requireNonNull(maker.invoke(null, stored));
      } catch (ReflectiveOperationException e) {
        throw failure(e);
      }
    };
  }

  private static void writeString(Object value, JsonGenerator out) {
    if (value instanceof byte[] bytes) {
      out.writeBinary(bytes);
    } else {
      out.writeString((String) value);
    }
  }

  static String text(JsonParser in) {
    require(in, JsonToken.VALUE_STRING);
    return in.getString();
  }

  private static byte[] bytes(JsonParser in) {
    require(in, JsonToken.VALUE_EMBEDDED_OBJECT);
    if (in.getEmbeddedObject() instanceof byte[] bytes) {
      return bytes;
    }
    throw new MalformedException("found a simple value in place of bytes");
  }

  @Override
  void write(Object value, JsonGenerator out) {
    writer.accept(value, out);
  }

  @Override
  Object read(JsonParser in) {
    return reader.apply(in);
  }
}
