package interisland.base.codec;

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
