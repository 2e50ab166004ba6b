package interisland.codec;

import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Stores and sends records as CBOR. Component names, and the simple names of the records of a
 * sealed interface marked {@code @JsonTypeInfo(use = SIMPLE_NAME)}, are part of the format.
 */
public final class Cbor {
  private static final CBORMapper MAPPER =
      CBORMapper.builder().enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY).build();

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
      value = MAPPER.readValue(bytes, offset, bytes.length - offset, type);
    } catch (JacksonException e) {
      throw new MalformedException("not a valid " + type.getSimpleName(), e);
    }
    if (value == null) {
      throw new MalformedException("an empty " + type.getSimpleName());
    }
    return value;
  }
}
