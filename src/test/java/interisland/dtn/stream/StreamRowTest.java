package interisland.dtn.stream;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.dtn.link.frame.Ranges;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamRowTest {
  private final Random random = new Random(1);

  /** It draws by reflection, so a field that is added must be added to the row too. */
  @Test
  void everyStoredFieldComesBackFromEitherForm() throws ReflectiveOperationException {
    for (int i = 0; i < 2000; i++) {
      PeerStreams them = (PeerStreams) draw(PeerStreams.class);
      byte[] named = Cbor.encode(them);
      byte[] row = StreamRow.write(them);
      assertThat(Cbor.encode(them)).isEqualTo(named);
      assertThat(Cbor.encode(StreamRow.read(row))).isEqualTo(named);
      assertThat(StreamRow.write(StreamRow.read(named))).isEqualTo(row);
    }
  }

  @Test
  void anUnusedChannelTakesOneByte() {
    PeerStreams them = new PeerStreams();
    int without = StreamRow.write(them).length;
    them.channels = List.of(new PeerStreams.Streams());
    assertThat(StreamRow.write(them)).hasSize(without + 1);
  }

  private Object draw(Type kind) throws ReflectiveOperationException {
    if (kind instanceof ParameterizedType list) {
      List<Object> items = new ArrayList<>();
      for (int left = random.nextInt(3); left > 0; left--) {
        items.add(draw(list.getActualTypeArguments()[0]));
      }
      return items;
    }
    Class<?> type = (Class<?>) kind;
    long number = random.nextBoolean() ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
    if (type == long.class || type == Long.class) {
      return number;
    } else if (type == int.class) {
      return (int) number;
    } else if (type == boolean.class) {
      return number != 0;
    } else if (type == String.class) {
      return "site" + number;
    } else if (type == byte[].class) {
      return new byte[random.nextInt(200)];
    } else if (type == Ranges.class) {
      Ranges ranges = new Ranges();
      random.ints(random.nextInt(3), 0, 1000).forEach(ranges::add);
      return ranges;
    } else if (type.isEnum()) {
      return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
    }
    return type.isRecord() ? drawRecord(type) : drawFields(type);
  }

  private Object drawRecord(Class<?> type) throws ReflectiveOperationException {
    List<Class<?>> types = new ArrayList<>();
    List<Object> values = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      types.add(component.getType());
      values.add(draw(component.getGenericType()));
    }
    var constructor = type.getDeclaredConstructor(types.toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(values.toArray());
  }

  private Object drawFields(Class<?> type) throws ReflectiveOperationException {
    Object value = type.getDeclaredConstructor().newInstance();
    for (Field field : type.getDeclaredFields()) {
      boolean stored = Modifier.isPublic(field.getModifiers()) || type == Timeliness.class;
      if (stored && !Modifier.isStatic(field.getModifiers()) && random.nextInt(4) > 0) {
        field.setAccessible(true);
        field.set(value, draw(field.getGenericType()));
      }
    }
    return value;
  }
}
