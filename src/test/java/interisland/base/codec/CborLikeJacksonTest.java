package interisland.base.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import interisland.dns.Name;
import interisland.dtn.link.frame.Ranges;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Up to version 0.7, Jackson's mapper wrote all that is stored, signed and sent. {@link Cbor} must
 * write the same bytes, and read the same values from them, with any field missing or added too.
 */
class CborLikeJacksonTest {
  private static final int VALUES = Integer.getInteger("values", 12);

  /** These have class literals for other ends. */
  private static final Set<String> NOT_STORED =
      Set.of("Ledger$Copy", "DamageProofLoop", "KeyedRequest", "tcp.Session");

  static final class WireForm extends ValueSerializer<Name> {
    @Override
    public void serialize(Name name, JsonGenerator out, SerializationContext context) {
      out.writeBinary((byte[]) name.stored());
    }
  }

  @JsonSerialize(using = WireForm.class)
  interface NameAsBefore {}

  interface RangesAsBefore {
    @JsonCreator
    static Ranges read(byte[] bytes) {
      return Ranges.read(bytes);
    }

    @JsonValue
    byte[] toBytes();
  }

  private static final CBORMapper JACKSON =
      CBORMapper.builder()
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .addMixIn(Name.class, NameAsBefore.class)
          .addMixIn(Ranges.class, RangesAsBefore.class)
          .build();

  @Test
  void everyStoredTypeIsWrittenAndReadAlike() {
    Map<String, String> faults = new TreeMap<>();
    for (Class<?> type : StoredTypes.all()) {
      RandomValues values = new RandomValues(new Random(type.getName().hashCode()));
      try {
        for (int i = 0;
            i < VALUES && NOT_STORED.stream().noneMatch(type.getName()::endsWith);
            i++) {
          compare(values.of(type), type);
        }
      } catch (ReflectiveOperationException | RuntimeException | AssertionError e) {
        faults.put(type.getName(), e + " " + e.getCause());
      }
    }
    assertThat(faults).isEmpty();
  }

  @Test
  void soAreValuesOfNoDeclaredType() {
    for (Object value :
        List.of(
            7L,
            7,
            Map.of("a", List.of(1)),
            true,
            "",
            List.of("a", 1L),
            new String[] {"a"},
            Name.of("earth."))) {
      assertThat(Cbor.encode(value)).isEqualTo(JACKSON.writeValueAsBytes(value));
    }
  }

  private static void compare(Object value, Class<?> type) {
    byte[] bytes = JACKSON.writeValueAsBytes(value);
    assertThat(hex(Cbor.encode(value))).isEqualTo(hex(bytes));
    readAlike(bytes, type);
    JsonNode tree = JACKSON.readTree(bytes);
    if (tree instanceof ObjectNode entries && !type.isSealed()) {
      for (String key : entries.propertyNames()) {
        readAlike(entries.deepCopy().without(key), type);
        readAlike(entries.deepCopy().putNull(key), type);
      }
      readAlike(entries.deepCopy().set("unknown", tree), type);
    } else if (tree instanceof ArrayNode elements) {
      readAlike(elements.deepCopy().add(tree), type);
      while (!elements.isEmpty()) {
        elements.remove(elements.size() - 1);
        readAlike(elements, type);
      }
    }
  }

  private static void readAlike(JsonNode tree, Class<?> type) {
    readAlike(JACKSON.writeValueAsBytes(tree), type);
  }

  private static void readAlike(byte[] bytes, Class<?> type) {
    assertThat(outcome(() -> Cbor.decode(bytes, type)))
        .as(() -> JACKSON.readTree(bytes).toString())
        .isEqualTo(outcome(() -> JACKSON.readValue(bytes, type)));
  }

  private static String outcome(Supplier<Object> reading) {
    try {
      return describe(reading.get());
    } catch (JacksonException | MalformedException _) {
      return "malformed";
    }
  }

  /** With the class of every part, since that decides a map's order and whether it may change. */
  private static String describe(@Nullable Object value) {
    if (value == null) {
      return "null";
    }
    List<String> parts = new ArrayList<>();
    switch (value) {
      case Collection<?> elements -> elements.forEach(each -> parts.add(describe(each)));
      case Map<?, ?> map -> map.forEach((key, each) -> parts.add(describe(key) + describe(each)));
      default -> StoredTypes.fields(value.getClass()).forEach(it -> parts.add(describe(it, value)));
    }
    return value.getClass().getName()
        + (parts.isEmpty() ? hex(JACKSON.writeValueAsBytes(value)) : parts);
  }

  private static String describe(Field field, Object owner) {
    field.setAccessible(true);
    try {
      return describe(field.get(owner));
    } catch (IllegalAccessException e) {
      throw new LinkageError(field.toString(), e);
    }
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
