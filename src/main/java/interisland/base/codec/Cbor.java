package interisland.base.codec;

import java.io.OutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.dataformat.cbor.CBORFactory;

/**
 * Stores and sends records as CBOR. Component names, and the simple names of the records of a
 * sealed interface marked {@code @JsonTypeInfo(use = SIMPLE_NAME)}, are part of the format.
 *
 * <p>The bytes are those of Jackson's mapper, which {@code CborLikeJacksonTest} checks for every
 * stored type. Only its parser and generator are used, since the mapper's first look at the types
 * was a fifth of a gateway's return (journal/cheaper-returns.md).
 *
 * <ul>
 *   <li>A record is a map of its components, or an array under {@code @JsonFormat}.
 *   <li>A class is a map of its public fields, or under {@code @JsonAutoDetect} of all, by name.
 *   <li>{@code @JsonProperty} renames a field, and {@code @JsonInclude} leaves it out.
 *   <li>Unknown fields are skipped. An absent field of a class keeps its first value. An absent
 *       component is null or zero, or empty under {@code @JsonSetter(nulls = AS_EMPTY)}.
 * </ul>
 */
public final class Cbor {
  private static final CBORFactory FACTORY =
      CBORFactory.builder().recyclerPool(JsonRecyclerPools.sharedHybridPool()).build();

  private Cbor() {}

  public static byte[] encode(Object value) {
    ByteArrayBuilder out = new ByteArrayBuilder();
    write(value, out);
    return out.toByteArray();
  }

  /** As {@link #encode}, but it measures the value first, so that the bytes are held only once. */
  public static byte[] encodeLarge(Object value) {
    Sink measure = new Sink(0);
    write(value, measure);
    Sink out = new Sink(measure.size);
    write(value, out);
    return out.bytes;
  }

  private static void write(Object value, OutputStream out) {
    try (JsonGenerator tokens = FACTORY.createGenerator(ObjectWriteContext.empty(), out)) {
      Binding.ofValue(value).write(value, tokens);
    }
  }

  /** Counts all that is written, and keeps what fits. */
  private static final class Sink extends OutputStream {
    final byte[] bytes;
    int size;

    Sink(int room) {
      bytes = new byte[room];
    }

    @Override
    public void write(int one) {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] some, int from, int length) {
      if (length <= bytes.length - size) {
        System.arraycopy(some, from, bytes, size, length);
      }
      size += length;
    }
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, 0, type);
  }

  public static <T> T decode(byte[] bytes, int offset, Class<T> type) {
    Object value;
    try (JsonParser in =
        FACTORY.createParser(ObjectReadContext.empty(), bytes, offset, bytes.length - offset)) {
      in.nextToken();
      value = Binding.of(type).readOrNull(in);
      if (in.nextToken() != null) {
        throw new MalformedException("more follows the value");
      }
    } catch (UnsupportedOperationException fault) {
      throw fault;
    } catch (RuntimeException e) {
      throw new MalformedException("not a valid " + type.getSimpleName(), e);
    }
    if (value == null) {
      throw new MalformedException("an empty " + type.getSimpleName());
    }
    return type.cast(value);
  }
}
