package interisland.base.codec;

import java.io.OutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Stores and sends records as CBOR. Component names, and the simple names of the records of a
 * sealed interface marked {@code @JsonTypeInfo(use = SIMPLE_NAME)}, are part of the format.
 */
public final class Cbor {
  private static final CBORMapper MAPPER =
      CBORMapper.builder(
              CBORFactory.builder().recyclerPool(JsonRecyclerPools.sharedHybridPool()).build())
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .addModule(new DirectConstruction())
          .build();

  /** A reader knows its deserializer, which the mapper would look up in two caches each time. */
  private static final ClassValue<ObjectReader> READERS =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
          return MAPPER.readerFor(type);
        }
      };

  private Cbor() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** As {@link #encode}, but it measures the value first, so that the bytes are held only once. */
  public static byte[] encodeLarge(Object value) {
    Sink measure = new Sink(0);
    MAPPER.writeValue(measure, value);
    Sink out = new Sink(measure.size);
    MAPPER.writeValue(out, value);
    return out.bytes;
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
    T value;
    try {
      value = type.cast(READERS.get(type).readValue(bytes, offset, bytes.length - offset));
    } catch (JacksonException e) {
      throw new MalformedException("not a valid " + type.getSimpleName(), e);
    }
    if (value == null) {
      throw new MalformedException("an empty " + type.getSimpleName());
    }
    return value;
  }
}
